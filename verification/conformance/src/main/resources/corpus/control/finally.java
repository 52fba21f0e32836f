public class Main extends Boxes {
  @Workflow
  public static int returnValueIsFixedFirst() {
    int x = a().tick();
    try {
      return x + b().tick();
    } finally {
      x = b().add(100);
      c().add(x);
    }
  }

  @Workflow
  public static long wideReturnWaits() {
    try {
      return a().tickWide();
    } finally {
      try {
        b().fail("in finally");
      } catch (Oops e) {
        c().note(e.getMessage());
      } finally {
        c().tick();
      }
    }
  }

  @Workflow
  public static int returnReplacesAnException() {
    try {
      return a().fail("lost");
    } finally {
      return b().tick();
    }
  }

  @Workflow
  public static String exceptionReplacesAnException() {
    try {
      try {
        a().fail("first");
      } finally {
        b().fail("second");
      }
    } catch (Oops e) {
      return e.getMessage() + e.getSuppressed().length;
    }
    return "none";
  }

  @Workflow
  public static int breakAndContinueRunIt() {
    int sum = 0;
    for (int i = 0; i < 5; i++) {
      try {
        try {
          if (a().odd()) {
            continue;
          }
          if (i > 2) {
            break;
          }
          sum += b().tick();
        } finally {
          sum = sum * 2 + c().tick();
        }
      } finally {
        a().note("turn " + i);
      }
    }
    return sum;
  }

  @Workflow
  public static int continueSwallowsAnException() {
    int turns = 0;
    for (Box box : all()) {
      try {
        box.fail("swallowed");
      } finally {
        turns += box.tick();
        continue;
      }
    }
    return turns;
  }

  @Workflow
  public static String exceptionWaitsAcrossCalls() {
    try {
      try {
        a().fail("waiting");
      } finally {
        b().tick();
        c().tick();
      }
    } catch (Oops e) {
      a().tick();
      return e.getMessage();
    }
    return "none";
  }

  @Workflow
  public static String handlerThrows() {
    try {
      try {
        a().fail("one");
      } catch (Oops e) {
        b().fail(e.getMessage() + " two");
      } catch (RuntimeException e) {
        return "sibling";
      } finally {
        c().note("finally");
      }
    } catch (Oops e) {
      return e.getMessage();
    }
    return "none";
  }

  @Workflow
  public static int runsOncePerExit() {
    try {
      a().tick();
      b().tick();
      c().tick();
    } finally {
      a().note("once");
    }
    return a().log().size();
  }

  @Workflow
  public static int callJustOutsideTheTry() {
    try {
      return outside();
    } catch (Oops e) {
      return -1;
    }
  }

  static int outside() {
    try {
      a().tick();
    } catch (Oops e) {
      return 1;
    }
    return b().fail("outside");
  }

  @Workflow
  public static int lastCallInATryIsNoTailCall() {
    try {
      return a().fail("tail");
    } catch (Oops e) {
      return 5;
    }
  }

  @Workflow
  public static List<Integer> changesWhatIsReturned() {
    List<Integer> list = new ArrayList<>();
    try {
      list.add(a().tick());
      return list;
    } finally {
      list.add(b().tick());
    }
  }

  // > aborts
  @Workflow
  public static void writesInFinallyAreUndoneToo() {
    try {
      a().add(5);
      b().fail("abort");
    } finally {
      c().add(7);
      new Box("gone", 1);
    }
  }
}
