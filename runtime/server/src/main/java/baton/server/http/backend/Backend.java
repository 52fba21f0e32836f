package baton.server.http.backend;

import baton.server.aborts.AbortTracer;
import baton.server.aborts.AbortedRequest;
import baton.server.aborts.ClusterAborts;
import baton.server.spans.Spans;
import baton.steps.calls.Catalogue;
import baton.steps.program.Program;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What the HTTP API needs from its worker. Network threads call it, so nothing here may block. */
public interface Backend {
  /** A worker with outdated code counts as ready, or no load balancer would pass on the deploy. */
  String READY_FOR_A_DEPLOY = "ready for a deploy\n";

  /** The deployed application, or null until it is known. */
  Program program();

  /** Whether it knows of earlier code. Like the program, that is current only after an answer. */
  boolean hasRunOtherCode();

  /**
   * Whether a version that 0.2.0 replaced may have logged the calls of that {@code Class.method}.
   */
  default boolean mayHaveLoggedUnrecorded(String workflow) {
    return false;
  }

  /** The workflows that may have read the calls at those positions. Fails if the log is away. */
  CompletableFuture<List<Catalogue>> cataloguesAt(List<Long> positions);

  /** The time of the latest batch that it knows, or zero. No ID of that date has expired. */
  long logTimeMillis();

  /** Whether it answers calls. A load balancer should send them unless it rests. */
  boolean isReady();

  /** Whether it has shed its work because it is slow. In a quiet cluster it takes calls. */
  default boolean isResting() {
    return false;
  }

  /** Whether its clients must go elsewhere: it is about to leave, or rests and takes no calls. */
  default boolean isDraining() {
    return false;
  }

  /** Whether its standby partitions could take over now. */
  default boolean hasCaughtUp() {
    return true;
  }

  /** Somebody has asked for its readiness, and so may be sending it calls by that. */
  default void probed() {}

  /** Whether the application is known, and runs no new call until it has been compiled again. */
  default boolean hasOutdatedCode() {
    return program() instanceof Program program && program.isOutdated();
  }

  /** False if a call group would be refused now, and so is not worth parsing. */
  boolean hasRoom();

  /** Likewise, whether a post of many calls would be refused for the wait that it would have. */
  default boolean shedsPost(long waitedMillis) {
    return false;
  }

  /** Takes all of the call group, or returns false and takes none of it. */
  boolean submit(CallGroup callGroup);

  Admin admin();

  Spans spans();

  ClusterAborts aborts();

  CompletableFuture<AbortTracer.Trace> trace(AbortedRequest request);

  /** The position at which each deploy took effect, the earliest first. */
  List<Long> deployPositions();
}
