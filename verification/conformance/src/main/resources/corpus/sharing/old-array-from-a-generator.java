/** The JDK would fill the entity's array behind the journal's back. */
public class Main extends Boxes {
  static class Rack extends Entity {
    Object[] slots = {1, 2};

    Rack(String key) {
      super(key);
    }

    @Workflow
    public void fromAStream() {
      Stream.of(5, 6).toArray(_ -> slots);
      throw new Oops("undo it");
    }

    @Workflow
    public void fromAList() {
      List.of(5, 6).toArray(_ -> slots);
      throw new Oops("undo it");
    }
  }

  @Workflow
  public static Object rack() {
    new Rack(a().name());
    return List.of(all().stream().map(Box::tick).toArray(Integer[]::new), all().toArray(Box[]::new).length);
  }

  // > shares Rack/a2.fromAStream []
  // > shares Rack/a2.fromAList []
}
