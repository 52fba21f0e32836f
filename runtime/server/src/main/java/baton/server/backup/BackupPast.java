package baton.server.backup;

import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.storage.Chunk;
import baton.server.archive.Past;
import baton.steps.program.Program;
import baton.steps.run.Programs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** The settled past that a backup holds, from the oldest base whose deltas reach its end. */
public final class BackupPast implements Past {
  private final BackupFolder folder;
  private final BackupListing listing;

  /** Empty if the deltas begin with the cluster. */
  private final Optional<BackupListing.Base> base;

  private final boolean hasUnsettledEnd;
  private BackupListing.Release loaded;
  private Program program;

  /** Throws {@link BackupRefused} if any file is damaged. */
  public BackupPast(BackupStore store) throws IOException {
    folder = new BackupFolder(store);
    BackupListing whole = folder.verify();
    hasUnsettledEnd = whole.unsettledEnd().isPresent();
    listing = whole.without(BackupListing.Segment::hasUnsettledBatches);
    base =
        deltasAfter(0).isPresent()
            ? Optional.empty()
            : Optional.of(
                listing.bases().stream()
                    .filter(each -> deltasAfter(each.number()).isPresent())
                    .min(Comparator.comparingLong(BackupListing.Base::number))
                    .orElseThrow(() -> new BackupRefused(store + " has no base for its end.")));
  }

  @Override
  public boolean isExactAt(Snapshot snapshot) {
    return snapshot.base().number() >= baseNumber();
  }

  @Override
  public boolean hasUnsettledEnd() {
    return hasUnsettledEnd;
  }

  @Override
  public void visit(Visitor visitor) throws IOException {
    Relay relay = new Relay(visitor);
    if (base.isPresent()) {
      folder.read(base.get().file(), relay);
    }
    List<BackupListing.Segment> segments = new ArrayList<>(deltasAfter(baseNumber()).orElseThrow());
    segments.add(listing.lastSegment());
    for (BackupListing.Segment segment : segments) {
      folder.read(segment.file(), relay);
    }
  }

  @Override
  public byte[] jarAt(long position) {
    try {
      return folder.jarOf(releaseAt(position));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public synchronized Program programAt(long position) {
    if (!releaseAt(position).equals(loaded)) {
      program = Programs.load(jarAt(position));
      loaded = releaseAt(position);
    }
    return program;
  }

  private BackupListing.Release releaseAt(long position) {
    return listing.releases().stream()
        .filter(each -> position < each.endPosition())
        .findFirst()
        .orElseThrow();
  }

  private long baseNumber() {
    return base.map(BackupListing.Base::number).orElse(0L);
  }

  private Optional<List<BackupListing.Segment>> deltasAfter(long number) {
    return RestorePoint.chain(listing, number, listing.lastSegment().firstNumber());
  }

  /** Segments may overlap, so it passes on each cut once, and only what follows the latest. */
  private final class Relay implements BackupFolder.Visitor {
    private final Visitor visitor;
    private long latestNumber = baseNumber() - 1;
    private boolean isRepeat;

    Relay(Visitor visitor) {
      this.visitor = visitor;
    }

    @Override
    public void accept(BackupRecord item) {
      switch (item) {
        case BackupRecord.Cut(Snapshot snapshot) -> {
          if (snapshot.number() > latestNumber) {
            latestNumber = snapshot.number();
            visitor.cut(snapshot);
          }
          isRepeat = snapshot.number() < Math.max(latestNumber, baseNumber());
        }
        case BackupRecord.Input(LoggedBatch logged) when !isRepeat ->
            visitor.input(_ -> List.of(logged));
        case BackupRecord.Changes(Chunk chunk) when !isRepeat ->
            visitor.changes(chunk.partitions(), chunk.plainBytes(), chunk::bytes);
        case BackupRecord.Input _,
            BackupRecord.Changes _,
            BackupRecord.Jar _,
            BackupRecord.History _ -> {}
      }
    }
  }
}
