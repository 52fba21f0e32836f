package baton.benchmarks.faults;

import static org.assertj.core.api.Assertions.assertThat;

import baton.benchmarks.PlainCluster;
import baton.benchmarks.drive.HttpEncoding;
import baton.workloads.WorkloadCall;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Each test spoils one detail of a sound history: two accounts of 100, a transfer of 30, a read.
 */
class CheckerTest {
  private static final WorkloadCall OPEN =
      WorkloadCall.of("open", "Bank", "open", "[\"a\", 0, 2, 100]");
  private static final WorkloadCall MOVE =
      WorkloadCall.of("move", "Bank", "transfer", "[\"a0\", \"a1\", 30]");
  private static final WorkloadCall READ =
      WorkloadCall.of("read", "Bank", "balances", "[[\"a0\", \"a1\"]]");
  private static final String DATED_AT_500 = "00000000-01f4-7000-8000-000000000000";

  private final List<Observation> history =
      new ArrayList<>(
          List.of(
              new Observation(OPEN, 0, 10, committed(OPEN, 1, null)),
              new Observation(MOVE, 20, 30, committed(MOVE, 2, null)),
              new Observation(READ, 40, 50, committed(READ, 5, List.of(70, 130))),
              new Observation(MOVE, 60, 70, committed(MOVE, 2, null))));
  private Duration repliesKept = Duration.ofMillis(1);

  @Test
  void acceptsTheSoundHistory() {
    assertThat(violations()).isEmpty();
  }

  @Test
  void acceptsEitherOrderOfRequestsThatOverlap() {
    history.set(2, new Observation(READ, 25, 50, committed(READ, 1, List.of(100, 100))));
    reply(0).put("position", 0);
    assertThat(violations()).isEmpty();
  }

  @Test
  void catchesALostEffect() {
    read(100, 100);
    assertBroken(Promise.DURABLE, "the plain classes give");
  }

  @Test
  void catchesARepeatedEffect() {
    read(40, 160);
    assertBroken(Promise.ONCE, "the plain classes give");
  }

  @Test
  void catchesAHalfAppliedEffect() {
    read(70, 100);
    assertBroken(Promise.WHOLE, "the plain classes give");
  }

  @Test
  void catchesAnAbortThatNoSerialRunGives() {
    abortTheRead("transfers.InsufficientFunds");
    assertBroken(Promise.SERIAL, "the plain classes give");
  }

  @Test
  void acceptsLimitsOnlyWhenToldTo() {
    abortTheRead("baton.LimitExceeded");
    assertBroken(Promise.SERIAL, "LimitExceeded");
    assertThat(new Checker(PlainCluster.emptyExample("transfers"), true).check(history)).isEmpty();
  }

  @Test
  void catchesARetryThatGetsAnotherReply() {
    reply(3).put("position", 6);
    assertBroken(Promise.ONCE, "and later");
  }

  @Test
  void catchesAStaleReadThatIsOtherwiseSerial() {
    reply(0).put("position", 0);
    read(100, 100);
    reply(2).put("position", 1);
    assertBroken(Promise.VISIBLE, "read was sent after move was answered");
  }

  @Test
  void anUnloggedReadMustBeFreshAndEqualTheRunThroughItsPosition() {
    reply(2).put("status", "read").put("asOf", 2).remove("position");
    assertThat(violations()).isEmpty();

    read(100, 100);
    assertBroken(Promise.SERIAL, "the plain classes give");
    reply(2).put("asOf", 1);
    assertBroken(Promise.VISIBLE, "read was sent after move was answered");
  }

  @Test
  void catchesASharedPosition() {
    reply(2).put("position", 2);
    assertBroken(Promise.SERIAL, "share position");
  }

  @Test
  void catchesTimeGoingBack() {
    reply(2).put("time", 999);
    assertBroken(Promise.SERIAL, "time went back");
  }

  @Test
  void catchesARequestThatIsNeverAnswered() {
    history.set(2, new Observation(READ, 40, 50, NullNode.getInstance()));
    assertBroken(Promise.WHOLE, "never answered");
  }

