package baton.server.http.exchange;

import baton.steps.calls.BadCall;
import java.util.Set;

/** What a request's token may call and read: everything, or only what is named. */
public final class CallRights {
  public static final CallRights ALL = new CallRights(null);

  /** Null if there is no limit. */
  private final Set<String> names;

  private CallRights(Set<String> names) {
    this.names = names;
  }

  /** Each name is {@code Class.method}, or {@code runs/Class} for the states of those runs. */
  public static CallRights only(Set<String> names) {
    return new CallRights(Set.copyOf(names));
  }

  public boolean isLimited() {
    return names != null;
  }

  public boolean includes(CallRights other) {
    return names == null || (other.names != null && names.containsAll(other.names));
  }

  public boolean mayCall(String className, String method) {
    return names == null || names.contains(className + "." + method);
  }

  /** Throws a 403 unless the workflow may be called. That does not say whether it exists. */
  public void requireCall(String className, String method) {
    if (!mayCall(className, method)) {
      throw notListed(className + "." + method);
    }
  }

  public boolean mayReadRuns(String className) {
    return names == null || names.contains("runs/" + className);
  }

  public void requireRuns(String className) {
    if (!mayReadRuns(className)) {
      throw notListed("runs/" + className);
    }
  }

  private static Refusal notListed(String name) {
    return new Refusal(
        Refusal.Kind.FORBIDDEN, "this token is limited, and its list lacks " + BadCall.quote(name));
  }
}
