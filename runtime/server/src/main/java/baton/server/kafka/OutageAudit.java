package baton.server.kafka;

import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.LostRecords;
import baton.engine.cluster.port.LostRecords.Sample;
import baton.engine.cluster.port.Streams;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks that a stream which has been without two replicas in sync has kept what this process knew
 * of it, since only then can records be lost. Appends alone would miss that: some streams are
 * seldom written, and retries or other workers may fill the lost offsets first. Safe for several
 * threads.
 */
final class OutageAudit {
  /** Both methods block, and throw {@link LogUnavailable}. */
  interface Source {
    long trueEnd(int stream);

    /** Empty if that record has been trimmed. */
    Optional<byte[]> recordAt(int stream, long offset);
  }

  private static final Sample NOTHING = new Sample(-1, 0);

  private final KnownEnds knownEnds;
  private final Source source;
  private final Map<Integer, Sample> lastByStream = new ConcurrentHashMap<>();

  /** For each stream in doubt, the last record that this process appended before the outage. */
  private final Map<Integer, Sample> doubted = new ConcurrentHashMap<>();

  /** For each stream, the last record that the control stream was seen to refer to. */
  private final Map<Integer, Sample> expected = new ConcurrentHashMap<>();

  OutageAudit(KnownEnds knownEnds, Source source) {
    this.knownEnds = knownEnds;
    this.source = source;
  }

  void appended(int stream, long offset, byte[] record) {
    lastByStream.merge(
        stream,
        new Sample(offset, Blobs.checksum(record, 0)),
        (one, other) -> one.offset() > other.offset() ? one : other);
  }

  void expect(int stream, Sample sample) {
    expected.put(stream, sample);
  }

  /**
   * Takes what the brokers say, which is nothing if none answers. Returns the streams that are in
   * doubt, and can now be {@linkplain #check checked}.
   */
  List<Integer> dueAfter(List<Replicas> streams) {
    List<Integer> working =
        streams.stream()
            .filter(
                stream ->
                    stream.leader() >= 0 && stream.inSync().size() >= ReplicaQuorum.MIN_COPIES)
            .map(Replicas::stream)
            .toList();
    IntStream.range(0, Streams.COUNT)
        .filter(stream -> !working.contains(stream))
        .forEach(stream -> doubted.putIfAbsent(stream, lastByStream.getOrDefault(stream, NOTHING)));
    return working.stream().filter(doubted::containsKey).toList();
  }

  /** Blocks. Throws {@link FatalException} if the stream has lost records. */
  void check(int stream) {
    if (knownEnds.of(stream) > 0) {
      knownEnds.confirm(stream, () -> source.trueEnd(stream));
    }
    Sample last = doubted.getOrDefault(stream, NOTHING);
    if (!last.equals(NOTHING)) {
      requireUnchanged(stream, last);
    }
    doubted.remove(stream);
  }

  /**
   * The part of {@link #check} for which an append must wait, since a reply may follow at once. It
   * blocks only for the first append after an outage, and needs only the stream's leader.
   */
  void requireLastRecord(int stream) {
    Sample last = doubted.getOrDefault(stream, NOTHING);
    if (last.equals(lastByStream.get(stream))) {
      requireUnchanged(stream, last);
    }
  }

  /** Blocks. Throws {@link FatalException} if another record has taken that one's place. */
  void requireUnchanged(int stream, Sample sample) {
    source
        .recordAt(stream, sample.offset())
        .ifPresent(found -> requireSame(stream, sample, List.of(found)));
  }

  /** Likewise, for the records that were found at the sample's offsets. */
  void requireSame(int stream, Sample sample, List<byte[]> found) {
    if (!sample.isOf(found)) {
      throw knownEnds.lost(new LostRecords(stream, sample.offset() + 1));
    }
  }

  /**
   * Adds the last record that this process appended to that stream before the outage, and the one
   * that it expected there.
   */
  LostRecords withSample(LostRecords lost) {
    int stream = lost.stream();
    Sample last = doubted.getOrDefault(stream, lastByStream.getOrDefault(stream, NOTHING));
    Sample named = expected.getOrDefault(stream, NOTHING);
    List<Sample> samples =
        Stream.of(last, named.offset() < lost.endOffset() ? named : NOTHING)
            .filter(sample -> !sample.equals(NOTHING))
            .distinct()
            .toList();
    return new LostRecords(stream, lost.endOffset(), samples);
  }
}
