package baton.engine.cluster.admission;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.ClientRequest;
import baton.engine.batch.RequestAnswer;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.port.Platform;
import baton.engine.cluster.settings.AdmissionSettings;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import java.lang.reflect.Proxy;
import java.util.Collections;
import java.util.List;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whom a worker refuses, in front of an engine that answers a set number in each millisecond. */
class OverloadTest {
  private static final SubmissionReply REPLY =
      new SubmissionReply(SubmissionReply.Status.UNKNOWN, 0, 0, new byte[0]);

  private long millis;
  private final Platform clock =
      (Platform)
          Proxy.newProxyInstance(
              Platform.class.getClassLoader(),
              new Class<?>[] {Platform.class},
              (_, _, _) -> millis * 1_000_000);
  private final AdmissionQueue admission =
      new AdmissionQueue(
          new WorkerClock(clock), new Telemetry(clock, Long.MAX_VALUE), AdmissionSettings.DEFAULT);

  private double capacityPerMilli = 30;
  private double unusedCapacity;
  private double unsentCalls;
  private long nextClient;
  private long refusedCount;
  private long answeredCount;
  private long longestWaitMillis;

  @BeforeEach
  void joinTenWorkers() {
    admission.generationBegan(AdmissionSettings.DEFAULT, 10);
  }

  @Test
  void aWorkerThatIsALittleTooSlowSendsItsClientsToTheOthers() {
    offer(20_000, 1.1 * capacityPerMilli, 100);

    assertThat(longestWaitMillis).isLessThan(600);
  }

  @Test
  void whileItsQueueSinksMostOfTheUsualLoadGetsIn() {
    offer(1_000, 20, 100);
    while (refusedCount == 0) {
      offer(10, 150, 100);
    }
    refusedCount = 0;

    offer(3_000, 20, 100);

    assertThat(refusedCount).isLessThan(1_000);
  }

  @ParameterizedTest
  @CsvSource({"30, 100, 5", "30, 100, 2", "30, 1, 5", "3, 10, 5"})
  void aFloodIsRefusedAtOnceWithoutIdlingAndLeavesLittleBehind(
      double capacity, int postSize, int factor) {
    capacityPerMilli = capacity;
    offer(1_000, 0.6 * capacity, postSize);
    answeredCount = 0;

    offer(3_000, factor * capacity, postSize);
    assertThat(longestWaitMillis).isLessThan(capacity < 10 ? 1_500 : 600);
    longestWaitMillis = 0;
    offer(2_000, factor * capacity, postSize);

    assertThat(longestWaitMillis).isLessThan(capacity < 10 ? 1_100 : 150);
    assertThat((double) answeredCount).isGreaterThan(0.99 * 5_000 * capacity);
    offer(capacity < 10 ? 1_500 : 400, 0.6 * capacity, postSize);
    assertThat(admission.queuedCount()).isLessThanOrEqualTo(postSize);
  }

  @Test
  void clientsThatWereRefusedInAFloodAreQueuedAgainAfterIt() {
    offer(2_000, 150, 100);
    IntConsumer retriers =
        _ -> {
          for (int sent = 0; sent < 3 && admission.heldCount() < 12_000; sent++) {
            post(nextClient++, 100, 0);
          }
        };
    run(AdmissionSettings.DEFAULT.queueTimeoutMillis(), retriers);
    refusedCount = 0;

    run(10_000, retriers);

    assertThat(refusedCount).isZero();
  }

  @Test
  void aFloodOnOneConnectionIsRefusedTooButNobodyElse() {
    run(2_000, _ -> post(-1, 100, 0));

    assertThat(refusedCount).isPositive();
    assertThat(admission.shedsLoad(nextClient, 100, 0)).isFalse();
    assertThat(admission.shedsLoad(nextClient, 1, 0)).isFalse();
  }

  /** The flood takes each place as soon as it is free. */
  @ParameterizedTest
  @CsvSource({"10, 1", "40, 1", "50, 1", "250, 1", "1, 10", "1, 250"})
  void neitherPostsNorSingleCallsShutTheOthersOut(int floodSize, int otherSize) {
    offer(2_000, 5 * capacityPerMilli, floodSize);

    run(
        2_000,
        _ -> {
          for (int tries = 0; tries < 100; tries++) {
            post(nextClient++, floodSize, 0);
          }
          assertThat(admission.shedsLoad(nextClient, otherSize, 0)).isFalse();
        });
  }

  @Test
  void inAFloodWhoeverHasWaitedLongerGetsInFirst() {
    offer(2_000, 150, 100);

    run(
        1_000,
        now -> {
          if (now % 5 == 0) {
            assertThat(post(nextClient++, 100, 25)).as("a first retry").isTrue();
          }
          post(nextClient++, 100, 0);
        });
  }

