/** An exception overrides fillInStackTrace, which must not run again for a copy. */
public class Main extends Boxes {
  static class Counted extends RuntimeException {
    Counted(String message) {
      super(message);
    }

    @Override
    public Throwable fillInStackTrace() {
      c().tick();
      return this;
    }
  }

  @Workflow
  public static String passed() {
    return b().echo(new Counted("once")).getMessage() + c().get();
  }
}
