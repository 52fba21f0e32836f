/** A clone is a new object, whatever its original has been through. */
public class Main extends Boxes {
  static class Sheet implements Cloneable {
    int count;

    Sheet copy() {
      try {
        return (Sheet) clone();
      } catch (CloneNotSupportedException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  static class Binder extends Entity {
    Sheet sheet = new Sheet();

    Binder(String key) {
      super(key);
    }

    Sheet sheet() {
      return sheet;
    }

    int turn() {
      sheet = sheet.copy();
      return ++sheet.count;
    }
  }

  static Binder binder() {
    return Entity.find(Binder.class, "b").orElseGet(() -> new Binder("b"));
  }

  @Workflow
  public static boolean isNotItsOriginal() {
    Sheet shown = binder().sheet();
    return shown.copy() == shown;
  }

  @Workflow
  public static int mayBeChanged() {
    return ++binder().sheet().copy().count + binder().turn();
  }
}
