// ! may be refused
/** An iterator or stream over an entity's own list leaves the entity. */
public class Main extends Boxes {
  static class Owner extends Entity implements Iterable<Integer> {
    final List<Integer> list = new ArrayList<>(List.of(1, 2));

    Owner(String key) {
      super(key);
    }

    public Iterator<Integer> iterator() {
      return list.iterator();
    }

    Stream<Integer> stream() {
      return list.stream();
    }

    int bump() {
      return list.set(1, 9);
    }
  }

  // > shares
  @Workflow
  public static int iterated() {
    Owner owner = new Owner(Request.id());
    int sum = 0;
    for (int item : owner) {
      sum += item + owner.bump();
    }
    return sum;
  }

  // > shares
  @Workflow
  public static List<Integer> streamed() {
    Owner owner = new Owner(Request.id());
    Stream<Integer> items = owner.stream();
    owner.bump();
    return items.toList();
  }
}
