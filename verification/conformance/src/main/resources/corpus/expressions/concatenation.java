/** Concatenation turns each operand into text at its own moment. */
public class Main extends Boxes {
  static final class Counter {
    int count;

    @Override
    public String toString() {
      return "n" + count++;
    }
  }

  record Remote(Box box) {
    @Override
    public String toString() {
      return box.name();
    }
  }

  record Outer(Remote first, int number, Remote second) {}

  @Workflow
  public static String everyType() {
    char c = 'x';
    byte b = -3;
    return ""
        + c
        + a().tick()
        + b
        + b().tickWide()
        + 1.5f
        + c().half()
        + null
        + a().odd()
        + a()
        + '\u0001'
        + "\u0002";
  }

  @Workflow
  public static String mutableOperand() {
    Counter counter = new Counter();
    return counter + a().name() + counter + (counter.count += b().tick()) + counter;
  }

  @Workflow
  public static String builderOperand() {
    StringBuilder text = new StringBuilder("s");
    return text + a().name() + text.append(b().tick()) + text;
  }

  @Workflow
  public static String remoteToString() {
    return "<" + new Remote(a()) + a().tick() + new Remote(a()) + ">";
  }

  @Workflow
  public static String generatedToString() {
    return new Outer(new Remote(a()), a().tick(), new Remote(b())).toString();
  }

  @Workflow
  public static String compound() {
    String text = "x";
    text += a().tick();
    text += text += b().name();
    a().label += b().name() + a().label;
    return text + a().label;
  }

  @Workflow
  public static String builderChain() {
    StringBuilder text = new StringBuilder();
    for (Box box : all()) {
      text.append(box.name()).append(':').insert(0, box.tick()).append(new Remote(box));
    }
    return text.reverse().toString();
  }

  @Workflow
  public static String joiner() {
    StringJoiner joined = new StringJoiner(a().name(), "[", "]");
    for (Box box : all()) {
      joined.add(box.name());
    }
    return joined.toString();
  }

  @Workflow
  public static String oddCharacters() {
    return a().echo("\u0000\u00e9\u20ac\ud83d\ude00\"\\\n")
        + (int) b().echo("\ud800").charAt(0)
        + (int) b().echo('\udfff');
  }
}
