package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.LimitExceeded;
import baton.engine.cluster.code.DeployRequest;
import baton.engine.cluster.control.ControlRecord;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.Streams;
import baton.review.upgrade.CodeGraph;
import baton.review.upgrade.LargeInitialValues;
import baton.review.upgrade.SearchPlan;
import baton.steps.program.Program;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A deploy that removes the class of a dropped field searches the state for it. */
class StateSearchTest extends ClusterFixture {
  private final List<Optional<String>> verdicts = new ArrayList<>();

  @Test
  void aDeployIsRefusedForWhatTheStateHolds() {
    findTheKindInEveryEntity();
    form(3);
    serveFor(5 * SECOND);
    eventLoop.runFor(5 * SECOND);

    deployAndWait();

    assertRefused();
    assertThat(notices).doesNotContain(LifecycleEvent.PLANNED_CHANGE);
  }

  /** The review sees an empty state, and only the switch's snapshot has the entities. */
  @Test
  void aDeployIsRefusedForWhatWasWrittenAfterItsReview() {
    cluster.settings = cluster.settings.with("snapshotMillis", Integer.MAX_VALUE);
    findTheKindInEveryEntity();
    form(3);
    serveFor(5 * SECOND);

    deployAndWait();

    assertRefused();
    assertThat(notices).contains(LifecycleEvent.PLANNED_CHANGE);
  }

  @Test
  void anEntityThatANewFieldMakesTooLargeIsNotDecodedByTheNewCode() {
    SearchPlan plan =
        new SearchPlan(
            new TreeMap<>(Map.of(0, "Note")),
            List.of(new CodeGraph.Ref(CodeGraph.Kind.CODE, "Product")),
            Set.of());
    Map<String, byte[]> resources =
        Map.of(
            SearchPlan.RESOURCE,
            plan.toBytes(),
            LargeInitialValues.RESOURCE,
            new LargeInitialValues(List.of(new LargeInitialValues.Added("sold", "Product", 3_000)))
                .toBytes());
    List<String> decoded = new ArrayList<>();
    readKindsBy(
        (_, key, _) -> {
          decoded.add(key);
          return new BitSet();
        });
    answerInTheNewCode("resource", arguments -> resources.get((String) arguments[0]));
    form(3);
    serveFor(5 * SECOND);
    eventLoop.runFor(5 * SECOND);

    deployAndWait();

    assertThat(verdicts).singleElement().asString().contains("Too large.");
    assertThat(decoded).isEmpty();
  }

  @Test
  void aDeployThatFindsNothingTakesEffectUnderLoad() {
    form(3);
    clients.sendOver(4 * SECOND);
    eventLoop.runFor(2 * SECOND);

    deployAndWait();

    assertThat(verdicts).containsExactly(Optional.empty());
    assertThat(oracle.hasRun(1)).isTrue();
    assertThat(clients.openCount()).isZero();
  }

  /** The review cannot write its code until the clients have finished. */
  @Test
  void whatIsWrittenDuringALongReviewIsSearchedWhileTheClusterServes() {
    int[] searchedAtSwitch = {0};
    readKindsBy(
        (_, _, _) -> {
          searchedAtSwitch[0] += notices.contains(LifecycleEvent.CLAIM_WON) ? 1 : 0;
          return new BitSet();
        });
    form(3);
    cluster.log.takeDown(Streams.CODE, 7 * SECOND);
    clients.sendOver(SECOND);

    deployAndWait();

    assertThat(verdicts).containsExactly(Optional.empty());
    assertThat(searchedAtSwitch[0]).isZero();
  }

