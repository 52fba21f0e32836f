/** javac gives a public class bridges to the methods of a superclass that is not public. */
public class Main extends Boxes {
  abstract static class Named {
    final String name;

    Named(String name) {
      this.name = name;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Named that && name.equals(that.name);
    }

    @Override
    public int hashCode() {
      return name.hashCode();
    }

    @Override
    public String toString() {
      return name;
    }
  }

  public static class Sku extends Named {
    Sku(String name) {
      super(name);
    }
  }

  @Workflow
  public static boolean lookedUp() {
    return new HashSet<>(List.of(new Sku("tea"))).contains(new Sku("tea")) && a().tick() >= 0;
  }

  @Workflow
  public static String printed() {
    return "" + List.of(new Sku(a().note("tea"))) + Objects.hash(new Sku("jam"));
  }
}
