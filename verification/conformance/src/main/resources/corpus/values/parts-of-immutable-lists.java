/** A part of an immutable list is still one after it has been passed or stored. */
public class Main extends Boxes {
  static class Chart extends Entity {
    List<String> top;

    Chart(String key) {
      super(key);
    }

    @Workflow
    public void rank(int count, boolean allowsNull) {
      List<String> titles = List.of("d", "c", "b", "a");
      top = (allowsNull ? titles.stream().sorted().toList() : titles).subList(1, 1 + count);
    }

    @Workflow
    public String describe() {
      return Main.describe(top) + Main.describe(a().echo(top));
    }
  }

  static String describe(List<String> list) {
    String text = list + list.getClass().getSimpleName() + (list instanceof java.io.Serializable);
    try {
      text += list.contains(null);
      return text + list.get(7);
    } catch (RuntimeException e) {
      return text + e.getClass().getName();
    }
  }

  @Workflow
  public static void open() {
    new Chart("c");
  }

  // > Chart/c.rank [3, true]
  // > Chart/c.describe
  // > Chart/c.rank [2, false]
  // > Chart/c.describe
  // > Chart/c.rank [1, true]
  // > Chart/c.describe
  // > Chart/c.rank [0, true]
  // > Chart/c.describe
  // > Chart/c.rank [0, false]
  // > Chart/c.describe
}
