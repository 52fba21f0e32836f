package baton.cli.remote;

import baton.command.UsageException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;

/**
 * Finds which calls of a job have run. Calls in flight run in any order, so a job that was stopped
 * leaves gaps. A line that had moved into a gap would run a second time, under a free ID.
 */
final class EarlierCalls {
  private static final int IDS_AT_ONCE = 10_000;

  private EarlierCalls() {}

  /** Their indexes. The search ends where a {@link JobRunner} cannot have reached. */
  static BitSet of(BulkJob job, AdminClient cluster) throws InterruptedException {
    int size = job.items().size();
    int last = job.isNumbered() ? Integer.MAX_VALUE : size;
    BitSet ran = new BitSet();
    for (int next = 0, end; next < (end = Math.min(last, CallWindow.endFrom(ran.length()))); ) {
      ArrayNode ids = ArgumentText.JSON.createArrayNode();
      for (int index = next; index < end && ids.size() < IDS_AT_ONCE; index++) {
        ids.add(job.idAt(index));
      }
      byte[] body = ids.toString().getBytes(StandardCharsets.UTF_8);
      for (JsonNode hasRun : lookUp(body, cluster)) {
        ran.set(next++, hasRun.asBoolean());
      }
    }
    if (ran.length() > size && ran.nextClearBit(0) < size) {
      throw new UsageException(
          "Nothing was run. The file has lost lines since this job ran, so others may have moved. Put them back, or use another --job for what is left.");
    }
    return ran.get(0, size);
  }

  private static JsonNode lookUp(byte[] ids, AdminClient cluster) throws InterruptedException {
    try {
      return ArgumentText.read(cluster.post("/v1/requests", ids));
    } catch (UsageException refusal) {
      if (refusal.getCause() instanceof SecurityException) {
        throw new UsageException(
            "Nothing was run. A job looks up its earlier calls, so it needs a call token without a list of workflows. "
                + refusal.getMessage(),
            refusal);
      }
      throw refusal;
    }
  }
}
