package baton.server.backup;

import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.control.Timeline;
import baton.engine.cluster.format.Format14;
import baton.engine.cluster.format.StoredCodec;
import baton.engine.cluster.storage.Chunk;
import baton.steps.bytes.Tag;

/**
 * One record in a backup's files. The file of a base or a layer has only changes. A segment's file
 * begins with a snapshot record (a cut). Then, for each following snapshot, it has the input if the
 * log kept it, the changes, and that snapshot's record.
 */
public sealed interface BackupRecord {
  StoredCodec<BackupRecord> CODEC = StoredCodec.of(BackupRecord.class, Format14.BACKUP_RECORD);

  /** A compiled application. */
  @Tag(1)
  record Jar(@Tag(1) byte[] bytes) implements BackupRecord {}

  @Tag(2)
  record Changes(@Tag(1) Chunk chunk) implements BackupRecord {}

  /** A batch, with its parts inline. */
  @Tag(3)
  record Input(@Tag(1) LoggedBatch logged) implements BackupRecord {}

  @Tag(4)
  record Cut(@Tag(1) Snapshot snapshot) implements BackupRecord {}

  /** Ends the segment of a run's last input, unless 0.2.0 ran all of that. */
  @Tag(5)
  record History(@Tag(1) Timeline timeline) implements BackupRecord {}
}