  @Test
  void noClaimOfWaitingMakesTheQueueEndless() {
    run(7_000, _ -> post(nextClient++, 100, Integer.MAX_VALUE));

    assertThat(longestWaitMillis).isLessThan(3_000);
  }

  @Test
  void aBurstOnAnIdleWorkerIsNotRefused() {
    offer(9, 1_000, 100);
    offer(10_000, 18, 100);

    assertThat(refusedCount).isZero();
  }

  /** While a worker is frozen, the others still answer the few calls that do not need it. */
  @ParameterizedTest
  @CsvSource({"0, 4000", "0.05, 2000"})
  void aStallIsOnlyADelay(double capacityMeanwhile, int stallMillis) {
    offer(1_000, 20, 100);
    capacityPerMilli = capacityMeanwhile;
    offer(stallMillis, 20, 100);
    capacityPerMilli = 30;
    offer(10_000, 20, 100);

    assertThat(refusedCount).isZero();
    assertThat(admission.queuedCount()).isLessThanOrEqualTo(100);
  }

  /** The capacities are those of one worker in ten, for each 100 ms after a real failover. */
  @Test
  void soIsTheSlowStartThatFollowsIt() {
    offer(1_000, 21, 100);
    for (double capacity : new double[] {0, 0, 0, 0, 0, 7, 12, 22, 21, 23, 22, 21, 29}) {
      capacityPerMilli = capacity;
      offer(100, 24, 100);
    }
    offer(5_000, 24, 100);

    assertThat(refusedCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 100, 1_000})
  void clientsThatWaitForTheirRepliesAreNotRefused(int postSize) {
    admission.generationBegan(AdmissionSettings.DEFAULT, 3);
    capacityPerMilli = 10;
    int window = 30_000;
    run(
        20_000,
        _ -> {
          for (int sent = 0;
              sent < 1_000 && admission.heldCount() + postSize <= window;
              sent += postSize) {
            post(nextClient++, postSize, 0);
          }
        });

    assertThat(refusedCount).isZero();
  }

  @Test
  void anOpeningThatIsSlowAtFirstIsNotRefused() {
    for (double capacity : new double[] {2, 8, 14, 18, 22, 26, 30}) {
      capacityPerMilli = capacity;
      offer(100, 21, 100);
    }
    offer(3_000, 21, 100);

    assertThat(refusedCount).isZero();
  }

  /** A worker whose window is full still admits a few calls now and then. */
  @Test
  void aPostThatWasCutInTwoDoesNotWaitBehindTheWholeBacklogAgain() {
    for (int client = 0; client < 10; client++) {
      admission.admit(
          client, Collections.nCopies(100, new Submission.Lookup("of" + client)), _ -> {});
    }

    assertThat(namesOf(admission.take(4))).containsOnly("of0");
    assertThat(namesOf(admission.take(4))).containsOnly("of1");

    assertThat(namesOf(admission.take(32, 1_000))).hasSize(96).containsOnly("of0");
    assertThat(namesOf(admission.take(32, 1_000))).hasSize(96).containsOnly("of1");
    assertThat(namesOf(admission.take(32, 1_000))).hasSize(100).containsOnly("of2");
  }

  private static List<String> namesOf(List<ClientRequest> requests) {
    return requests.stream()
        .map(each -> ((Submission.Lookup) each.submission()).requestId())
        .toList();
  }

  private void offer(int forMillis, double perMilli, int postSize) {
    run(
        forMillis,
        _ -> {
          for (unsentCalls += perMilli; unsentCalls >= postSize; unsentCalls -= postSize) {
            post(nextClient++, postSize, 0);
          }
        });
  }

  private boolean post(long client, int count, long waitedMillis) {
    if (admission.room() == 0 || admission.shedsLoad(client, count, waitedMillis)) {
      refusedCount += count;
      return false;
    }
    long sentMillis = millis;
    admission.admit(
        client,
        Collections.nCopies(count, new Submission.Lookup("id")),
        replies -> {
          assertThat(replies).doesNotContainNull();
          longestWaitMillis = Math.max(longestWaitMillis, millis - sentMillis);
        });
    return true;
  }

  private void run(int forMillis, IntConsumer clients) {
    for (int i = 0; i < forMillis; i++) {
      clients.accept(i);
      unusedCapacity = Math.min(unusedCapacity, 1) + capacityPerMilli;
      while (unusedCapacity >= 1 && admission.queuedCount() > 0) {
        var taken = admission.take((int) unusedCapacity, 1_000);
        admission.answer(taken.stream().map(each -> new RequestAnswer(each, REPLY)).toList());
        unusedCapacity -= taken.size();
        answeredCount += taken.size();
      }
      if (++millis % Settings.TICK_MILLIS == 0) {
        admission.tick();
      }
    }
  }
}
