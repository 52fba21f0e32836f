// ! may be refused
/** An entity gives away a new set, but keeps a view of it. */
public class Main extends Boxes {
  static class Holder extends Entity {
    Set<Integer> view;

    Holder(String key) {
      super(key);
    }

    Set<Integer> sorted() {
      TreeSet<Integer> set = new TreeSet<>();
      view = Collections.unmodifiableSortedSet(set);
      return set;
    }

    Set<Integer> linked() {
      LinkedHashSet<Integer> set = new LinkedHashSet<>();
      view = set.reversed();
      return set;
    }

    int size() {
      return view.size();
    }
  }

  // > shares
  @Workflow
  public static int sorted() {
    Holder holder = new Holder(Request.id());
    holder.sorted().add(1);
    return holder.size();
  }

  // > shares
  @Workflow
  public static int linked() {
    Holder holder = new Holder(Request.id());
    holder.linked().add(1);
    return holder.size();
  }
}
