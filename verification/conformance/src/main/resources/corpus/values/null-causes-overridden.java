/** A null cause stays settled although some class overrides initCause. */
public class Main extends Boxes {
  static class Deaf extends RuntimeException {
    @Override
    public Throwable initCause(Throwable cause) {
      return cause == null ? this : super.initCause(cause);
    }
  }

  static String settleAndHold(Throwable held) {
    held.initCause(null);
    String names = a().name() + b().name();
    try {
      return names + held.initCause(new Oops("late")).getCause().getMessage();
    } catch (IllegalStateException refused) {
      return names + "refused";
    }
  }

  @Workflow
  public static List<String> heldAcrossACall() {
    return List.of(
        settleAndHold(new Error("e")), settleAndHold(new Oops("own")), settleAndHold(new Deaf()));
  }
}
