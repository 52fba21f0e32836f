public class Main extends Boxes {
  record Lease(Box box, boolean failsToClose) implements AutoCloseable {
    Lease {
      box.note("open");
    }

    @Override
    public void close() {
      box.note("close");
      box.failIf(failsToClose);
    }
  }

  static class Door extends Entity implements AutoCloseable {
    int closed;

    Door(String key) {
      super(key);
    }

    @Override
    public void close() throws Exception {
      closed++;
      a().note("door");
      if (closed % 2 == 0) {
        throw new Exception("stuck " + closed);
      }
    }
  }

  @Workflow
  public static int closesInReverse() {
    try (Lease first = new Lease(a(), false);
        Lease none = null;
        Lease second = new Lease(a().next(), false)) {
      return first.box().tick() + second.box().tick();
    }
  }

  @Workflow
  public static String suppresses() {
    try (var _ = new Lease(a(), true);
        var _ = new Lease(b(), true)) {
      c().fail("body");
    } catch (Oops e) {
      c().tick();
      return e.getMessage() + e.getSuppressed().length + e.getSuppressed()[1].getMessage();
    }
    return "none";
  }

  @Workflow
  public static String closeFailsAlone() {
    try (var _ = new Lease(a(), true)) {
      return b().name();
    } catch (Oops e) {
      return e.getMessage();
    } finally {
      c().tick();
    }
  }

  @Workflow
  public static String entityAsResource() {
    Door door = new Door(Request.id());
    String out = "";
    for (int i = 0; i < 4; i++) {
      try (door) {
        a().failIf(i > 1);
      } catch (Exception e) {
        out += e.getMessage() + e.getSuppressed().length;
      }
    }
    return out;
  }

  @Workflow
  public static int lambdaAsResource() throws Exception {
    Box box = b();
    try (AutoCloseable _ = box::tick) {
      return box.get();
    }
  }

  @Workflow
  public static long streamAsResource() {
    try (Stream<Box> boxes = all().stream().onClose(() -> c().tick())) {
      return boxes.filter(Box::odd).count();
    }
  }
}
