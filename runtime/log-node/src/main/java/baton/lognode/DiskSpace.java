package baton.lognode;

import baton.command.UsageException;
import baton.server.output.ProcessOutput;
import java.io.File;
import java.nio.file.Path;
import java.util.Optional;
import org.apache.kafka.common.utils.internals.Exit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops a node just before its disk is full. Kafka writes its indexes through memory, where a full
 * disk is an {@link InternalError}. That ends a start with a {@link ClassCastException}, and a
 * running follower only logs it.
 */
final class DiskSpace {
  private static final Logger LOG = LoggerFactory.getLogger(LogNode.class);
  private static final long TO_RUN_BYTES = 1 << 20;
  private static final long TO_START_BYTES = 4 << 20;
  private static final int POLL_MILLIS = 100;

  private final File folder;

  DiskSpace(Path folder) {
    this.folder = folder.toFile();
  }

  /** Refuses a disk that is full, and has the node's last words say so once it becomes full. */
  void watch() {
    Optional<String> shortage = shortage(TO_START_BYTES);
    if (shortage.isPresent()) {
      throw new UsageException(shortage.get());
    }
    Exit.setHaltProcedure((status, _) -> halt(status));
    Watches.vital("disk-space", this::awaitFull);
  }

  private void awaitFull() throws InterruptedException {
    while (shortage(TO_RUN_BYTES).isEmpty()) {
      Thread.sleep(POLL_MILLIS);
    }
  }

  private void halt(int status) {
    try {
      shortage(TO_START_BYTES).ifPresent(LOG::error);
    } finally {
      ProcessOutput.halt(status);
    }
  }

  /** A file system that does not know its size gives 0 for both. */
  private Optional<String> shortage(long neededBytes) {
    return folder.getUsableSpace() >= neededBytes || folder.getTotalSpace() == 0
        ? Optional.empty()
        : Optional.of(
            "No space left on the disk of %s. Make room, but delete none of its files other than damaged-*, and start this node again."
                .formatted(folder));
  }
}
