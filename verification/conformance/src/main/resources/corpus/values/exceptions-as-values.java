public class Main extends Boxes {
  record Outcome(int number, RuntimeException failure) {}

  static class Rejected extends RuntimeException {
    final List<String> reasons;
    final int[] codes = {1};

    Rejected(List<String> reasons) {
      super(String.join(",", reasons));
      this.reasons = reasons;
    }
  }

  static class Judge extends Entity {
    int cases;

    Judge(String key) {
      super(key);
    }

    void raise(RuntimeException given) {
      cases++;
      throw given;
    }

    void raise(Supplier<? extends RuntimeException> maker) {
      cases++;
      throw maker.get();
    }

    Outcome attempt() {
      try {
        return new Outcome(a().fail("kept"), null);
      } catch (Oops e) {
        return new Outcome(++cases, e);
      }
    }

    void reject() {
      List<String> reasons = new ArrayList<>();
      reasons.add(a().name());
      reasons.add(b().name());
      throw new Rejected(reasons);
    }

    String describe(Throwable thrown) {
      return thrown.getClass().getSimpleName() + thrown.getMessage();
    }
  }

  static Judge judge() {
    return Entity.find(Judge.class, "j").orElseGet(() -> new Judge("j"));
  }

  @Workflow
  public static String thrownByTheReceiver() {
    try {
      judge().raise(new Oops("mine"));
      return "none";
    } catch (Oops e) {
      return e.getMessage();
    }
  }

  @Workflow
  public static String madeByALambda() {
    try {
      judge().raise(() -> new IllegalStateException(a().name()));
      return "none";
    } catch (IllegalStateException e) {
      return e.getMessage();
    }
  }

  @Workflow
  public static String insideAResult() {
    Outcome outcome = judge().attempt();
    return outcome.number() + judge().describe(outcome.failure());
  }

  @Workflow
  public static String catcherChangesWhatItCarries() {
    try {
      judge().reject();
      return "none";
    } catch (Rejected e) {
      e.reasons.add(c().name());
      e.codes[0]++;
      return e.reasons + e.getMessage() + e.codes[0];
    }
  }

  @Workflow
  public static String collectedAcrossCalls() {
    List<Oops> failures = new ArrayList<>();
    for (Box box : all()) {
      try {
        box.fail(box.key());
      } catch (Oops e) {
        failures.add(e);
      }
    }
    failures.get(0).addSuppressed(failures.get(1));
    a().tick();
    return failures.get(0).getSuppressed()[0] == failures.get(1) ? failures.toString() : "copied";
  }

  // > aborts
  @Workflow
  public static void describedThenRethrown() {
    try {
      a().fail("again");
    } catch (Oops e) {
      b().note(judge().describe(e));
      throw e;
    }
  }

  @Workflow
  public static String causesThatOnlyAConstructorCanSet() {
    Exception missing = a().echo(new ClassNotFoundException("outer", new Oops("inner")));
    Exception unmatched = b().echo(new MatchException("outer", new Oops("inner")));
    return missing + " " + missing.getCause() + " " + unmatched + " " + unmatched.getCause();
  }
}
