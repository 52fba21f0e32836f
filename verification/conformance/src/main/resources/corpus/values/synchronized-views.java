import java.util.concurrent.atomic.*;

/** Synchronized views and atomic arrays are plain objects, which are stored and undone. */
public class Main extends Boxes {
  static class Holder extends Entity {
    final List<Integer> backing = new ArrayList<>();
    final List<Integer> list = Collections.synchronizedList(backing);
    final Set<Integer> set = Collections.synchronizedSet(new TreeSet<>());
    final Map<String, Integer> map = Collections.synchronizedMap(new TreeMap<>());
    final AtomicLongArray longs = new AtomicLongArray(2);
    final AtomicIntegerArray ints = new AtomicIntegerArray(new int[] {1, 2});
    final AtomicReferenceArray<Object> objects = new AtomicReferenceArray<>(new String[] {null, "b"});

    Holder(String key) {
      super(key);
    }

    String add(int number) {
      list.add(0, number);
      list.subList(0, 1).replaceAll(each -> each * 2);
      set.add(-number);
      map.merge("k" + number % 2, number, Integer::sum);
      map.values().removeIf(each -> each > 100);
      objects.compareAndSet(0, null, number);
      return "" + backing + list.reversed() + set + map.entrySet() + longs.getAndAdd(1, number) + ints.incrementAndGet(0) + objects
          + list.equals(backing) + (list instanceof RandomAccess) + (set instanceof TreeSet) + map.getClass().getName()
          + (map.keySet() == map.keySet());
    }
  }

  @Workflow
  public static void open() {
    new Holder("h");
  }

  // > Main.add [1]
  // > aborts Main.add [0]
  // > Main.add [2]
  @Workflow
  public static String add(int number) {
    return Entity.get(Holder.class, "h").add(number) + a().failIf(number == 0);
  }

  @Workflow
  public static String readFromOutside() {
    Map<String, Integer> map = Entity.get(Holder.class, "h").map;
    return map.keySet() + "" + map.values() + (map.entrySet() == map.entrySet());
  }

  @Workflow
  public static Map<String, List<Integer>> returned() {
    return b().echo(Collections.synchronizedMap(new TreeMap<>(Map.of("a", Collections.synchronizedList(new LinkedList<>(List.of(1)))))));
  }
}
