package baton.server.http;

import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * What operators may ask of a worker. A future completes once the change has taken effect, with a
 * sentence that says so. It fails with {@link Refused} if the change will not be made.
 */
public interface Admin {
  /** The change was not made, for the reason in the message. */
  final class Refused extends RuntimeException {
    public Refused(String reason) {
      super(reason);
    }
  }

  /** A recent picture of the cluster, made of values that Jackson can write. */
  default Map<String, Object> status() {
    return Map.of();
  }

  /** Switches to this compiled application between two batches. */
  default CompletableFuture<String> deploy(byte[] jar) {
    return unsupported("deploy");
  }

  /** Moves that worker's partitions to the others. */
  default CompletableFuture<String> leave(String workerName) {
    return unsupported("remove workers");
  }

  /** Aborts the request at a position of a batch that never settled. */
  default CompletableFuture<String> condemn(long position) {
    return unsupported("condemn positions");
  }

  private static CompletableFuture<String> unsupported(String what) {
    return CompletableFuture.failedFuture(new Refused("This server cannot " + what + "."));
  }
}
