/** What every random program that breaks the rules of sharing has in common. */
public class Main {
  @Workflow
  public static void open() {
    new Roll("roll");
    new Keeper("k0", new Cell());
    new Keeper("k1", new Cell());
  }

  @Workflow
  public static int first(int fuel, int arg) {
    [[stateless v0 + #N.one(fuel - 1, arg, #P).number + #I]]
  }

  /** An entity may always change what no other holds, so this must never abort. */
  @Workflow
  public static int changeWhatIsUnshared() {
    int changed = 0;
    for (int number = 0; number < 2; number++) {
      String tag = keeper(number).tag();
      boolean isShared = false;
      for (Keeper each : Entity.get(Roll.class, "roll").keepers()) {
        isShared |= each.holds(tag);
      }
      changed += isShared ? 0 : keeper(number).changeMine();
      keeper(number).renewMine();
    }
    return changed;
  }

  static Keeper keeper(int number) {
    return Entity.get(Keeper.class, "k" + (number & 1));
  }

  static <T> T same(T thing) {
    return thing;
  }

  static Cell get(Supplier<Cell> maker) {
    return maker.get();
  }
}

class Roll extends Entity {
  private final List<Keeper> keepers = new ArrayList<>();

  Roll(String key) {
    super(key);
  }

  void add(Keeper keeper) {
    keepers.add(keeper);
  }

  List<Keeper> keepers() {
    return List.copyOf(keepers);
  }
}

record Wrapper(Cell cell) {}

class Carrier extends RuntimeException {
  final Cell cell;

  Carrier(Cell cell) {
    this.cell = cell;
  }
}

class Cell implements Cloneable {
  String tag = "";
  int number;
  int[] numbers = {1};
  Cell next = this;

  Cell() {}

  Cell(Cell next) {
    this.next = next;
  }

  Cell(int[] numbers) {
    this.numbers = numbers;
  }

  int digest() {
    return number + 3 * numbers[0] + 5 * next.number + 7 * next.numbers[0] + 11 * next.next.number;
  }

  @Override
  public Cell clone() {
    try {
      return (Cell) super.clone();
    } catch (CloneNotSupportedException e) {
      throw new AssertionError(e);
    }
  }
}

class Keeper extends Entity {
  Cell own;
  Object any = new Cell();
  List<Cell> list = new ArrayList<>(List.of(new Cell()));
  final Cell[] shelf = {new Cell()};

  /** The random code may pass it on, but never assigns it. */
  Cell mine;

  Keeper(String key, Cell first) {
    super(key);
    own = first;
    renewMine();
    Entity.get(Roll.class, "roll").add(this);
  }

  void renewMine() {
    mine = new Cell(new Cell());
    mine.tag = key() + Request.id();
  }

  int changeMine() {
    return ++mine.number;
  }

  String tag() {
    return mine.tag;
  }

  /** Whether it has such a cell anywhere but in {@code mine}, where it may be a copy. */
  boolean holds(String tag) {
    List<Cell> cells = new ArrayList<>(list);
    cells.addAll(List.of(own, (Cell) any, shelf[0], mine.next));
    for (int i = 0; i < cells.size(); i++) {
      if (!cells.contains(cells.get(i).next)) {
        cells.add(cells.get(i).next);
      }
    }
    return cells.stream().anyMatch(cell -> cell.tag.equals(tag));
  }

  Cell one(int fuel, int arg, Cell given) {
    if (fuel < 0) return new Cell();
    [[entity #P @P:given]]
  }

  Cell two(int fuel, int arg, Cell left, Cell right) {
    if (fuel < 0) return new Cell();
    [[entity #P @P:left @P:right]]
  }

  List<Cell> many(int fuel, int arg, List<Cell> given) {
    if (fuel < 0) return List.of(new Cell());
    [[entity #A @A:given]]
  }

  int[] counts(int fuel, int arg, int[] given) {
    if (fuel < 0) return new int[1];
    [[entity #Z @Z:given]]
  }

  void grow() {
    list.add(new Cell());
  }

  Cell made(Supplier<Cell> maker) {
    return maker.get();
  }
}
