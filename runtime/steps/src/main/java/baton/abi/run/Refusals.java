package baton.abi.run;

import baton.Abort;
import baton.Unsupported;
import baton.abi.jar.Loading;
import baton.abi.values.Context;

/** What the compiler puts where a dependency does something that a request may not. */
public final class Refusals {
  private Refusals() {}

  /** Aborts the request, and returns what to throw. */
  public static Abort unsupported(String what) {
    return Context.current() instanceof Context context
        ? context.meter.unsupported(what)
        : new Unsupported(what);
  }

  /** Precedes what only a static initialiser may do. */
  public static void requireLoading(String what) {
    if (!Loading.isUnderWay()) {
      throw unsupported(what);
    }
  }
}
