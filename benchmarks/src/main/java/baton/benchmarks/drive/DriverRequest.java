package baton.benchmarks.drive;

import baton.workloads.WorkloadCall;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;

/** One request that wants a final answer. Its methods are called on its sender's thread. */
public interface DriverRequest {
  WorkloadCall call();

  /** Takes the reply, whose status is committed, aborted or rejected. */
  void answered(JsonNode reply, long nowNanos);

  /**
   * Reads the reply that begins at the parser's current token. A request that needs no tree of it
   * may read it more cheaply.
   *
   * @return false if the reply says to retry
   */
  default boolean read(JsonParser json, long nowNanos) throws IOException {
    return take(HttpEncoding.JSON.readTree(json), nowNanos);
  }

  /** The same, for a reply that has been read. */
  default boolean take(JsonNode reply, long nowNanos) {
    boolean isFinal = !HttpEncoding.isRetry(reply);
    if (isFinal) {
      answered(reply, nowNanos);
    }
    return isFinal;
  }

  /** It was refused or lost, and will be sent again. */
  default void retried(long nowNanos) {}

  /** It was refused or lost, and its sender makes no retries. It may or may not have run. */
  default void refused(long nowNanos) {}

  /** The driver's timeout passed first. It may or may not have run. */
  default void abandoned() {}
}
