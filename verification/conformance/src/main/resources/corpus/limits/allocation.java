public class Main extends Boxes {
  static class Hoard extends Entity {
    final List<byte[]> chunks = new ArrayList<>();

    Hoard(String key) {
      super(key);
    }

    @Workflow
    public int grow(int bytes) {
      chunks.add(new byte[bytes]);
      return chunks.size();
    }
  }

  // > exceeds
  @Workflow
  public static int oneHugeArray() {
    try {
      return new long[a().pass(Integer.MAX_VALUE - 8)].length;
    } catch (Throwable e) {
      return -1;
    }
  }

  // > exceeds
  @Workflow
  public static int manyDimensions() {
    return new int[a().pass(100_000)][100_000][100_000].length;
  }

  // > exceeds
  @Workflow
  public static int doublingString() {
    String text = a().name();
    while (true) {
      text += text;
    }
  }

  // > exceeds
  @Workflow
  public static int doublingList() {
    List<Integer> list = new ArrayList<>(List.of(a().tick()));
    while (true) {
      list.addAll(list);
    }
  }

  // > exceeds
  @Workflow
  public static int doublingBuilder() {
    StringBuilder text = new StringBuilder(a().name());
    while (true) {
      text.append(text);
    }
  }

  // > exceeds
  @Workflow
  public static int spreadOverCalls() {
    int sum = 0;
    while (true) {
      sum += new byte[1 << 20].length + a().tick();
    }
  }

  // > exceeds
  @Workflow
  public static int hugeArgument() {
    return a().echo(new byte[17 << 20]).length;
  }

  // > exceeds
  @Workflow
  public static int hugeString() {
    return a().echo("x".repeat(17 << 20)).length();
  }

  // > exceeds
  @Workflow
  public static String hugeResult() {
    return a().name().repeat(9 << 20);
  }

  // > exceeds
  @Workflow
  public static int hugeEntity() {
    return new Hoard("huge").grow(17 << 20);
  }

  // > exceeds
  @Workflow
  public static Object cyclicResult() {
    List<Object> list = new ArrayList<>();
    list.add(list);
    a().tick();
    return list;
  }

  @Workflow
  public static int aMegabyteIsFine() {
    return a().echo(new byte[1 << 20]).length;
  }
}
