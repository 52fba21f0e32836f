// ! may be refused
/** The receiver calls back, and the sender changes what the receiver is reading. */
public class Main extends Boxes {
  static class Reader extends Entity {
    Reader(String key) {
      super(key);
    }

    int read(Object list, Owner owner) {
      owner.grow();
      return ((List<?>) list).size();
    }
  }

  static class Owner extends Entity {
    final List<Integer> list = new ArrayList<>();
    Object any;

    Owner(String key) {
      super(key);
    }

    void grow() {
      list.add(1);
    }

    int lend(Reader reader) {
      return reader.read(Optional.of(list).get(), this);
    }

    int lendToItself(Owner self) {
      self.fill(Optional.of(list).get());
      return list.size();
    }

    void fill(List<Integer> given) {
      given.add(1);
    }

    Object stash() {
      List<Integer> made = new ArrayList<>();
      any = List.of(made);
      return made;
    }

    int stashed() {
      return ((List<?>) ((List<?>) any).getFirst()).size();
    }

    Object stashInArray() {
      int[] made = new int[1];
      Object[] holder = new Object[1];
      any = holder;
      System.arraycopy(new Object[] {made}, 0, holder, 0, 1);
      return made;
    }

    int stashedInArray() {
      return ((int[]) ((Object[]) any)[0])[0];
    }

    Object heldByAFrame(Reader reader) {
      return Stream.of(new int[1]).peek(cells -> any = cells).findFirst().get();
    }
  }

  // > shares
  @Workflow
  public static int callsBack() {
    return new Owner(Request.id()).lend(new Reader(Request.id()));
  }

  // > shares
  @Workflow
  public static int lentToItself() {
    Owner owner = new Owner(Request.id());
    return owner.lendToItself(owner);
  }

  // > shares
  @SuppressWarnings("unchecked")
  @Workflow
  public static int resultWasStashed() {
    Owner owner = new Owner(Request.id());
    ((List<Integer>) owner.stash()).add(1);
    return owner.stashed();
  }

  // > shares
  @Workflow
  public static int resultWasStashedByTheJdk() {
    Owner owner = new Owner(Request.id());
    ((int[]) owner.stashInArray())[0]++;
    return owner.stashedInArray();
  }

  // > shares
  @Workflow
  public static int echoedAndChanged() {
    int[] cells = new int[1];
    a().echo(cells)[0]++;
    return cells[0];
  }

  // > shares
  @Workflow
  public static int changedThenReadThroughTheEcho() {
    int[] cells = new int[1];
    int[] echo = a().echo(cells);
    cells[0]++;
    return echo[0];
  }

  // > shares
  @Workflow
  public static int twoEchoesOfOneArray() {
    int[] cells = new int[1];
    int[] first = a().echo(cells);
    int[] second = b().echo(cells);
    first[0]++;
    return second[0];
  }
}
