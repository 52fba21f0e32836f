/** The first entity argument that is missing aborts the request, whatever the workflow would do. */
public class Main extends Boxes {
  static class Host extends Entity {
    Host(String key) {
      super(key);
    }

    @Workflow
    public int greet(Box first, Box second) {
      return second.tick();
    }
  }

  @Workflow
  public static void open() {
    new Host("h");
  }

  @Workflow
  public static int use(String way, Box first, Box second, Box third) {
    a().tick();
    switch (way) {
      case "backwards" -> third.add(second.add(first.tick()));
      case "throws" -> b().fail("anyway");
      case "creates" -> new Box(second.key(), 1).tick();
      case "recurses" -> use(way, first, second, third);
      case "catches" -> {
        try {
          third.tick();
        } catch (NotFound e) {
          first.tick();
        }
      }
      default -> c().link(second);
    }
    return b().tick();
  }

  @Workflow
  public static int many(List<Box> boxes) {
    return boxes.getFirst().tick();
  }

  // > Main.use ["backwards", "a", "b", "a"]
  // > Main.use ["ignores", "a", "b", "c"]
  // > aborts Main.use ["backwards", "x", "y", "z"]
  // > aborts Main.use ["backwards", "a", "y", "z"]
  // > aborts Main.use ["backwards", "z", "b", "z"]
  // > aborts Main.use ["ignores", "c", "y", "z"]
  // > aborts Main.use ["ignores", "a", "b", "z"]
  // > aborts Main.use ["throws", "a", "b", "c"]
  // > aborts Main.use ["throws", "a", "c", "z"]
  // > aborts Main.use ["creates", "a", "y", "c"]
  // > aborts Main.use ["creates", "c", "y", "z"]
  // > aborts Main.use ["recurses", "c", "b", "z"]
  // > aborts Main.use ["catches", "a", "b", "z"]
  // > aborts Main.use ["catches", "c", "y", "z"]
  // > Host/h.greet ["a", "b"]
  // > aborts Host/h.greet ["x", "b"]
  // > aborts Host/h.greet ["x", "y"]
  // > aborts Host/none.greet ["x", "y"]
  // > aborts Main.many [["a", "b", "y", "z"]]
  // > aborts Main.many [["a", "b", "c", "a", "y", "z"]]
}
