/**
 * Locals whose types the verifier sees only vaguely: nulls, merges, small integers, reused slots.
 */
public class Main extends Boxes {
  interface Named {
    String name();
  }

  record One() implements Named, Comparable<One> {
    public String name() {
      return "one";
    }

    public int compareTo(One o) {
      return 0;
    }
  }

  record Two() implements Named, Comparable<Two> {
    public String name() {
      return "two";
    }

    public int compareTo(Two o) {
      return 0;
    }
  }

  @Workflow
  public static String nullTyped() {
    String text = null;
    int[] numbers = null;
    Box box = null;
    a().tick();
    if (b().odd()) {
      text = "set";
    }
    c().tick();
    return text + (numbers == null) + box + Objects.toString(null, a().name());
  }

  @Workflow
  public static String nullArrayElement() {
    String[] texts = null;
    try {
      return texts[a().pass(0)] + b().name();
    } catch (NullPointerException e) {
      return "null";
    }
  }

  @Workflow
  public static String mergedInterfaces() {
    var either = a().odd() ? new One() : new Two();
    b().tick();
    return either.name() + (either instanceof Comparable);
  }

  @Workflow
  public static String mergedJdkTypes() {
    var number = a().odd() ? (Number) BigDecimal.TEN : BigInteger.TWO;
    CharSequence text = a().odd() ? "abc" : new StringBuilder("de");
    Collection<Integer> items = a().odd() ? new ArrayDeque<>() : new TreeSet<>();
    b().tick();
    items.add(number.intValue());
    return text.length() + "" + items;
  }

  @Workflow
  public static String mergedArrays() {
    Named[] names = a().odd() ? new One[] {new One()} : new Two[] {new Two()};
    Object any = a().odd() ? new int[1] : new long[2][];
    b().tick();
    return names[0].name() + (any instanceof int[]);
  }

  @Workflow
  public static String smallIntegers() {
    byte b = (byte) 200;
    short s = -32768;
    char c = '\uffff';
    boolean z = true;
    b += a().tick();
    s -= b().tick();
    c += c().tick();
    z ^= a().odd();
    boolean[] flags = {z, a().odd()};
    byte[] bytes = {b, (byte) b().tick()};
    return b + " " + s + " " + (int) c + Arrays.toString(flags) + Arrays.toString(bytes);
  }

  @Workflow
  public static String extremes() {
    long l = Long.MIN_VALUE;
    int i = Integer.MIN_VALUE;
    double d = -0.0;
    float f = Float.NaN;
    double tiny = Double.MIN_VALUE;
    a().tick();
    return l
        + " "
        + i
        + " "
        + d
        + " "
        + f
        + " "
        + tiny
        + b().echo(-0.0f)
        + b().echo(Long.MAX_VALUE);
  }

  @Workflow
  public static String reusedSlots() {
    String out = "";
    {
      long wide = a().tickWide();
      b().tick();
      out += wide;
    }
    {
      String text = b().name();
      int narrow = c().tick();
      a().tick();
      out += text + narrow;
    }
    {
      int first = 1;
      double second = a().half();
      b().tick();
      out += first + second;
    }
    return out;
  }

  @Workflow
  public static int liveOnlyInAHandler() {
    int before = a().tick();
    int step = 0;
    try {
      step = 1;
      b().tick();
      step = 2;
      c().fail("x");
      step = 3;
      return 0;
    } catch (Oops e) {
      return before * 10 + step;
    }
  }

  @Workflow
  public static String boxesKeepTheirClass() {
    StringBuilder out = new StringBuilder();
    for (Object box : List.of((byte) 1, (short) 1, 1, 1L, 1f, 1d, '1', true, "1")) {
      Object back = a().echo(box);
      out.append(back.equals(box)).append(back instanceof Integer);
    }
    return out.toString();
  }

  @Workflow
  public static int unassignedOnOnePath() {
    int late;
    if (a().odd()) {
      late = b().tick();
    } else {
      c().tick();
      late = 2;
    }
    c().tick();
    return late;
  }

  @Workflow
  public static String mergedCollections() {
    Set<Integer> set = a().odd() ? new HashSet<>() : new TreeSet<>();
    List<Integer> list = a().odd() ? new ArrayList<>() : new LinkedList<>();
    Map<Integer, Integer> map = a().odd() ? new HashMap<>() : new TreeMap<>();
    Queue<Integer> queue = a().odd() ? new PriorityQueue<>() : new LinkedList<>();
    Deque<Integer> deque = a().odd() ? new ArrayDeque<>() : new LinkedList<>();
    Collection<Integer> any =
        a().odd() ? EnumSet.noneOf(Month.class).isEmpty() ? set : list : new Stack<>();
    b().tick();
    set.add(1);
    list.add(2);
    map.put(3, 4);
    queue.add(5);
    deque.push(6);
    return "" + set + list + map + queue + deque + any;
  }
}
