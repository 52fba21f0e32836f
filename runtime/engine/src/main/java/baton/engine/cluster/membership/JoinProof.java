package baton.engine.cluster.membership;

import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.Streams;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/**
 * A record by which a joiner shows that it uses the leader's log. A copy of the log has every ID of
 * the original, and names the original's leader. But this names two random incarnations, one of
 * which has never used the other log, so no copy has it.
 *
 * <p>It lies among the objections, where a record changes nothing that a snapshot needs.
 */
record JoinProof(ClusterMember joiner, ClusterMember leader) {
  /** In place of the end of a proof that has not been written. */
  static final long NONE = 0;

  /** A proof is missing only after this many reads to the true end, since one may be damaged. */
  private static final int CONFIRMED_READS = 2;

  /** Blocks, and returns the offset after it. */
  long appendTo(Log log) {
    return log.append(Streams.OBJECTIONS, List.of(toBytes()))[0] + 1;
  }

  /** Blocks. */
  boolean endsAt(long endOffset, Log log) {
    for (int i = 0; i < CONFIRMED_READS; i++) {
      if (isReadBefore(endOffset, log)) {
        return true;
      }
      log.confirmEnd(Streams.OBJECTIONS);
    }
    return isReadBefore(endOffset, log);
  }

  private boolean isReadBefore(long endOffset, Log log) {
    return log.readFrom(Streams.OBJECTIONS, endOffset - 1).stream()
        .anyMatch(entry -> Arrays.equals(entry.bytes(), toBytes()));
  }

  private byte[] toBytes() {
    return "Join of %x to %x"
        .formatted(joiner.incarnation(), leader.incarnation())
        .getBytes(StandardCharsets.UTF_8);
  }
}
