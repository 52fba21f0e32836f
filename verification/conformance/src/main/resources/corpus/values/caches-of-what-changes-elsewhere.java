/** A cache keeps its first value, however its inputs are changed afterwards. */
public class Main extends Boxes {
  static class Line {
    int count = 1;
  }

  static class Label {
    int size;
  }

  static class Basket {
    private final List<Integer> viaGetter = new ArrayList<>();
    private final List<Integer> viaParameter = new ArrayList<>();
    private final List<Integer> viaReference = new ArrayList<>();
    private final Map<String, Integer> viaView = new TreeMap<>(Map.of("tea", 1));
    private final List<List<Integer>> viaElement = List.of(new ArrayList<>());
    private final List<Integer> filledOnce = new ArrayList<>();
    private final Line line = new Line();
    private Label label = new Label();
    private int discount;
    private int tidy;
    private transient Integer getter;
    private transient Integer parameter;
    private transient Integer reference;
    private transient Integer view;
    private transient Integer element;
    private transient Integer once;
    private transient Integer other;
    private transient Integer hidden;
    private transient Integer cleared;

    List<Integer> viaGetter() {
      return viaGetter;
    }

    List<Integer> filledOnce() {
      return filledOnce;
    }

    void change() {
      addTo(viaParameter);
      List.of(1).forEach(viaReference::add);
      viaView.values().removeIf(count -> count > 0);
      viaElement.get(0).add(1);
      raiseDiscount();
      raiseTidy();
      cleared = null;
    }

    void reset() {
      other = null;
      hidden = null;
    }

    private void raiseDiscount() {
      discount++;
    }

    private void raiseTidy() {
      tidy++;
    }

    Integer getter() {
      if (getter == null) {
        getter = viaGetter.size();
      }
      return getter;
    }

    Integer parameter() {
      if (parameter == null) {
        parameter = viaParameter.size();
      }
      return parameter;
    }

    Integer reference() {
      if (reference == null) {
        reference = viaReference.size();
      }
      return reference;
    }

    Integer view() {
      if (view == null) {
        view = viaView.size();
      }
      return view;
    }

    Integer element() {
      if (element == null) {
        element = viaElement.get(0).size();
      }
      return element;
    }

    Integer once() {
      if (once == null) {
        once = filledOnce.size();
      }
      return once;
    }

    Integer other() {
      if (other == null) {
        other = line.count;
      }
      return other;
    }

    Integer hidden() {
      if (hidden == null) {
        hidden = discount;
      }
      return hidden;
    }

    Integer cleared() {
      if (cleared == null) {
        cleared = tidy + label.size;
      }
      return cleared;
    }

    int ask(String cache) {
      return switch (cache) {
        case "getter" -> getter();
        case "parameter" -> parameter();
        case "reference" -> reference();
        case "view" -> view();
        case "element" -> element();
        case "once" -> once();
        case "other" -> other();
        case "hidden" -> hidden();
        default -> cleared();
      };
    }
  }

  static void addTo(List<Integer> list) {
    list.add(1);
  }

  static class Store extends Entity {
    final Basket basket;

    Store(String key) {
      super(key);
      Basket made = new Basket();
      made.filledOnce().add(7);
      basket = made;
    }

    @Workflow
    public int changeThenAsk() {
      basket.viaGetter().add(1);
      basket.line.count++;
      basket.change();
      return basket.ask(key());
    }

    @Workflow
    public void reset() {
      basket.reset();
    }
  }

  @Workflow
  public static int open(String key) {
    new Store(key);
    Label unrelated = new Label();
    unrelated.size = 2;
    return unrelated.size;
  }

  @Workflow
  public static int throughACopy(Store store) {
    return store.basket.ask(store.key());
  }

  // > Main.open ["getter"]
  // > Main.throughACopy ["getter"]
  // > Store/getter.changeThenAsk
  // > Main.open ["parameter"]
  // > Main.throughACopy ["parameter"]
  // > Store/parameter.changeThenAsk
  // > Main.open ["reference"]
  // > Main.throughACopy ["reference"]
  // > Store/reference.changeThenAsk
  // > Main.open ["view"]
  // > Main.throughACopy ["view"]
  // > Store/view.changeThenAsk
  // > Main.open ["element"]
  // > Main.throughACopy ["element"]
  // > Store/element.changeThenAsk
  // > Main.open ["other"]
  // > Main.throughACopy ["other"]
  // > Store/other.changeThenAsk
  // > Main.open ["hidden"]
  // > Main.throughACopy ["hidden"]
  // > Store/hidden.changeThenAsk
  // > Main.open ["once"]
  // > Main.throughACopy ["once"]
  // > Store/once.changeThenAsk
  // > Main.open ["cleared"]
  // > Main.throughACopy ["cleared"]
  // > Store/cleared.changeThenAsk
}
