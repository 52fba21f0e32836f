/** Java 25 lets statements and field writes come before super(). */
public class Main extends Boxes {
  static class Base {
    final int seen;

    Base(int given) {
      seen = given + peek();
    }

    int peek() {
      return 0;
    }
  }

  static class Early extends Base {
    final int early;

    Early(Box box) {
      int sum = 0;
      for (int i = 0; i < 2; i++) {
        sum += box.tick();
      }
      early = sum;
      super(box.next().tick());
    }

    @Override
    int peek() {
      return early + a().tick();
    }
  }

  static class Guarded extends Entity {
    final int early;
    int late;

    Guarded(String key, int amount) {
      if (a().add(amount) < 0 || amount < 0) {
        throw new Oops("refused");
      }
      boolean before = Entity.find(Guarded.class, key).isPresent();
      early = b().tick();
      super(key);
      late = early + (before ? 1000 : 0) + c().tick();
    }
  }

  @Workflow
  public static int plainClass() {
    return new Early(a()).seen;
  }

  @Workflow
  public static int entity() {
    return new Guarded(Request.id(), 2).late;
  }

  @Workflow
  public static String refusedBeforeItExists() {
    try {
      new Guarded("g", -1);
    } catch (Oops e) {
      a().tick();
    }
    return "" + Entity.find(Guarded.class, "g");
  }

  @Workflow
  public static int earlyWritesMissTheExistingEntity() {
    Guarded first = new Guarded(Request.id(), 1);
    try {
      new Guarded(Request.id(), 1);
    } catch (AlreadyExists e) {
      return first.early;
    }
    return -1;
  }
}