  @Test
  void catchesARetryThatIsRejected() {
    reply(3).put("status", "rejected");
    assertBroken(Promise.ONCE, "no place in the order");
  }

  @Test
  void acceptsAnExpiryOnlyOfAnIdThatIsDatedBeforeTheHorizon() {
    WorkloadCall dated =
        READ.withId("00000000-03e8-7000-8000-000000000000"); // Its date is 1,000 ms.
    ObjectNode expired = HttpEncoding.JSON.createObjectNode().put("status", "expired");
    history.add(new Observation(dated, 80, 90, expired.put("horizon", 1_001)));
    assertThat(violations()).isEmpty();

    expired.put("horizon", 1_000);
    assertBroken(Promise.WHOLE, "no place in the order");
    history.set(4, new Observation(READ, 80, 90, expired.put("horizon", 1_001)));
    assertBroken(Promise.ONCE, "no place in the order");
  }

  @Test
  void catchesARequestThatRunsAfterItHasExpired() {
    WorkloadCall dated = READ.withId(DATED_AT_500);
    history.add(new Observation(dated, 80, 90, expiredAt(600)));
    history.add(new Observation(dated, 85, 110, committed(dated, 6, List.of(70, 130))));
    assertThat(violations()).isEmpty();

    history.set(5, new Observation(dated, 100, 110, reply(5)));
    assertBroken(Promise.ONCE, "got no 410");
  }

  @Test
  void catchesAHorizonThatIsAheadOfTheClustersTime() {
    WorkloadCall dated = READ.withId(DATED_AT_500);
    history.add(new Observation(dated, 32, 35, expiredAt(1_000)));
    assertThat(violations()).isEmpty();

    reply(4).put("horizon", 1_001);
    assertBroken(Promise.ONCE, "ahead of the time");
  }

  @Test
  void catchesAnExpiryWhereRepliesAreKeptForEver() {
    history.add(new Observation(READ.withId(DATED_AT_500), 80, 90, expiredAt(600)));
    repliesKept = Duration.ZERO;
    assertBroken(Promise.ONCE, "kept for ever");
  }

  @Test
  void catchesAnEarlyExpiryThatNoLaterReplyRefutes() {
    WorkloadCall dated = READ.withId(DATED_AT_500);
    repliesKept = Duration.ofSeconds(60);
    long minute = repliesKept.toNanos();
    history.add(new Observation(dated, minute, minute, expiredAt(600)));
    assertThat(violations()).isEmpty();

    history.set(4, new Observation(dated, minute / 2, minute / 2, expiredAt(600)));
    assertBroken(Promise.ONCE, "under 60 s old");
    history.set(4, new Observation(dated, minute, minute, expiredAt(253_370_764_800_000L)));
    assertBroken(Promise.ONCE, "under 60 s old");
  }

  private static ObjectNode expiredAt(long horizon) {
    return HttpEncoding.JSON.createObjectNode().put("status", "expired").put("horizon", horizon);
  }

  private void assertBroken(Promise promise, String evidence) {
    assertThat(violations())
        .singleElement()
        .satisfies(
            found -> assertThat(found.promises()).contains(promise),
            found -> assertThat(found.evidence()).contains(evidence));
  }

  private List<Checker.Violation> violations() {
    return new Checker(PlainCluster.emptyExample("transfers"), false, repliesKept).check(history);
  }

  private void read(int first, int second) {
    reply(2).putArray("result").add(first).add(second);
  }

  private void abortTheRead(String type) {
    reply(2).put("status", "aborted").putObject("error").put("type", type).put("message", "a0");
  }

  private ObjectNode reply(int line) {
    return (ObjectNode) history.get(line).reply();
  }

  private static ObjectNode committed(WorkloadCall call, long position, Object result) {
    ObjectNode reply =
        HttpEncoding.JSON.createObjectNode().put("id", call.id()).put("status", "committed");
    return reply
        .put("position", position)
        .put("time", 1_000)
        .set("result", HttpEncoding.JSON.valueToTree(result));
  }
}
