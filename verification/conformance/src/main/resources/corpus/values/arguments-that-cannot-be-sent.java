/** A constructor puts into an argument what no message can hold. Placement must not matter. */
public class Main extends Boxes {
  static class Reader {
    int start;
    Object rest = List.of(1, 2, 3).iterator();

    int read() {
      return start + (Integer) ((Iterator<?>) rest).next();
    }
  }

  static class Desk extends Entity {
    Desk(String key) {
      super(key);
    }

    @Workflow
    public int read(Reader reader) {
      return reader.read();
    }
  }

  @Workflow
  public static void desks() {
    Entity.find(Desk.class, "d").orElseGet(() -> new Desk("d"));
  }

  // > Main.read ["a", {"start": 5}, "b"]
  @Workflow
  public static int read(Box first, Reader reader, Box second) {
    return reader.read() + first.tick() + reader.read() + second.tick();
  }

  // > forbidden Desk/d.read [{"start": 5}]
}
