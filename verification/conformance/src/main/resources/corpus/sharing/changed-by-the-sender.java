// ! may be refused
/** The sender changes a list that the receiver kept. */
public class Main extends Boxes {
  static class Keeper extends Entity {
    List<Integer> kept = List.of();

    Keeper(String key) {
      super(key);
    }

    void keep(List<Integer> list) {
      kept = list;
    }

    int size() {
      return kept.size();
    }
  }

  // > shares
  @Workflow
  public static int run() {
    Keeper keeper = new Keeper(Request.id());
    List<Integer> list = new ArrayList<>();
    keeper.keep(list);
    list.add(1);
    return keeper.size();
  }
}
