/** Storing or passing a value runs none of its constructors or accessors again. */
public class Main extends Boxes {
  record Doubled(int number) {
    Doubled {
      number *= 2;
    }
  }

  record Masked(String text) {
    @Override
    public String text() {
      return "***";
    }

    String raw() {
      return text;
    }
  }

  record Stamped(int stamp) {
    Stamped {
      stamp = c().tick();
    }
  }

  static final class Counted {
    int made = 1;

    Counted() {
      made += c().tick();
    }
  }

  static class Keeper extends Entity {
    List<Object> kept = List.of();

    Keeper(String key) {
      super(key);
    }

    void keep(Doubled doubled, Masked masked, Stamped stamped, Counted counted) {
      kept = List.of(doubled, masked, stamped, counted);
    }

    @Workflow
    public String show() {
      return kept.get(0)
          + ((Masked) kept.get(1)).raw()
          + kept.get(2)
          + ((Counted) kept.get(3)).made;
    }
  }

  @Workflow
  public static void keep() {
    new Keeper("k").keep(new Doubled(3), new Masked("secret"), new Stamped(0), new Counted());
  }
  // > Keeper/k.show
}
