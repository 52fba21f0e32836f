/** What every random program that breaks the rules of sharing has in common. */
public class Main {
  @Workflow
  public static void open() {
    new Keeper("k0", new Cell());
    new Keeper("k1", new Cell());
  }

  @Workflow
  public static int first(int fuel, int arg) {
    [[stateless v0 + #N.one(fuel - 1, arg, #P).number + #I]]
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

record Wrapper(Cell cell) {}

class Carrier extends RuntimeException {
  final Cell cell;

  Carrier(Cell cell) {
    this.cell = cell;
  }
}

class Cell implements Cloneable {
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

  Keeper(String key, Cell first) {
    super(key);
    own = first;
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
