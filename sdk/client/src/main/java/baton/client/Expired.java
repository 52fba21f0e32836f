package baton.client;

import java.time.Instant;

/**
 * The call's ID is older than the cluster keeps replies for. The call may have run, and will never
 * run again. Do not send it under a new ID; look for its effect instead.
 */
public final class Expired extends RuntimeException {
  private final String id;
  private final Instant horizon;

  Expired(String id, Instant horizon) {
    super("request " + id + " is dated before " + horizon + ", so it has expired; it may have run");
    this.id = id;
    this.horizon = horizon;
  }

  public String id() {
    return id;
  }

  /** Every ID that is dated before this has expired. */
  public Instant horizon() {
    return horizon;
  }
}
