package baton.server.timing;

import baton.engine.cluster.port.Bucket;
import baton.engine.cluster.port.DelayKind;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LostRecords;
import baton.engine.cluster.port.Spool;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Reports slow appends, whether they succeed or not. */
public record TimedLog(Log log, DelayReporter delays) implements Log {
  @Override
  public long[] append(int stream, List<byte[]> records) {
    long startNanos = System.nanoTime();
    try {
      return log.append(stream, records);
    } finally {
      long millis = (System.nanoTime() - startNanos) / 1_000_000;
      if (delays.isLong(millis)) {
        long bytes = records.stream().mapToLong(record -> record.length).sum();
        delays.note(DelayKind.APPEND, millis, bytes + " bytes to stream " + stream);
      }
    }
  }

  @Override
  public List<byte[]> read(int stream, long[] offsets) {
    return log.read(stream, offsets);
  }

  @Override
  public List<byte[]> peek(int stream, long[] offsets) {
    return log.peek(stream, offsets);
  }

  @Override
  public List<Entry> readFrom(int stream, long offset) {
    return log.readFrom(stream, offset);
  }

  @Override
  public void visitFrom(int stream, long offset, Consumer<Entry> visitor) {
    log.visitFrom(stream, offset, visitor);
  }

  @Override
  public long end(int stream) {
    return log.end(stream);
  }

  @Override
  public void confirmEnd(int stream) {
    log.confirmEnd(stream);
  }

  @Override
  public void secureEnd(int stream, byte[] filler) {
    log.secureEnd(stream, filler);
  }

  @Override
  public List<Long> epochs() {
    return log.epochs();
  }

  @Override
  public void requireEnd(int stream, long endOffset) {
    log.requireEnd(stream, endOffset);
  }

  @Override
  public void requireUnchanged(int stream, LostRecords.Sample sample) {
    log.requireUnchanged(stream, sample);
  }

  @Override
  public void expect(int stream, LostRecords.Sample sample) {
    log.expect(stream, sample);
  }

  @Override
  public void onLoss(Consumer<LostRecords> listener) {
    log.onLoss(listener);
  }

  @Override
  public Optional<Bucket> bucket() {
    return log.bucket();
  }

  @Override
  public List<NodePlace> nodePlaces() {
    return log.nodePlaces();
  }

  @Override
  public void trim(int stream, long beforeOffset) {
    log.trim(stream, beforeOffset);
  }

  @Override
  public Spool spool(int node) {
    return log.spool(node);
  }
}
