/** A key that is too long aborts the request in the same way in the plain run. */
public class Main extends Boxes {
  static final class Named extends Entity {
    Named(String key, int number) {
      this(key, "checked " + 1 / number + " for " + key.length());
    }

    Named(String key, String note) {
      super(key);
    }

    int length() {
      return key().length();
    }
  }

  static String key(int length) {
    return "k".repeat(a().pass(length));
  }

  @Workflow
  public static int theLongestKey() {
    new Named(key(1_024), 1);
    return Entity.get(Named.class, key(1_024)).length();
  }

  // > aborts
  @Workflow
  public static void creating() {
    new Named(key(1_025), 1);
  }

  // > aborts
  @Workflow
  public static void creatingWithAFarLongerKey() {
    new Named(key(100_000), 1);
  }

  // > aborts
  @Workflow
  public static void aConstructorThatThrowsFirst() {
    new Named(key(100_000), 0);
  }

  // > aborts
  @Workflow
  public static int getting() {
    return Entity.get(Named.class, key(1_025)).length();
  }

  // > aborts
  @Workflow
  public static boolean finding() {
    return Entity.find(Named.class, key(1_025)).isPresent();
  }

  // > aborts
  @Workflow
  public static String catching() {
    a().tick();
    try {
      return new Named(key(1_025), 1).key();
    } catch (Throwable e) {
      return "caught";
    }
  }
}
