/** One call into the JDK that would run for ever, or fill the heap. */
public class Main extends Boxes {
  static int huge() {
    return a().pass(2_000_000_000);
  }

  // > exceeds
  @Workflow
  public static int repeat() {
    try {
      return "x".repeat(huge()).length();
    } catch (Throwable e) {
      return -1;
    }
  }

  // > exceeds
  @Workflow
  public static int power() {
    return BigInteger.valueOf(3).pow(huge() / 4).signum();
  }

  // > exceeds
  @Workflow
  public static int shift() {
    return BigInteger.ONE.shiftLeft(huge()).signum();
  }

  // > exceeds
  @Workflow
  public static int squaring() {
    BigInteger number = BigInteger.valueOf(huge());
    while (true) {
      number = number.multiply(number);
    }
  }

  // > exceeds
  @Workflow
  public static int scale() {
    return new BigDecimal("1E" + huge() / 4).add(BigDecimal.ONE).signum();
  }

  // > exceeds
  @Workflow
  public static int plainString() {
    return new BigDecimal("1E" + huge()).toPlainString().length();
  }

  // > exceeds
  @Workflow
  public static long range() {
    return LongStream.range(huge(), Long.MAX_VALUE).sum();
  }

  // > exceeds
  @Workflow
  public static long endlessStream() {
    return Stream.iterate("x", UnaryOperator.identity()).filter(String::isEmpty).count();
  }

  // > exceeds
  @Workflow
  public static long endlessRandom() {
    return Request.random().longs().sum();
  }

  // > exceeds
  @Workflow
  public static long dates() {
    return LocalDate.MIN
        .datesUntil(LocalDate.MAX)
        .max(Comparator.naturalOrder())
        .get()
        .toEpochDay();
  }

  // > exceeds
  @Workflow
  public static int copies() {
    return new ArrayList<>(Collections.nCopies(huge(), "x")).size();
  }

  // > exceeds
  @Workflow
  public static int capacity() {
    return new ArrayList<String>(huge()).size() + new StringBuilder(huge()).length();
  }

  // > exceeds
  @Workflow
  public static int copyOf() {
    return Arrays.copyOf(new long[1], huge()).length;
  }

  // > exceeds
  @Workflow
  public static int bits() {
    BitSet bits = new BitSet();
    bits.set(huge());
    return bits.length();
  }

  // > exceeds
  @Workflow
  public static int padding() {
    return String.format("%" + huge() + "d", 1).length();
  }

  // > exceeds
  @Workflow
  public static boolean backtracking() {
    return ("a".repeat(a().pass(60)) + "!").matches("((a+)+)\\2b");
  }

  // > exceeds
  @Workflow
  public static int throughAMethodReference() {
    BiFunction<String, Integer, String> repeat = String::repeat;
    return repeat.apply("x", huge()).length();
  }

  // > exceeds
  @Workflow
  public static int sharedTreeToString() {
    List<Object> tree = List.of("x");
    for (int i = a().pass(0); i < 60; i++) {
      tree = List.of(tree, tree);
    }
    return tree.toString().length();
  }

  // > exceeds
  @Workflow
  public static int sharedTreeHash() {
    List<Object> tree = List.of("x");
    for (int i = a().pass(0); i < 60; i++) {
      tree = List.of(tree, tree);
    }
    return tree.hashCode();
  }
}
