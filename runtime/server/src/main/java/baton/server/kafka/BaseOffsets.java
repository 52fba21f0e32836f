package baton.server.kafka;

import baton.engine.cluster.port.Streams;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * A batch's checksum leaves out its base offset, so one wrong bit there passes its records off as
 * others. Streams have no gaps, so the batch's neighbour shows it.
 */
final class BaseOffsets {
  /** What an answer shows about its first batch. */
  enum Verdict {
    BELIEVED,
    /** Only another replica can tell. */
    UNCHECKED,
    /** It or the next one is damaged. */
    CONTRADICTED
  }

  private BaseOffsets() {}

  /**
   * Also cuts the answer short at the first batch that does not follow the one before.
   *
   * @param fetchBytes the most that was asked for
   */
  static Verdict check(PartitionData answer, int fetchBytes) {
    if (!(answer.records() instanceof MemoryRecords records)) {
      return Verdict.BELIEVED;
    }
    RecordBatch first = null;
    int chainBytes = 0;
    long next = 0;
    try {
      for (RecordBatch batch : records.batches()) {
        if (first != null && batch.baseOffset() != next) {
          answer.setRecords(MemoryRecords.readableRecords(records.buffer().slice(0, chainBytes)));
          break;
        }
        first = first == null ? batch : first;
        chainBytes += batch.sizeInBytes();
        next = batch.nextOffset();
      }
    } catch (KafkaException damaged) {
      // Whoever reads the records stops there too.
    }
    return first == null
        ? Verdict.BELIEVED
        : verdictOn(first, records.buffer(), answer, fetchBytes);
  }

  private static Verdict verdictOn(
      RecordBatch first, ByteBuffer bytes, PartitionData answer, int fetchBytes) {
    int firstBytes = first.sizeInBytes();
    if (firstBytes + Long.BYTES <= bytes.limit()) {
      return bytes.getLong(firstBytes) == first.nextOffset()
          ? Verdict.BELIEVED
          : Verdict.CONTRADICTED;
    }
    // With room for more, it is its file's last committed batch. The broker chose that file by its
    // name, so if the stream's last record was asked for, this is it. A batch of several records
    // may be an older file's, shifted to end there.
    boolean isLastInItsFile = firstBytes + Long.BYTES <= fetchBytes;
    boolean isKnown =
        isLastInItsFile
            && first.baseOffset() == first.lastOffset()
            && first.nextOffset() == answer.highWatermark();
    // Records of the other streams are read by references that hold their checksums.
    return isKnown || answer.partitionIndex() != Streams.CONTROL
        ? Verdict.BELIEVED
        : Verdict.UNCHECKED;
  }

  /**
   * Has the consumer take for corrupt every answer that is not believed. It shows nobody its
   * batches, and skips the true records behind a false one, so this reaches into it.
   *
   * @param needsCheck false to let an answer pass that only another replica could confirm
   * @param refused is told why, on the thread that uses the consumer
   */
  static void guard(
      KafkaConsumer<?, ?> consumer, int fetchBytes, boolean needsCheck, Consumer<Verdict> refused) {
    try {
      Object network = Insides.follow(consumer, "delegate", "client");
      Field field = Insides.field(network, "client");
      field.set(
          network, guarded((KafkaClient) field.get(network), fetchBytes, needsCheck, refused));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Kafka's consumer has changed its insides", e);
    }
  }

  private static Object guarded(
      KafkaClient client, int fetchBytes, boolean needsCheck, Consumer<Verdict> refused) {
    return Proxy.newProxyInstance(
        KafkaClient.class.getClassLoader(),
        new Class<?>[] {KafkaClient.class},
        (_, method, arguments) -> {
          try {
            Object result = method.invoke(client, arguments);
            if (method.getName().equals("poll")) {
              ((List<?>) result)
                  .forEach(each -> mark((ClientResponse) each, fetchBytes, needsCheck, refused));
            }
            return result;
          } catch (InvocationTargetException thrown) {
            throw thrown.getCause();
          }
        });
  }

  private static void mark(
      ClientResponse response, int fetchBytes, boolean needsCheck, Consumer<Verdict> refused) {
    if (response.responseBody() instanceof FetchResponse fetched) {
      for (var topic : fetched.data().responses()) {
        for (PartitionData answer : topic.partitions()) {
          Verdict verdict = check(answer, fetchBytes);
          if (verdict == Verdict.CONTRADICTED || (verdict == Verdict.UNCHECKED && needsCheck)) {
            refused.accept(verdict);
            // The consumer keeps a failed answer that has records, and fails each later read by it.
            answer.setErrorCode(Errors.CORRUPT_MESSAGE.code()).setRecords(MemoryRecords.EMPTY);
          }
        }
      }
    }
  }
}
