package baton.cli.remote;

import baton.command.UsageException;
import java.nio.charset.StandardCharsets;

/**
 * Ties a numbered job to its lines before any is sent, by notes in the cluster. A call of a stopped
 * command may arrive at any later time, so a line that had moved would run under two numbers.
 */
final class PinnedLines {
  private PinnedLines() {}

  /** Each note has a count of lines and their digest. A file that has grown adds the next. */
  static void require(BulkJob job, AdminClient cluster) throws InterruptedException {
    int size = job.items().size();
    String own = noteOf(job, size);
    for (int number = 0; ; number++) {
      String stored =
          cluster.post(
              "/v1/notes/" + job.idOf("note " + number), own.getBytes(StandardCharsets.UTF_8));
      String first = ArgumentText.read(stored).path("note").asText();
      if (first.equals(own)) {
        return;
      }
      int count = Integer.parseInt(first.substring(0, first.indexOf('-')));
      if (count > size || !first.equals(noteOf(job, count))) {
        throw new UsageException(
            "Nothing was run. This job began with %d lines, and the file no longer begins with those. Put them back, or use another --job for what is left."
                .formatted(count));
      }
    }
  }

  private static String noteOf(BulkJob job, int count) {
    return count + "-" + job.digestOfFirst(count);
  }
}
