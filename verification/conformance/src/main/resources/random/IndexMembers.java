  // These give the skeleton's Main its indexes. Keys come from few numbers, so that they meet.
  static final Index<Integer> NUMBERS = Index.named("numbers");
  static final Index<Pair> PAIRS = Index.named("pairs");

  /** Leaves the groups 0 to 3 with no root, one leaf, a full leaf and several leaves. */
  @Workflow
  public static void stock() {
    for (int i = 0; i < 300; i++) {
      NUMBERS.of(3).put(i * 7 % 301, i);
      NUMBERS.of(i < 128 ? 2 : 1).put(i < 128 ? 2 * i : i % 8, i);
    }
  }

  static Index<Integer> numbers(int group) {
    return NUMBERS.of(group & 3);
  }

  static int spread(int number) {
    return Math.floorMod(number * 37, 320);
  }

  static int digest(Index.Range<Integer> range, int limit) {
    Page<Integer> first = range.page(null, limit);
    return first.hashCode() + (first.next() == null ? 0 : range.page(first.next(), 3).values().hashCode());
  }
