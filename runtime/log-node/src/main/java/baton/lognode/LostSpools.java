package baton.lognode;

import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Streams;
import baton.server.kafka.SpoolTopic;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.server.storage.log.FetchIsolation;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Tells whether this node has lost a spool that the control stream still lists. No node copies a
 * spool, so the last commits may then be on one disk alone, until a leader has copied them. A
 * leader that lives does so within seconds, but after all workers have crashed there is none.
 */
final class LostSpools {
  private static final int READ_BYTES = 1 << 20;

  private final int self;

  /** A spool is lost only between two runs, so one answer of no holds for this one. */
  private volatile boolean isCleared;

  LostSpools(int self) {
    this.self = self;
  }

  /** Call it only while this node is in sync. It may read all of the control stream. */
  boolean areListed(RunningKafka kafka) {
    if (!isCleared) {
      Set<UnifiedLog> logs = kafka.logs();
      isCleared = logs.stream().noneMatch(log -> listsLostSpool(log, logs, kafka));
    }
    return !isCleared;
  }

  private boolean listsLostSpool(UnifiedLog control, Set<UnifiedLog> logs, RunningKafka kafka) {
    String spools = control.topicId().map(id -> SpoolTopic.nameFor(id.toString())).orElse("");
    if (control.topicPartition().partition() != Streams.CONTROL
        || kafka.image().topics().getTopic(spools) == null) {
      return false;
    }
    long endOffset =
        logs.stream()
            .filter(log -> log.topicPartition().topic().equals(spools))
            .mapToLong(UnifiedLog::logEndOffset)
            .max()
            .orElse(0);
    try {
      return ControlLogState.read(new LocalCopy(control)).openSpools().all().stream()
          .anyMatch(listed -> listed.node() == self && endOffset < listed.firstOffset());
    } catch (LogUnavailable _) {
      return true; // A trim has overtaken the read, so the next question reads again.
    }
  }

  /** This node's replica of the control stream, which can only be read to its end. */
  private record LocalCopy(UnifiedLog replica) implements Log {
    @Override
    public void visitFrom(int stream, long offset, Consumer<Entry> visitor) {
      long end = replica.logEndOffset();
      try {
        for (long next = Math.max(offset, replica.logStartOffset()); next < end; ) {
          long from = next;
          for (Record record :
              replica.read(from, READ_BYTES, FetchIsolation.LOG_END, true).records.records()) {
            if (record.offset() >= next) {
              visitor.accept(new Entry(record.offset(), Utils.toArray(record.value())));
              next = record.offset() + 1;
            }
          }
          if (next == from) {
            throw new LogUnavailable("the control stream has no record at offset " + from);
          }
        }
      } catch (IOException | KafkaException failure) {
        throw new LogUnavailable("Cannot read the control stream", failure);
      }
    }

    @Override
    public List<Entry> readFrom(int stream, long offset) {
      List<Entry> entries = new ArrayList<>();
      visitFrom(stream, offset, entries::add);
      return entries;
    }

    @Override
    public long[] append(int stream, List<byte[]> records) {
      throw new UnsupportedOperationException();
    }

    @Override
    public List<byte[]> read(int stream, long[] offsets) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void trim(int stream, long beforeOffset) {
      throw new UnsupportedOperationException();
    }
  }
}
