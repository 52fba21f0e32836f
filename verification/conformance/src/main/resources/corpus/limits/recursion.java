public class Main extends Boxes {
  static class Echo extends Entity {
    Echo other;
    int count;

    Echo(String key) {
      super(key);
    }

    int bounce() {
      count++;
      return other.bounce() + 1;
    }

    int tail() {
      return other.tail();
    }

    int streamed() {
      return Stream.of(other).mapToInt(Echo::streamed).sum();
    }
  }

  static class Nest {
    final Nest inner = new Nest();
  }

  static final class Circular {
    final List<Object> parts = new ArrayList<>();

    @Override
    public int hashCode() {
      return parts.hashCode();
    }

    @Override
    public boolean equals(Object other) {
      return other == this;
    }

    @Override
    public String toString() {
      return "c" + parts;
    }
  }

  static Echo pair() {
    Echo first = new Echo("1" + Request.id());
    first.other = new Echo("2" + Request.id());
    first.other.other = first;
    return first;
  }

  static int forever(int n) {
    return forever(n + 1) + 1;
  }

  static int stubborn(int n) {
    try {
      return stubborn(n + 1);
    } catch (StackOverflowError e) {
      return n;
    } finally {
      n++;
    }
  }

  // > exceeds
  @Workflow
  public static int local() {
    return forever(a().tick());
  }

  // > exceeds
  @Workflow
  public static int catchesStackOverflow() {
    return stubborn(a().tick());
  }

  // > exceeds
  @Workflow
  public static int acrossEntities() {
    try {
      return pair().bounce();
    } catch (Throwable e) {
      return -1;
    }
  }

  // > exceeds
  @Workflow
  public static int tailCalls() {
    return pair().tail();
  }

  // > exceeds
  @Workflow
  public static int beneathStreams() {
    return pair().streamed();
  }

  // > exceeds
  @Workflow
  public static void constructors() {
    a().tick();
    new Nest();
  }

  // > exceeds
  @Workflow
  public static int lambdas() {
    IntUnaryOperator[] self = new IntUnaryOperator[1];
    self[0] = n -> self[0].applyAsInt(n) + 1;
    return self[0].applyAsInt(a().tick());
  }

  // > exceeds
  @Workflow
  public static int throughTheJdk() {
    Circular circular = new Circular();
    circular.parts.add(circular);
    try {
      return circular.hashCode();
    } catch (Throwable e) {
      return -1;
    }
  }

  // > exceeds
  @Workflow
  public static int whollyInsideTheJdk() {
    List<Object> first = new ArrayList<>();
    first.add(List.of(first));
    try {
      return first.hashCode();
    } catch (Throwable e) {
      return -1;
    }
  }
}
