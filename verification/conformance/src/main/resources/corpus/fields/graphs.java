/** Plain objects that are shared and cyclic within one entity. */
public class Main extends Boxes {
  abstract static class Part {
    private int id;

    Part(int id) {
      this.id = id;
    }

    int id() {
      return id;
    }

    abstract int weigh();
  }

  static final class Leaf extends Part {
    private int id = -1;
    Box box;

    Leaf(int id, Box box) {
      super(id);
      this.box = box;
    }

    int weigh() {
      return box.tick() + id--;
    }
  }

  static final class Group extends Part {
    final List<Part> parts = new ArrayList<>();
    Group parent;

    Group(int id) {
      super(id);
    }

    int weigh() {
      int sum = id();
      for (Part part : parts) {
        sum += part.weigh();
      }
      return sum;
    }
  }

  static final class Person {
    final String name;
    final Set<Person> friends = new HashSet<>();
    final Map<Person, Integer> debts = new HashMap<>();

    Person(String name) {
      this.name = name;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Person that && name.equals(that.name);
    }

    @Override
    public int hashCode() {
      return name.hashCode();
    }
  }

  record Loop(List<Object> members) {}

  static final class Link {
    Link next;
    int number;
  }

  static class Model extends Entity {
    final Group root = new Group(0);
    final Map<String, Person> people = new TreeMap<>();
    final Loop loop = new Loop(new ArrayList<>());
    Part favourite;

    Model(String key) {
      super(key);
      loop.members().add(loop);
      loop.members().add(this);
    }

    @Workflow
    public int grow(boolean fails) {
      Group group = new Group(a().tick());
      group.parent = root;
      Leaf leaf = new Leaf(2, b());
      group.parts.add(leaf);
      group.parts.add(leaf);
      root.parts.add(group);
      favourite = leaf;
      int weight = root.weigh() + favourite.weigh();
      c().failIf(fails);
      return weight;
    }

    @Workflow
    public String befriend(String first, String second) {
      Person one = people.computeIfAbsent(first, Person::new);
      Person two = people.computeIfAbsent(second, Person::new);
      boolean known = one.friends.contains(two);
      one.friends.add(two);
      two.friends.add(one);
      one.debts.merge(two, a().tick(), Integer::sum);
      return known
          + " "
          + one.friends.size()
          + one.debts.get(two)
          + (loop.members().getFirst() == loop)
          + (loop.members().getLast() == this);
    }
  }

  @Workflow
  public static void open() {
    new Model("m");
  }
  // > Model/m.grow [false]
  // > aborts Model/m.grow [true]
  // > Model/m.grow [false]
  // > Model/m.befriend ["p", "q"]
  // > Model/m.befriend ["q", "r"]
  // > Model/m.befriend ["r", "p"]
  // > Model/m.befriend ["q", "p"]
}
