/** A cache keeps its first value if its input changes under another name, or on some paths. */
public class Main extends Boxes {
  static class Tag {
    int weight;

    @Override
    public String toString() {
      return "tag " + weight;
    }
  }

  record Notes(List<Integer> all) {}

  static class Basket {
    private final List<Integer> given;
    private final List<Integer> neverChanged;
    private final List<Integer> handedOut = new ArrayList<>();
    private final List<Integer> tidy = new ArrayList<>(List.of(1, 2));
    private final Map<String, List<Integer>> inLambda = new TreeMap<>();
    private final List<List<Integer>> inStream = List.of(new ArrayList<>());
    private final List<Tag> tags = List.of(new Tag());
    private final Notes notes = new Notes(new ArrayList<>());
    private final IntSupplier supplier;
    private int onSomePaths;
    private transient Integer ofGiven;
    private transient Integer ofNeverChanged;
    private transient Integer ofHandedOut;
    private transient Integer ofTidy;
    private transient Integer ofLambda;
    private transient Integer ofStream;
    private transient String ofTags;
    private transient String ofNotes;
    private transient Integer ofSupplier;
    private transient Integer ofSomePaths;

    Basket(List<Integer> given, List<Integer> neverChanged, IntSupplier supplier) {
      this.given = given;
      this.neverChanged = neverChanged;
      this.supplier = supplier;
      inLambda.put("tea", new ArrayList<>());
    }

    void change(boolean clears) {
      inLambda.forEach((name, list) -> list.add(1));
      inStream.stream().findFirst().orElseThrow().add(1);
      tags.getFirst().weight++;
      notes.all().add(1);
      onSomePaths++;
      if (clears) {
        ofSomePaths = null;
      }
      if (tidy.remove((Integer) 1)) {
        ofTidy = null;
      }
    }

    Integer ofGiven() {
      if (ofGiven == null) {
        ofGiven = given.size();
      }
      return ofGiven;
    }

    Integer ofNeverChanged() {
      if (ofNeverChanged == null) {
        ofNeverChanged = neverChanged.size();
      }
      return ofNeverChanged;
    }

    Integer ofHandedOut() {
      if (ofHandedOut == null) {
        ofHandedOut = handedOut.size();
      }
      return ofHandedOut;
    }

    Integer ofTidy() {
      if (ofTidy == null) {
        ofTidy = tidy.size();
      }
      return ofTidy;
    }

    Integer ofLambda() {
      if (ofLambda == null) {
        ofLambda = inLambda.get("tea").size();
      }
      return ofLambda;
    }

    Integer ofStream() {
      if (ofStream == null) {
        ofStream = inStream.getFirst().size();
      }
      return ofStream;
    }

    String ofTags() {
      if (ofTags == null) {
        ofTags = "" + tags;
      }
      return ofTags;
    }

    String ofNotes() {
      if (ofNotes == null) {
        ofNotes = "" + notes;
      }
      return ofNotes;
    }

    Integer ofSupplier() {
      if (ofSupplier == null) {
        ofSupplier = supplier.getAsInt();
      }
      return ofSupplier;
    }

    Integer ofSomePaths() {
      if (ofSomePaths == null) {
        ofSomePaths = onSomePaths;
      }
      return ofSomePaths;
    }

    Object ask(String cache) {
      return switch (cache) {
        case "Given" -> ofGiven();
        case "NeverChanged" -> ofNeverChanged();
        case "HandedOut" -> ofHandedOut();
        case "Tidy" -> ofTidy();
        case "Lambda" -> ofLambda();
        case "Stream" -> ofStream();
        case "Tags" -> ofTags();
        case "Notes" -> ofNotes();
        case "Supplier" -> ofSupplier();
        case "SomePaths" -> ofSomePaths();
        default -> null;
      };
    }
  }

  static class Store extends Entity {
    final List<Integer> mine = new ArrayList<>();
    final List<Integer> taken;
    final Basket basket;

    Store(String key) {
      super(key);
      List<Integer> counted = mine;
      basket = new Basket(mine, new ArrayList<>(List.of(1)), () -> counted.size());
      taken = basket.handedOut;
    }

    @Workflow
    public String changeThenAsk() {
      mine.add(1);
      taken.add(1);
      basket.change(false);
      return "" + basket.ask(key());
    }
  }

  @Workflow
  public static void open(String key) {
    new Store(key);
  }

  @Workflow
  public static String throughACopy(Store store) {
    return "" + store.basket.ask(store.key());
  }

  // > Main.open ["Given"]
  // > Main.throughACopy ["Given"]
  // > Store/Given.changeThenAsk
  // > Main.open ["NeverChanged"]
  // > Main.throughACopy ["NeverChanged"]
  // > Store/NeverChanged.changeThenAsk
  // > Main.open ["HandedOut"]
  // > Main.throughACopy ["HandedOut"]
  // > Store/HandedOut.changeThenAsk
  // > Main.open ["Tidy"]
  // > Main.throughACopy ["Tidy"]
  // > Store/Tidy.changeThenAsk
  // > Main.open ["Lambda"]
  // > Main.throughACopy ["Lambda"]
  // > Store/Lambda.changeThenAsk
  // > Main.open ["Stream"]
  // > Main.throughACopy ["Stream"]
  // > Store/Stream.changeThenAsk
  // > Main.open ["Tags"]
  // > Main.throughACopy ["Tags"]
  // > Store/Tags.changeThenAsk
  // > Main.open ["Notes"]
  // > Main.throughACopy ["Notes"]
  // > Store/Notes.changeThenAsk
  // > Main.open ["Supplier"]
  // > Main.throughACopy ["Supplier"]
  // > Store/Supplier.changeThenAsk
  // > Main.open ["SomePaths"]
  // > Main.throughACopy ["SomePaths"]
  // > Store/SomePaths.changeThenAsk
}
