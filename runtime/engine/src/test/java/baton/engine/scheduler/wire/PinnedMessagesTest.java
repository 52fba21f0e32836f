package baton.engine.scheduler.wire;

import static org.assertj.core.api.Assertions.assertThat;

import baton.steps.Outcome;
import baton.steps.bytes.ByteSlice;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/**
 * Pins the bytes of the scheduler's messages, which have no tags, in {@code messages.txt}. Workers
 * of two releases exchange them in a rolling upgrade, so a released line must never change. A new
 * message adds lines, and may be sent only from the cluster version that has it.
 */
class PinnedMessagesTest {
  /** Flags, constants and kinds of part differ from one to the next. */
  private static final int SAMPLES_OF_A_MESSAGE = 8;

  /** No other outcome is sent. */
  private static final List<Class<?>> ENDS =
      List.of(Outcome.Committed.class, Outcome.Aborted.class);

  @Test
  void everyMessageHasItsPinnedBytes() throws IOException {
    List<String> lines =
        recordsOf(ActorMessage.class)
            .distinct()
            .map(kind -> kind.getSimpleName() + " " + checksumOf(kind))
            .sorted()
            .toList();

    assertThat(lines).isEqualTo(Files.readAllLines(Path.of("src/test/resources/messages.txt")));
  }

  private String checksumOf(Class<?> kind) {
    CRC32C sum = new CRC32C();
    for (int first = 0; first < SAMPLES_OF_A_MESSAGE; first++) {
      sum.update(ActorCodec.encode((ActorMessage) sampleOf(kind, first)));
    }
    return HexFormat.of().toHexDigits((int) sum.getValue());
  }

  private static Stream<Class<?>> recordsOf(Class<?> type) {
    return type.isRecord()
        ? Stream.of(type)
        : Stream.of(type.getPermittedSubclasses()).flatMap(PinnedMessagesTest::recordsOf);
  }

  /** A part's value comes from its name, so two that change places show. */
  private Object sampleOf(Type type, int number) {
    if (type instanceof ParameterizedType list) {
      return List.of(sampleOf(list.getActualTypeArguments()[0], number));
    }
    Class<?> named = (Class<?>) type;
    if (named.isEnum()) {
      return named.getEnumConstants()[number % named.getEnumConstants().length];
    } else if (named.isSealed()) {
      List<Class<?>> kinds = named == Outcome.class ? ENDS : recordsOf(named).toList();
      return sampleOf(kinds.get(number % kinds.size()), number);
    }
    return switch (named.getSimpleName()) {
      case "boolean" -> number % 2 == 0;
      case "int", "Integer" -> 100 + number;
      case "long" -> (1L << 40) + number;
      case "String" -> "text " + number;
      case "byte[]" -> new byte[] {(byte) number};
      case "int[]" -> new int[] {number};
      case "long[]" -> new long[] {(1L << 41) + number};
      case "ByteSlice" -> ByteSlice.of(new byte[] {(byte) number});
      default -> sampleOfRecord(named, number);
    };
  }

  private Object sampleOfRecord(Class<?> type, int number) {
    RecordComponent[] parts = type.getRecordComponents();
    try {
      return type.getDeclaredConstructor(
              Arrays.stream(parts).map(RecordComponent::getType).toArray(Class<?>[]::new))
          .newInstance(
              Arrays.stream(parts)
                  .map(
                      part ->
                          sampleOf(
                              part.getGenericType(),
                              number + Math.floorMod(part.getName().hashCode(), 1_000)))
                  .toArray());
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }
}
