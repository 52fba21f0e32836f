/** The application's interfaces, implemented by methods that a class has from the JDK. */
public class Main extends Boxes {
  interface Filler {
    <T> T[] toArray(T[] array);

    boolean isEmpty();

    String toString();
  }

  static class Row extends ArrayList<Object> implements Filler {}

  static class LongRow extends Row {}

  interface Named {
    String name();
  }

  enum Side implements Named {
    LEFT
  }

  interface Explained {
    String getMessage();
  }

  static class Refusal extends RuntimeException implements Explained {
    Refusal(String reason) {
      super(reason);
    }
  }

  static class Rack extends Entity {
    Object[] slots = {1};
    Row row = new LongRow();

    Rack(String key) {
      super(key);
      row.add(2);
    }

    void fill() {
      Filler filler = row;
      filler.toArray(slots);
    }
  }

  static Rack rack() {
    return Entity.find(Rack.class, "r").orElseGet(() -> new Rack("r"));
  }

  @Workflow
  public static String theUsualOnes() {
    Filler filler = rack().row;
    Named named = Side.LEFT;
    Explained explained = a().echo(new Refusal("no"));
    return filler.isEmpty() + filler.toString() + named.name() + explained.getMessage();
  }

  // > aborts
  @Workflow
  public static void aWriteIsUndone() {
    rack().fill();
    throw new Oops("undo it");
  }
}
