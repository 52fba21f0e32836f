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
import java.util.stream.Stream;

/** The settled past that a backup holds, from the oldest base whose deltas reach its end. */
public final class BackupPast implements Past {
  private final BackupFolder folder;
  private final BackupListing listing;

  /** Empty if the deltas begin with the cluster. */
  private final Optional<BackupListing.Base> base;

  private final BackupRoute route;
  private final boolean hasUnsettledEnd;
  private BackupListing.Release loaded;
  private Program program;

  /** Throws {@link BackupRefused} if any file is damaged. */
  public BackupPast(BackupStore store) throws IOException {
    folder = new BackupFolder(store);
    BackupListing whole = folder.verify();
    hasUnsettledEnd = whole.unsettledEnd().isPresent();
    listing = whole.without(BackupListing.Segment::hasUnsettledBatches);
    long lastNumber = listing.lastSegment().firstNumber();
    route =
        Stream.concat(Stream.of(0L), listing.bases().stream().map(BackupListing.Base::number))
            .flatMap(number -> BackupRoute.between(listing, number, lastNumber).stream())
            .min(Comparator.comparingLong(BackupRoute::mergedNumber))
            .orElseThrow(() -> new BackupRefused(store + " has no base for its end."));
    base = listing.bases().stream().filter(each -> each.number() == route.baseNumber()).findAny();
  }

  @Override
  public boolean isExactAt(Snapshot snapshot) {
    return snapshot.base().number() >= route.baseNumber();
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
    route.readMerged(folder, chunk -> relay.accept(new BackupRecord.Changes(chunk)));
    List<BackupListing.Segment> segments = new ArrayList<>(route.deltas());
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

  /** Segments may overlap, so it passes on each cut once, and only what follows the latest. */
  private final class Relay implements BackupFolder.Visitor {
    private final Visitor visitor;
    private long latestNumber = route.mergedNumber() - 1;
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
          isRepeat = snapshot.number() < Math.max(latestNumber, route.mergedNumber());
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
