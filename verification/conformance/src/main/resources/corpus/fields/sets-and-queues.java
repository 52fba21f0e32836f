public class Main extends Boxes {
  enum Flag {
    A,
    B,
    C,
    D
  }

  record Job(int priority, String name) implements Comparable<Job> {
    public int compareTo(Job other) {
      return Integer.compare(priority, other.priority);
    }
  }

  static class Sets extends Entity {
    final Set<Integer> hashed = new HashSet<>();
    final LinkedHashSet<Integer> linked = new LinkedHashSet<>();
    final TreeSet<Integer> sorted = new TreeSet<>();
    final EnumSet<Flag> flags = EnumSet.noneOf(Flag.class);
    final Set<Box> boxes = new HashSet<>();
    Set<String> fixed = Set.of("x", "y");
    final ArrayDeque<Integer> deque = new ArrayDeque<>();
    final PriorityQueue<Job> jobs = new PriorityQueue<>();
    final BitSet bits = new BitSet();

    Sets(String key) {
      super(key);
    }

    @Workflow
    public String sets(boolean fails) {
      for (Set<Integer> set : List.of(hashed, linked, sorted)) {
        set.addAll(List.of(17, 2, 33, a().tick(), b().tick()));
        set.remove(2);
        set.add(2);
        set.removeIf(n -> n % 11 == 0);
      }
      linked.addFirst(2);
      linked.removeLast();
      sorted.pollFirst();
      sorted.tailSet(21).clear();
      sorted.descendingSet().add(40);
      Flag flag = Flag.values()[a().tick() % 4];
      if (!flags.add(flag)) {
        flags.remove(flag);
      }
      flags.addAll(EnumSet.range(Flag.B, Flag.C));
      flags.removeAll(EnumSet.of(Flag.B));
      boxes.add(all().get(a().tick() % 3));
      c().failIf(fails);
      return new TreeSet<>(hashed)
          + ""
          + linked
          + sorted
          + EnumSet.complementOf(flags)
          + boxes.contains(a())
          + fixed.contains("x");
    }

    @Workflow
    public String queues(boolean fails) {
      for (int i = 0; i < 20; i++) {
        deque.addFirst(i);
        deque.offerLast(-i);
        jobs.add(new Job(i % 3, "j" + i));
      }
      deque.removeFirstOccurrence(7);
      deque.removeIf(n -> n % 2 == 0);
      deque.pop();
      jobs.remove(new Job(1, "j4"));
      jobs.removeIf(job -> job.name().endsWith("5"));
      String out = "";
      for (int i = 0; i < 12; i++) {
        out += jobs.poll().name();
      }
      c().failIf(fails);
      return out + deque + jobs.peek();
    }

    @Workflow
    public String bits(boolean fails) {
      bits.set(a().tick());
      bits.set(60, 200);
      bits.flip(100, 300);
      bits.clear(64);
      BitSet mask = BitSet.valueOf(new long[] {b().tickWide(), -1});
      bits.xor(mask);
      bits.andNot(bits.get(3, 40));
      bits.or(mask);
      mask.set(0, 250);
      bits.and(mask);
      c().failIf(fails);
      return bits.cardinality()
          + " "
          + bits.length()
          + bits.nextClearBit(60)
          + bits.stream().sum()
          + bits.equals(bits.clone());
    }

    @Workflow
    public void clearThenFail() {
      List.of(hashed, linked, sorted, flags, boxes, deque, jobs).forEach(Collection::clear);
      bits.clear();
      a().fail("cleared");
    }
  }

  @Workflow
  public static void open() {
    new Sets("s");
  }
  // > aborts Sets/s.sets [true]
  // > Sets/s.sets [false]
  // > Sets/s.queues [false]
  // > aborts Sets/s.queues [true]
  // > Sets/s.bits [false]
  // > aborts Sets/s.bits [true]
  // > aborts Sets/s.clearThenFail
  // > Sets/s.sets [false]
  // > Sets/s.queues [false]
  // > Sets/s.bits [false]
}
