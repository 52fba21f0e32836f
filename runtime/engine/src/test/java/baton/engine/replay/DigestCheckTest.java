package baton.engine.replay;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.batch.Batch;
import baton.engine.batch.BatchPart;
import baton.engine.batch.RequestRecord;
import baton.engine.batch.Submission;
import baton.engine.batch.WriteDigest;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.scheduling.CutPoint;
import baton.engine.scheduler.common.BatchInput;
import baton.engine.scheduler.common.BatchReport;
import baton.engine.scheduler.common.BatchSources;
import baton.engine.scheduler.common.RequestRules;
import baton.steps.Limits;
import baton.steps.Outcome;
import baton.steps.bytes.ByteWriter;
import baton.steps.calls.Errors;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A batch of three calls is logged, and the middle one or the writes then come out otherwise. */
class DigestCheckTest {
  private static final byte[] CALL = {0, 0};
  private static final long WRITES = 77;
  private static final Outcome SEVEN = committed("7");

  private final List<String> reports = new ArrayList<>();
  private Batch batch = new Batch(10, 0, 1, 2, Limits.DEFAULT);
  private long acceptedEnd;

  @Test
  void anotherMessageOrDescriptionIsReportedAndStopsNothing() {
    replay(aborted("shop.SoldOut", "at 1"), aborted("shop.SoldOut", "at 2"), WRITES);
    replay(committed("{}, \"details\":{\"description\": \"a\"}"), committed("{}"), WRITES);

    assertThat(reports)
        .hasSize(2)
        .allMatch(report -> report.contains("in the request r11. Only the wording"));
  }

  @Test
  void anAbortInTheJdksWordsIsGivenAgainToTheByte() {
    for (boolean hasNotes : List.of(true, false)) {
      batch = batch.in("", WriteDigest.OF_FORMS, hasNotes);
      assertThat(replay(failedCast("2c5fab79"), failedCast("51016012"), WRITES))
          .contains("2c5fab79");
    }
    assertThat(reports).isEmpty();
  }

  @Test
  void anotherValueStopsTheReplayAndIsNamed() {
    assertStops(committed("8"), WRITES, "in the request r11. A reply differs");
    assertStops(aborted("shop.SoldOut", ""), WRITES, "in the request r11. A reply differs");
    assertStops(SEVEN, WRITES + 1, "requests r10, r11, r12. A write differs");
    assertStops(committed("8"), WRITES + 1, "r11 replied otherwise. Both a reply and a write");
    batch = batch.in("", WriteDigest.OF_TERMS, false);
    assertStops(committed("8"), WRITES, "The log does not say");
  }

  @Test
  void anotherTypeOfErrorIsNotOnlyWording() {
    assertThatThrownBy(
            () -> replay(aborted("shop.SoldOut", ""), aborted("shop.Closed", ""), WRITES))
        .hasMessageContaining("A reply differs");
  }

  @Test
  void theOperatorAcceptsOnlyWhatEndsByThatPosition() {
    acceptedEnd = 12;
    assertStops(committed("8"), WRITES, "A reply differs");
    acceptedEnd = 13;
    assertThat(replay(SEVEN, committed("8"), WRITES)).isEqualTo("8");
    assertThat(reports).singleElement().asString().contains("r11. A reply differs");
  }

  private void assertStops(Outcome second, long writes, String because) {
    assertThatThrownBy(() -> replay(SEVEN, second, writes))
        .isInstanceOf(FatalException.class)
        .hasMessageContainingAll(because, "--set acceptReplayBefore=13");
  }

  /** Returns the body that a retry of the middle call gets. */
  private String replay(Outcome first, Outcome second, long writes) {
    BatchInput input = new BatchInput(batch, null, new ByteWriter());
    for (long position = 10; position < 13; position++) {
      Submission.Call call = new Submission.Call("r" + position, CALL);
      input.addCall(
          call, RequestRules.replyOf(call, position == 11 ? first : SEVEN, batch, position), false);
    }
    input.addWrites(WRITES);
    BatchReport report = input.close(new BatchSources(10), 1);

    ReplayedOutcomes outcomes = new ReplayedOutcomes(0);
    List<byte[]> records = new ArrayList<>();
    for (BatchPart.LoggedCall call : BatchPart.decode(report.input()).calls()) {
      Outcome outcome = call.position() == 11 ? second : SEVEN;
      boolean isRun = call.imposedError() == null;
      records.add(
          outcomes.add(batch, call, isRun ? outcome : new Outcome.Aborted(call.imposedError())));
    }
    List<ReplayedCalls> replayed = outcomes.take();
    replayed.getFirst().comparison().addWrites(writes, false);
    DigestCheck check =
        new DigestCheck(
            new CutPoint(10, 0, 0, 0),
            List.of(new LoggedBatch(batch, 13, List.of(), report.digest(), 0)),
            new ReplayEnvironment("", List.of(), acceptedEnd),
            _ -> false,
            reports::add);
    assertThat(check.check(replayed, 13)).as("it goes on as logged").isEqualTo(report.digest());
    return new String(RequestRecord.decode(records.get(1)).reply().body(), UTF_8);
  }

  private static Outcome committed(String body) {
    return new Outcome.Committed(body.getBytes(UTF_8));
  }

  private static Outcome aborted(String type, String message) {
    return new Outcome.Aborted(Errors.json(type, message));
  }

  private static Outcome failedCast(String address) {
    return aborted("java.lang.ClassCastException", "of loader 'baton-program' @" + address);
  }
}
