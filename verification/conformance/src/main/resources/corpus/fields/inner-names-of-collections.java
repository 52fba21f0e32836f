/** The subclass of a collection has methods from its interfaces, under any names. */
public class Main extends Boxes {
  interface Counted extends Iterable<Integer> {
    default int count() {
      int sum = 0;
      for (int number : this) {
        sum += number;
      }
      return sum;
    }

    default Object copy() {
      return "copy of " + count();
    }

    default Object at(int index) {
      return "at " + index;
    }

    int changes();
  }

  interface Doubled extends Counted {
    @Override
    default int count() {
      return 2 * Counted.super.count();
    }
  }

  abstract static class Numbers extends ArrayList<Integer> implements Counted {}

  static class Lines extends Numbers {
    @Override
    public int changes() {
      return -1;
    }
  }

  static final class DoubledLines extends Lines implements Doubled {}

  interface Snapshots {
    default List<Integer> snapshot() {
      return List.of(7);
    }
  }

  static final class Listeners extends java.util.concurrent.CopyOnWriteArrayList<Integer>
      implements Snapshots {}

  static final class Tags extends HashSet<Integer> implements Counted {
    @Override
    public int changes() {
      return -2;
    }
  }

  @Workflow
  public static List<Object> throughClassesAndInterfaces() {
    List<Object> seen = new ArrayList<>();
    for (Numbers numbers : List.of(new Lines(), new DoubledLines())) {
      numbers.add(Entity.get(Box.class, "a").tick());
      Counted counted = numbers;
      seen.addAll(List.of(numbers.count(), numbers.copy(), numbers.at(0), numbers.changes()));
      seen.addAll(List.of(counted.count(), counted.copy(), counted.at(1), counted.changes()));
    }
    Tags tags = new Tags();
    tags.add(5);
    seen.addAll(List.of(tags.count(), tags.copy(), new Listeners().snapshot()));
    return seen;
  }
}
