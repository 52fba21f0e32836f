package baton.cli.consume;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * A record that has been fetched, and has yet to run.
 *
 * @param entry the JSON of a {@link baton.Records.Entry}, or null if it has none
 * @param error why it cannot run, or null
 * @param bytes at least what it takes in a call
 */
record Pending(Place place, String entry, String error, int bytes) {
  /** A call's arguments may take 1 MB. */
  static final int MAX_BYTES = 900_000;

  private static final int OVERHEAD_BYTES = 128;

  /** A control character takes this many in JSON. */
  private static final int BYTES_FOR_A_BYTE_OF_KEY = 6;

  /** Stricter than a worker, which rejects a whole post of calls for JSON that it cannot parse. */
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .streamReadConstraints(StreamReadConstraints.builder().maxNestingDepth(200).build())
          .build();

  static Pending of(ConsumerRecord<byte[], byte[]> record) {
    Place place = new Place(record.offset(), record.leaderEpoch().orElse(null));
    long bytes =
        OVERHEAD_BYTES
            + (long) BYTES_FOR_A_BYTE_OF_KEY * Math.max(0, record.serializedKeySize())
            + Math.max(0, record.serializedValueSize());
    if (bytes > MAX_BYTES) {
      return failed(place, "it is larger than a call may be");
    }
    try {
      ObjectNode entry = JsonNodeFactory.instance.objectNode();
      entry.put("partition", record.partition()).put("offset", record.offset());
      entry.put("time", Instant.ofEpochMilli(record.timestamp()).toString());
      entry.put("key", textOf(record.key()));
      String value = textOf(record.value());
      if (value != null && !isOneValue(value)) {
        return failed(place, "its value is not one JSON value");
      }
      // The text goes on as it is, so that no number is rounded on the way.
      entry.putRawValue("value", new RawValue(value == null ? "null" : value));
      return new Pending(place, entry.toString(), null, (int) bytes);
    } catch (CharacterCodingException _) {
      return failed(place, "its key or value is not UTF-8");
    } catch (IOException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  static Pending failed(Place place, String error) {
    return new Pending(place, null, error, OVERHEAD_BYTES);
  }

  private static String textOf(byte[] bytes) throws CharacterCodingException {
    return bytes == null
        ? null
        : StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
  }

  private static boolean isOneValue(String text) throws IOException {
    try (JsonParser json = JSON.createParser(text)) {
      return json.nextToken() != null && json.skipChildren().nextToken() == null;
    } catch (JsonProcessingException _) {
      return false;
    }
  }
}
