package baton.server.rehearsal;

import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Streams;
import baton.server.files.PurgeableLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The log of a scratch cluster. It trims nothing, and refuses appends once it is full. */
final class ScratchLog implements PurgeableLog {
  private static final long MAX_BYTES = 96 << 20;

  /** About a real one's, so that batches and answers queue as they will. */
  private static final Duration APPEND_TIME = Duration.ofMillis(2);

  private final List<List<byte[]>> streams =
      Stream.<List<byte[]>>generate(ArrayList::new).limit(Streams.COUNT).toList();
  private long sizeBytes;

  @Override
  public long[] append(int stream, List<byte[]> records) {
    LockSupport.parkNanos(APPEND_TIME.toNanos());
    synchronized (this) {
      sizeBytes += records.stream().mapToLong(record -> record.length).sum();
      if (sizeBytes > MAX_BYTES) {
        throw new LogUnavailable("the rehearsal's log is full");
      }
      int first = streams.get(stream).size();
      streams.get(stream).addAll(records);
      return LongStream.range(first, streams.get(stream).size()).toArray();
    }
  }

  @Override
  public synchronized List<byte[]> read(int stream, long[] offsets) {
    return Arrays.stream(offsets).mapToObj(at -> streams.get(stream).get((int) at)).toList();
  }

  @Override
  public synchronized List<Entry> readFrom(int stream, long offset) {
    return LongStream.range(Math.max(0, offset), streams.get(stream).size())
        .mapToObj(at -> new Entry(at, streams.get(stream).get((int) at)))
        .toList();
  }

  @Override
  public void trim(int stream, long beforeOffset) {}

  @Override
  public long[] beginNewFiles() {
    return new long[Streams.COUNT];
  }

  @Override
  public void eraseTrimmed() {}
}
