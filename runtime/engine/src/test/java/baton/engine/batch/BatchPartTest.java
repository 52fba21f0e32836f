package baton.engine.batch;

import static org.assertj.core.api.Assertions.assertThat;

import baton.steps.bytes.ByteWriter;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BatchPartTest {
  private static final long FIRST_POSITION = 1_000;

  /** A restore cuts each part by itself, and a strike is never in the same part as its call. */
  @Test
  void aBatchThatIsCutShortKeepsItsStrikesAndKeys() {
    BatchPart.Writer writer = new BatchPart.Writer(new ByteWriter(), FIRST_POSITION);
    for (int transaction = 0; transaction < 5; transaction++) {
      writer.addCall(transaction % 3, transaction, "r" + transaction, new byte[transaction]);
    }
    writer.addKey(2, 7, "key");
    byte[] planned = writer.takePart();
    writer.addStrike(1, 1);
    writer.addStrike(0, 3);
    byte[] afterRun = writer.takePart();

    for (long end = FIRST_POSITION; end <= FIRST_POSITION + 5; end++) {
      long cut = end;
      List<BatchPart> parts =
          Stream.of(planned, afterRun)
              .map(bytes -> BatchPart.decode(BatchPart.before(cut, bytes)))
              .toList();

      assertThat(BatchPart.effectiveCalls(parts))
          .map(BatchPart.LoggedCall::position)
          .isEqualTo(LongStream.of(1_000, 1_002, 1_004).filter(at -> at < cut).boxed().toList());
      // A replay sends a call and its strike to the host of their group, so those must agree.
      assertThat(parts.getFirst().calls())
          .allMatch(call -> call.group() == (call.position() - FIRST_POSITION) % 3);
      assertThat(parts.getLast().strikes())
          .containsExactly(new BatchPart.StruckCall(1, 1_001), new BatchPart.StruckCall(0, 1_003));
      assertThat(parts.getFirst().keys()).containsExactly(new BatchPart.LoggedKey(2, 7, "key"));
    }
  }

  @Test
  void andItsImposedErrors() {
    BatchPart.Writer writer = new BatchPart.Writer(new ByteWriter(), FIRST_POSITION);
    writer.addCall(0, 0, "too large", new byte[] {1}, new byte[] {2});
    writer.addCall(0, 1, "usual", new byte[] {3});

    BatchPart part = BatchPart.decode(BatchPart.before(FIRST_POSITION + 2, writer.takePart()));

    assertThat(part.calls()).map(it -> it.call().requestId()).containsExactly("too large", "usual");
    assertThat(part.calls().getFirst().imposedError()).containsExactly(2);
    assertThat(part.calls().getLast().imposedError()).isNull();
  }
}
