package baton.lognode.folder;

import baton.server.files.DurableFiles;
import baton.server.net.Address;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.VotersRecord;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.ControlRecordUtils;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;

/**
 * Puts the other nodes' present addresses into a stopped node's controller log. Kafka asks for
 * votes at the addresses in that log, and changes one only through a controller, which it cannot
 * elect once most nodes have moved.
 *
 * <p>Every record keeps its offset, its epoch and its voters, so Raft sees no change. The node's
 * own address stays as it was, since Kafka tells the controller of it only if it differs.
 *
 * @param controllers by node
 */
public record VoterAddresses(String listener, Map<Integer, Address> controllers) {
  public void writeTo(KafkaFolder folder) throws IOException {
    for (Path file : folder.controllerFiles()) {
      byte[] before = Files.readAllBytes(file);
      byte[] after = readdressed(before);
      if (!Arrays.equals(before, after)) {
        if (file.toString().endsWith(".log")) {
          Files.deleteIfExists(new Segment(file).index());
          DurableFiles.sync(folder.controllerLog());
        }
        DurableFiles.publish(Files.write(folder.resolve("baton-readdressed"), after), file);
      }
    }
  }

  private byte[] readdressed(byte[] file) {
    ByteArrayOutputStream out = new ByteArrayOutputStream(file.length);
    int at = 0;
    try {
      for (RecordBatch batch : MemoryRecords.readableRecords(ByteBuffer.wrap(file)).batches()) {
        Optional<byte[]> changed = batch.isControlBatch() ? readdressed(batch) : Optional.empty();
        if (changed.isPresent()) {
          out.writeBytes(changed.get());
        } else {
          out.write(file, at, batch.sizeInBytes());
        }
        at += batch.sizeInBytes();
      }
    } catch (KafkaException damaged) {
      // The rest stays as it is, so that the damage gets no new checksum.
    }
    out.write(file, at, file.length - at);
    return out.toByteArray();
  }

  /** Empty if no address in it is out of date. */
  private Optional<byte[]> readdressed(RecordBatch batch) {
    batch.ensureValid();
    boolean hasChanged = false;
    try (MemoryRecordsBuilder copy =
        new MemoryRecordsBuilder(
            ByteBuffer.allocate(batch.sizeInBytes()),
            batch.magic(),
            Compression.NONE,
            TimestampType.CREATE_TIME,
            batch.baseOffset(),
            batch.maxTimestamp(),
            RecordBatch.NO_PRODUCER_ID,
            RecordBatch.NO_PRODUCER_EPOCH,
            RecordBatch.NO_SEQUENCE,
            /* isTransactional= */ false,
            /* isControlBatch= */ true,
            batch.partitionLeaderEpoch(),
            Integer.MAX_VALUE)) {
      for (var record : batch) {
        ControlRecordType type = ControlRecordType.parse(record.key());
        if (type == ControlRecordType.KRAFT_VOTERS) {
          VotersRecord voters = ControlRecordUtils.deserializeVotersRecord(record);
          hasChanged |= readdress(voters);
          copy.appendVotersMessage(record.timestamp(), voters);
        } else {
          copy.appendControlRecord(record.timestamp(), type, record.value());
        }
      }
      return hasChanged ? Optional.of(Utils.toArray(copy.build().buffer())) : Optional.empty();
    }
  }

  private boolean readdress(VotersRecord voters) {
    boolean hasChanged = false;
    for (VotersRecord.Voter voter : voters.voters()) {
      if (controllers.get(voter.voterId()) instanceof Address right
          && voter.endpoints().find(listener) instanceof VotersRecord.Endpoint logged
          && !(logged.host().equals(hostOf(right)) && logged.port() == right.port())) {
        logged.setHost(hostOf(right)).setPort(right.port());
        hasChanged = true;
      }
    }
    return hasChanged;
  }

  /** Kafka keeps an IPv6 address without its brackets. */
  private static String hostOf(Address address) {
    return Utils.getHost(address.toString());
  }
}
