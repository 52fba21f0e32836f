// ! may be refused
/** A value looks fresh, but part of it is still held by its sender. */
public class Main extends Boxes {
  static class Cell {
    int number;
  }

  static class Owner extends Entity {
    final List<Cell> cells = new ArrayList<>(List.of(new Cell()));
    Cell last;

    Owner(String key) {
      super(key);
    }

    List<Cell> shallowCopy() {
      return new ArrayList<>(cells);
    }

    Cell made() {
      Cell cell = new Cell();
      remember(cell);
      return cell;
    }

    void remember(Cell cell) {
      last = cell;
    }

    Cell[] viaLambda() {
      Cell[] out = new Cell[1];
      cells.forEach(cell -> out[0] = cell);
      return out;
    }

    int sum() {
      return cells.getFirst().number + (last == null ? 0 : last.number);
    }

    void bump(Cell cell) {
      cell.number++;
    }
  }

  // > shares
  @Workflow
  public static int shallowCopy() {
    Owner owner = new Owner(Request.id());
    owner.shallowCopy().getFirst().number++;
    return owner.sum();
  }

  // > shares
  @Workflow
  public static int remembered() {
    Owner owner = new Owner(Request.id());
    owner.made().number++;
    return owner.sum();
  }

  // > shares
  @Workflow
  public static int viaLambda() {
    Owner owner = new Owner(Request.id());
    owner.viaLambda()[0].number++;
    return owner.sum();
  }

  // > shares
  @Workflow
  public static int nextTurnOfALoop() {
    Owner owner = new Owner(Request.id());
    Cell previous = null;
    int seen = 0;
    for (int i = 0; i < 2; i++) {
      Cell cell = new Cell();
      if (previous != null) {
        seen += previous.number;
      }
      previous = cell;
      owner.bump(cell);
    }
    return seen;
  }

  // > shares
  @Workflow
  public static int readInAHandler() {
    Cell cell = new Cell();
    try {
      new Owner(Request.id()).bump(cell);
      a().fail("x");
      return -1;
    } catch (Oops e) {
      return cell.number;
    }
  }
}
