package baton.server.backup;

import baton.engine.cluster.control.Manifest;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.control.Timeline;
import baton.engine.cluster.format.RecordCodec;
import baton.engine.cluster.storage.Chunk;

/**
 * One record in a backup's files. A base's file has only changes. A segment's file begins with a
 * snapshot record (a cut). Then, for each following snapshot, it has the input if the log kept it,
 * the changes, and that snapshot's record.
 */
public sealed interface BackupRecord {
  RecordCodec<BackupRecord> CODEC = RecordCodec.of(BackupRecord.class);

  /** A compiled application. */
  record Jar(byte[] bytes) implements BackupRecord {}

  record Changes(Chunk chunk) implements BackupRecord {}

  /** A batch, with its parts inline. */
  record Input(Manifest manifest) implements BackupRecord {}

  record Cut(Snapshot snapshot) implements BackupRecord {}

  /** Ends the segment of a run's last input, unless 0.2.0 ran all of that. */
  record History(Timeline timeline) implements BackupRecord {}
}