  @Test
  void aDeployIsRefusedForWhatIsWrittenDuringALongReview() {
    findTheKindInEveryEntity();
    form(3);
    cluster.log.takeDown(Streams.CODE, 5 * SECOND);
    clients.sendOver(SECOND);

    deployAndWait();

    assertRefused();
    assertThat(notices).contains(LifecycleEvent.PLANNED_CHANGE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void whatTheSwitchReadsIsComparedWithWhatTheReviewSaw(int member) {
    findAClashWithWhatWasMetBefore(() -> notices.contains(LifecycleEvent.CLAIM_WON));
    cluster.settings = cluster.settings.with("snapshotMillis", 3_000);
    form(3);
    clients.sendEvenlyOver(5 * SECOND);
    eventLoop.runFor(5 * SECOND);

    deploy(member, SimulatedReleases.droppingAKind(1));
    eventLoop.runFor(10 * SECOND);

    assertRefused();
  }

  /** After the shorter review the warm-up reads the rest. The longer one is repeated. */
  @ParameterizedTest
  @ValueSource(ints = {7, 12})
  void soIsWhatIsWrittenDuringALongReview(int seconds) {
    boolean[] isLater = {false};
    findAClashWithWhatWasMetBefore(() -> isLater[0]);
    form(3);
    clients.sendEvenlyOver(4 * SECOND);
    eventLoop.runFor(2 * SECOND);
    cluster.log.takeDown(Streams.CODE, seconds * SECOND);

    deploy(1, SimulatedReleases.droppingAKind(1));
    eventLoop.after(SECOND, () -> isLater[0] = true);
    eventLoop.runFor(20 * SECOND);

    assertRefused();
  }

  @Test
  void theOldCodeStaysIfTheReviewerDiesAtTheSwitch() {
    form(3);
    clients.sendOver(4 * SECOND);
    eventLoop.runFor(SECOND);
    SimulatedMachine reviewer = machineOf(1);
    cluster.noticeObserver =
        notice -> {
          if (notice == LifecycleEvent.CLAIM_WON && reviewer.process().isPresent()) {
            reviewer.stop();
          }
        };

    deployAndWait();
    eventLoop.runFor(20 * SECOND);

    assertThat(reviewer.process()).isEmpty();
    assertThat(oracle.hasRun(1)).isFalse();
    assertThat(clients.openCount()).isZero();
  }

  @Test
  void anEntityWhoseHashCodesExceedTheLimitsStopsNoWorker() {
    readKindsBy(
        (_, _, _) -> {
          throw new LimitExceeded("too many turns");
        });
    form(3);
    serveFor(5 * SECOND);

    deployAndWait();

    assertThat(verdicts).singleElement().asString().contains("cannot read");
    assertThat(cluster.isWhole()).isTrue();
  }

  @Test
  void aDeployOutlivesALeaderThatDiesAsItSearches() {
    form(3);
    clients.sendOver(4 * SECOND);
    eventLoop.runFor(SECOND);
    SimulatedMachine leader = machineOf(0);
    cluster.noticeObserver =
        notice -> {
          notices.add(notice);
          if (notice == LifecycleEvent.CLAIM_WON && count(notice) == 1) {
            eventLoop.after(0, leader::stop);
          }
        };

    deployAndWait();
    eventLoop.runFor(20 * SECOND);

    assertThat(leader.process()).isEmpty();
    assertThat(verdicts).containsExactly(Optional.empty());
    assertThat(clients.openCount()).isZero();
  }

  @Test
  void aSearchMayTakeOverAMinute() {
    long[] leftMicros = {65 * SECOND};
    readKindsBy(
        (_, _, _) -> {
          cluster.spentMicros += leftMicros[0];
          leftMicros[0] = 0;
          return new BitSet();
        });
    form(3);
    serveFor(5 * SECOND);

    deployAndWait();

    assertThatEveryDeployIsAccepted(1);
  }

  @Test
  void aReviewLoadsNoEarlierVersionThatItsSchemaCovers() {
    comparisonMicros = SECOND;
    form(1);
    for (int count = 1; count <= 8; count++) {
      deploy(0, SimulatedReleases.codeOf(count % 2));
      assertThatEveryDeployIsAccepted(count);
    }

    deploy(0, SimulatedReleases.withASchema(0));
    eventLoop.runFor(5 * comparisonMicros);

    assertThat(verdicts).hasSize(9);
    assertThatEveryDeployIsAccepted(9);
  }

  /** Code without a schema stands for that of 0.3.1, and for whatever replaces it. */
  @Test
  void knownIssueAReviewLoadsEveryVersionThatHandedOnNoSchema() {
    comparisonMicros = SECOND;
    form(1);
    for (int count = 1; count <= 8; count++) {
      deploy(0, SimulatedReleases.codeOf(count % 2));
      assertThatEveryDeployIsAccepted(count);
    }

    deploy(0, SimulatedReleases.codeOf(1));
    eventLoop.runFor(5 * comparisonMicros);

    assertThatThrownBy(() -> assertThat(verdicts).hasSize(9)).isInstanceOf(AssertionError.class);
    assertThatEveryDeployIsAccepted(9);
  }

  /** A real comparison is much quicker, so it takes thousands of versions. */
  @Test
  void theComparisonsWithEarlierVersionsMayTakeOverAMinute() {
    comparisonMicros = 25 * SECOND;
    form(1);
    for (int count = 1; count <= 3; count++) {
      deploy(0, SimulatedReleases.codeOf(count % 2));
      assertThatEveryDeployIsAccepted(count);
    }
  }

  /** On a busy cluster, that is more than the leader could search as it warms up. */
  @Test
  void aLongReviewCatchesUpWithWhatWasWrittenMeanwhile() {
    int[] searchedAfterReview = {0};
    readKindsBy(
        (_, _, _) -> {
          searchedAfterReview[0] += notices.contains(LifecycleEvent.PLANNED_CHANGE) ? 1 : 0;
          return new BitSet();
        });
    form(3);
    cluster.log.takeDown(Streams.CODE, 12 * SECOND);
    clients.sendOver(SECOND);

    deployAndWait();

    assertThatEveryDeployIsAccepted(1);
    assertThat(searchedAfterReview[0]).isZero();
  }

  /** An earlier version holds the review up before its search. Otherwise that happens after it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSearchBeginsAgainIfTheLogIsTrimmedPastIt(boolean hasEarlierVersion) {
    cluster.settings = cluster.settings.with("trimMillis", 100);
    form(1);
    if (hasEarlierVersion) {
      deploy(0, SimulatedReleases.codeOf(1));
      assertThatEveryDeployIsAccepted(1);
      verdicts.clear();
    }
    serveFor(2 * SECOND);
    cluster.log.takeDown(Streams.CODE, 12 * SECOND);
    deploy(0, SimulatedReleases.droppingAKind(1));

    for (int count = 0; count < 4; count++) {
      eventLoop.runFor(2 * SECOND);
      writeNewBase();
    }

    assertThatEveryDeployIsAccepted(1);
  }

  /** A long review is repeated, and that search begins where the first one ended. */
  @Test
  void soDoesOneThatWentOnFromBeforeTheBaseOfItsSnapshot() {
    cluster.settings = cluster.settings.with("trimMillis", 100);
    form(1);
    cluster.log.takeDown(Streams.CODE, 11 * SECOND);
    deploy(0, SimulatedReleases.droppingAKind(1));
    serveFor(2 * SECOND);
    cluster.log.holdsUpReads = true;
    writeNewBase();
    eventLoop.runFor(14 * SECOND);
    writeNewBase();
    eventLoop.runFor(4 * SECOND);

    cluster.log.holdsUpReads = false;

    assertThatEveryDeployIsAccepted(1);
  }

  /** As a purge does. */
  private void writeNewBase() {
    Log log = cluster.log.connect(() -> false, () -> {});
    long[] ends = new long[Streams.COUNT];
    for (int stream = 0; stream < Streams.COUNT; stream++) {
      if (stream != Streams.CODE) {
        ends[stream] = log.append(stream, List.of(new ControlRecord.LeaderProbe().toBytes()))[0];
      }
    }
    machineOf(0).process().orElseThrow().post(worker -> worker.renewLog(ends, true));
  }

  @Test
  void aDeployThatGetsNoFurtherEndsAfterAMinute() {
    form(1);
    cluster.log.takeDown(Streams.CODE, 200 * SECOND);

    deploy(0, SimulatedReleases.codeOf(1));

    assertThat(eventLoop.runUntil(() -> !verdicts.isEmpty(), 70 * SECOND)).isTrue();
    assertThat(verdicts).singleElement().asString().contains("within a minute");
  }

  @Test
  void theSameDeployAgainGetsTheResultOfTheOneUnderWay() {
    comparisonMicros = SECOND;
    form(1);

    deploy(0, SimulatedReleases.codeOf(1));
    deploy(0, SimulatedReleases.codeOf(1));

    assertThatEveryDeployIsAccepted(2);
  }

  private void assertThatEveryDeployIsAccepted(int deployCount) {
    assertThat(eventLoop.runUntil(() -> verdicts.size() == deployCount, 120 * SECOND)).isTrue();
    assertThat(verdicts).containsOnly(Optional.empty());
  }

  private void deployAndWait() {
    deploy(1, SimulatedReleases.droppingAKind(1));
    eventLoop.runFor(10 * SECOND);
  }

  private void deploy(int member, byte[] code) {
    DeployRequest request = new DeployRequest(code);
    machineOf(member)
        .process()
        .orElseThrow()
        .post(worker -> worker.deploy(request, result -> verdicts.add(result.refusal())));
  }

  private void assertRefused() {
    assertThat(verdicts).hasSize(1);
    assertThat(verdicts.getFirst().orElse("")).contains("Note is gone");
    assertThat(oracle.hasRun(1)).isFalse();
    assertThat(cluster.isWhole()).isTrue();
  }

  private void findTheKindInEveryEntity() {
    readKindsBy((_, _, _) -> BitSet.valueOf(new long[] {1}));
  }

  /** Like the check of an order, it objects only to a pair of values that one check has met. */
  private void findAClashWithWhatWasMetBefore(BooleanSupplier isLater) {
    readKindsByEachOf(
        () -> {
          BitSet met = new BitSet();
          return (_, _, _) -> {
            if (isLater.getAsBoolean()) {
              return met;
            }
            met.set(0);
            return new BitSet();
          };
        });
  }

  private void readKindsBy(Program.KindReader reader) {
    readKindsByEachOf(() -> reader);
  }

  private void readKindsByEachOf(Supplier<Program.KindReader> newReader) {
    answerInTheNewCode("newLiveKindReader", _ -> newReader.get());
  }

  private void answerInTheNewCode(String methodName, Function<Object[], Object> answer) {
    Program program = programs.get(1);
    InvocationHandler handler =
        (_, method, arguments) ->
            method.getName().equals(methodName)
                ? answer.apply(arguments)
                : method.invoke(program, arguments);
    programs.set(
        1,
        (Program)
            Proxy.newProxyInstance(
                Program.class.getClassLoader(), new Class<?>[] {Program.class}, handler));
  }
}
