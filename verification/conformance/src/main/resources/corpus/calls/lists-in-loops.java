/** Wherever a loop keeps its lists and iterators, every alias must still be one. */
public class Main extends Boxes {
  static class Shelf extends Entity {
    List<Integer> kept = new ArrayList<>(List.of(1));

    Shelf(String key) {
      super(key);
    }

    void grow() {
      kept.add(2);
    }

    /** The frame needs only the list afterwards, but that is part of the state. */
    int watch(Poker poker) {
      List<Integer> alias = kept;
      poker.poke(this);
      return alias.size();
    }

    int keepAndWatch(Poker poker) {
      List<Integer> made = new ArrayList<>();
      kept = made;
      poker.poke(this);
      made.add(3);
      return made.size();
    }
  }

  static class Poker extends Entity {
    Poker(String key) {
      super(key);
    }

    void poke(Shelf shelf) {
      shelf.grow();
    }
  }

  static void fill(List<Integer> list) {
    list.add(a().tick());
    list.add(b().tick());
  }

  @Workflow
  public static String twoFramesShareAList() {
    List<Integer> list = new ArrayList<>();
    List<Integer> alias = list;
    fill(list);
    fill(alias);
    return list + "" + (list == alias);
  }

  @Workflow
  public static String twoVariablesShareAnIterator() {
    Iterator<Integer> first = new ArrayList<>(List.of(1, 2, 3)).iterator();
    Iterator<Integer> second = first;
    a().add(first.next());
    b().add(second.next());
    return "" + first.next() + second.hasNext();
  }

  @Workflow
  public static String iteratorsKeepTheirPlaces() {
    List<Integer> list = new ArrayList<>(List.of(1, 2, 3, 4));
    for (ListIterator<Integer> each = list.listIterator(); each.hasNext(); ) {
      int number = each.next();
      if (a().pass(number) % 2 == 0) {
        each.remove();
      } else {
        each.set(b().add(number));
        each.add(c().tick());
      }
    }
    String pairs = "";
    for (int left : list) {
      for (int right : list) {
        pairs += a().pass(left) + ":" + b().pass(right) + " ";
      }
    }
    return pairs;
  }

  @Workflow
  public static String aChangeBehindTheIteratorIsStillSeen() {
    List<Integer> list = new ArrayList<>(List.of(1, 2, 3));
    try {
      for (int number : list) {
        list.add(a().pass(number));
        list.removeLast();
        b().tick();
      }
    } catch (ConcurrentModificationException e) {
      return "seen " + list;
    }
    return "missed";
  }

  @Workflow
  public static String viewsAndLambdasKeepTheFrameAtHome() {
    List<Integer> list = new ArrayList<>(List.of(1, 2, 3));
    List<Integer> view = list.subList(0, 2);
    List<List<Integer>> outer = new ArrayList<>(List.of(list));
    IntSupplier first = list::getFirst;
    list.set(0, a().tick());
    list.set(1, b().tick());
    return "" + view + outer + first.getAsInt();
  }

  @Workflow
  public static String listsOfTheState() {
    Shelf shelf = new Shelf(Request.id());
    Poker poker = new Poker(Request.id());
    return shelf.watch(poker) + " " + shelf.keepAndWatch(poker) + shelf.kept;
  }

  @Workflow
  public static int outgrowsTheMessage() {
    List<String> names = new ArrayList<>();
    for (int i = 0; i < 25; i++) {
      names.add(a().name());
      names.add(b().name());
    }
    return names.toString().hashCode();
  }
}
