// ! may be refused
/** A stored table's keys ask another entity for their hash, or change after they were added. */
public class Main extends Boxes {
  record Asking(Box box) {
    @Override
    public int hashCode() {
      return box.key().hashCode() + box.pass(0);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Asking that && box == that.box;
    }
  }

  static class Table extends Entity {
    final Set<Asking> asking = new HashSet<>();

    Table(String key) {
      super(key);
    }

    @Workflow
    public int add(Box box) {
      return asking.add(new Asking(box)) ? asking.size() : -1;
    }
  }

  @Workflow
  public static void open() {
    new Table("t");
  }
  // > shares Table/t.add ["a"]
  // > shares Table/t.add ["b"]
  // > shares Table/t.add ["a"]
}
