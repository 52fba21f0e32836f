package baton.engine.cluster.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.Workflow;
import baton.engine.batch.ClientRequest;
import baton.engine.batch.RequestAnswer;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.port.Platform;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import baton.steps.calls.Catalogue;
import baton.steps.calls.InternalCall;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AdmissionQueueTest {
  private static final int WORKERS = 128;
  private static final int SHARE = 2_560;

  private Settings settings = Settings.DEFAULT;
  private long nanos;
  private long nextClient;
  private AdmissionQueue admission;

  @BeforeEach
  void joinAFleet() {
    Platform clock =
        (Platform)
            Proxy.newProxyInstance(
                Platform.class.getClassLoader(),
                new Class<?>[] {Platform.class},
                (_, _, _) -> nanos);
    admission =
        new AdmissionQueue(
            new WorkerClock(clock), new Telemetry(clock, Long.MAX_VALUE), settings.admission());
    admission.generationBegan(settings.admission(), WORKERS);
  }

  @Test
  void theLastTurnIsFinishedAsFarAsThereIsRoom() {
    admit(100);
    admit(100);
    admit(100);

    assertThat(admission.take(32, 1_000)).hasSize(100);
    assertThat(admission.take(128, 150)).hasSize(150);
  }

  @Test
  void aChangeOfGenerationKeepsCallsThatHaveRunLongButNotThoseThatHaveWaitedLong() {
    long timeoutNanos = 1_000_000L * settings.admission().queueTimeoutMillis();
    admit(3);
    assertThat(admission.take(3)).hasSize(3);
    admit(5);
    nanos += timeoutNanos + 1_000_000;

    admission.generationEnded();
    admission.tick();
    assertThat(admission.queuedCount()).isEqualTo(3);

    nanos += timeoutNanos + 1_000_000;
    admission.generationEnded();
    admission.tick();
    assertThat(admission.queuedCount()).isZero();
  }

  interface Before {
    record Order(long sum) {}

    interface Shop {
      @Workflow
      static void pay(String from, String to) {}

      @Workflow
      static void place(List<Order> orders) {}

      @Workflow
      static void close() {}

      @Workflow
      static void greet(String name) {}
    }
  }

  interface After {
    record Order(long amount) {}

    interface Shop {
      @Workflow
      static void pay(String to, String from) {}

      @Workflow
      static void place(List<Order> orders) {}

      @Workflow
      static void greet(String name) {}
    }
  }

  @Test
  void aDeployHandsBackOnlyTheCallsThatItWouldReadOtherwise() {
    Catalogue before = Catalogue.of(List.of(Before.Shop.class, Before.Order.class), List.of());
    Catalogue after = Catalogue.of(List.of(After.Shop.class, After.Order.class), List.of());
    List<String> handedBack = new ArrayList<>();
    BiConsumer<String, String> send =
        (method, json) ->
            admission.admit(
                1,
                List.of(new Submission.Call(method, before.encode("Shop", null, method, json))),
                before,
                replies -> handedBack.add(method + " " + replies[0]));
    admission.codeChanged(before);
    send.accept("pay", "[\"ann\", \"bob\"]");
    send.accept("greet", "[\"ann\"]");
    assertThat(admission.take(2)).hasSize(2);
    send.accept("place", "[[{\"sum\": 5}]]");

    admission.generationEnded();
    admission.codeChanged(after);
    send.accept("close", "[]");

    assertThat(handedBack).containsExactly("pay null", "place null", "close null");
    assertThat(admission.take(4)).map(each -> each.submission().name()).containsExactly("greet");
    assertThat(admission.heldCount()).isEqualTo(1);
  }

  @Test
  void aDeployHandsBackTheAnswersThatTheOldCodeRead() {
    Catalogue before = Catalogue.of(List.of(), List.of());
    List<InternalCall> handedBack = new ArrayList<>();
    InternalCall answer = new InternalCall.Answer("Order", "o", "Charge", "e", "{}");
    admission.codeChanged(before);
    for (InternalCall call : List.of(answer, new InternalCall.Wake("Order", "sleeper"))) {
      admission.admit(
          1,
          List.of(new Submission.Call(call.key(), call.toBytes())),
          before,
          _ -> handedBack.add(call));
    }

    admission.codeChanged(Catalogue.of(List.of(), List.of()));

    assertThat(handedBack).containsExactly(answer);
    assertThat(admission.take(2)).map(each -> each.submission().name()).containsExactly("sleeper");
  }

  @Test
  void outdatedCodeGetsLookUpsButNoCalls() {
    List<String> handedBack = new ArrayList<>();
    for (Submission each :
        List.of(new Submission.Call("call", new byte[1]), new Submission.Lookup("lookup"))) {
      admission.admit(1, List.of(each), replies -> handedBack.add(each.name() + " " + replies[0]));
    }
    admission.takeCalls(false);

    assertThat(admission.take(2))
        .map(each -> each.submission().name())
        .containsExactly("a look-up of lookup");
    assertThat(handedBack).containsExactly("call null");
  }

  @Test
  void answersThatComeTogetherAreOnePartWhateverElseIsUnanswered() {
    List<int[]> parts = new ArrayList<>();
    List<Submission> post = Collections.nCopies(4, new Submission.Lookup("id"));
    admission.admit(0, post, null, (indexes, _) -> parts.add(indexes), () -> true);
    List<RequestAnswer> answers =
        admission.take(4).stream().map(each -> new RequestAnswer(each, null)).toList();

    admission.answer(List.of(answers.get(3), answers.get(1)));
    admission.generationEnded();
    admission.handBackAll();

    assertThat(parts).containsExactly(new int[] {3, 1}, new int[] {0, 2});
  }

  @Test
  void oneLargeCallIsSpreadOverBatches() {
    admit(3 * SHARE);
    assertThat(admission.take(admission.maxSubBatchSize())).hasSize(2 * SHARE);
    assertThat(admission.take(admission.maxSubBatchSize())).hasSize(SHARE);
  }

  @Test
  void callsThatNobodyWaitsForAreDroppedUnlessTheyHaveBegun() {
    List<Submission> calls = Collections.nCopies(100, new Submission.Lookup("gone"));
    admission.admit(nextClient++, calls, null, (_, _) -> {}, () -> false);
    admit(7);
    admission.take(10);
    admission.tick();
    assertThat(admission.queuedCount()).isEqualTo(97);

    nanos += settings.admission().maxQueueMillis() * 1_000_000L;
    admission.tick();
    assertThat(admission.queuedCount()).isEqualTo(7);
    assertThat(admission.heldCount()).isEqualTo(17);
  }

  @Test
  void lookUpsThatWantNoBodiesAreAllAnsweredHoweverLongTheReplies() {
    List<SubmissionReply> replies = new ArrayList<>();
    List<Submission> lookups = Collections.nCopies(100, new Submission.Lookup("id", false));
    admission.admit(0, lookups, null, (_, part) -> Collections.addAll(replies, part), () -> true);
    var reply = new SubmissionReply(SubmissionReply.Status.COMMITTED, 1, 1, new byte[3 << 20]);

    admission.answer(
        admission.take(100).stream().map(each -> new RequestAnswer(each, reply)).toList());

    assertThat(replies).hasSize(100).doesNotContainNull();
  }

  @Test
  void aSingleCallDoesNotWaitForTheTurnsOfAllPosts() {
    for (int client = 0; client < 10; client++) {
      admit(600);
    }
    Submission single = new Submission.Lookup("single");
    admission.admit(nextClient++, List.of(single), _ -> {});

    assertThat(admission.take(50)).map(ClientRequest::submission).contains(single);
  }

  @Test
  void singleCallsGoAheadForAQuarterOfABatchAtMost() {
    Submission posted = new Submission.Lookup("posted");
    admission.admit(nextClient++, Collections.nCopies(600, posted), _ -> {});
    for (int client = 0; client < 100; client++) {
      admit(1);
    }

    assertThat(admission.take(40))
        .map(ClientRequest::submission)
        .filteredOn(posted::equals)
        .hasSize(30);
  }

  @Test
  void aPostKeepsItsPlaceWhileItGetsItsTurns() {
    admit(5_000);
    drainSlowly(90);
    assertThat(admission.queuedCount()).isEqualTo(500);

    nanos += settings.admission().queueTimeoutMillis() * 1_000_000L;
    admission.tick();
    assertThat(admission.queuedCount()).isZero();
  }

  @Test
  void whatTheRateWillNotReachInTimeIsHandedBackEarly() {
    List<Long> answeredNanos = new ArrayList<>();
    List<Long> refusedNanos = new ArrayList<>();
    for (int client = 0; client < 3; client++) {
      admission.admit(
          nextClient++,
          Collections.nCopies(7_000, new Submission.Lookup("id")),
          null,
          (_, part) ->
              Arrays.stream(part)
                  .forEach(reply -> (reply == null ? refusedNanos : answeredNanos).add(nanos)),
          () -> true);
    }

    while (admission.queuedCount() > 0) {
      answerOneSlowBatch();
    }

    assertThat(answeredNanos).hasSizeGreaterThan(4_500).allMatch(at -> at <= 20_200_000_000L);
    assertThat(refusedNanos.stream().filter(at -> at < 9_000_000_000L).count())
        .isGreaterThan(10_000);
    assertThat(answeredNanos.size() + refusedNanos.size()).isEqualTo(21_000);
  }

  @Test
  void noCallStaysQueuedForOverTwentySecondsEvenIfItsPostGetsTurns() {
    admit(7_000);

    drainSlowly(101);

    assertThat(admission.queuedCount()).isZero();
  }

  /** It has sixteen seconds' worth, which it could not refuse, since it did not know its rate. */
  @Test
  void aWorkerThatIsFarBehindFinishesOnePostAfterAnother() {
    List<Long> answeredNanos = new ArrayList<>(List.of(nanos));
    for (int client = 0; client < 16; client++) {
      admission.admit(
          nextClient++,
          Collections.nCopies(250, new Submission.Lookup("id")),
          replies -> {
            assertThat(replies).doesNotContainNull();
            answeredNanos.add(nanos);
          });
    }

    long silenceNanos = 0;
    while (admission.queuedCount() > 0) {
      answerOneSlowBatch();
      silenceNanos = Math.max(silenceNanos, nanos - answeredNanos.getLast());
    }

    assertThat(answeredNanos).hasSize(17);
    assertThat(silenceNanos).isLessThan(5_000_000_000L);
  }

  /** Each of the short posts has enough bytes to fill a batch. */
  @Test
  void aStreamOfShortPostsDoesNotStarveALongOne() {
    settings = settings.with("maxHeldBytes", 8 << 20);
    admission.generationBegan(settings.admission(), 1);
    List<SubmissionReply> replies = new ArrayList<>();
    admission.admit(
        nextClient++,
        Collections.nCopies(2_000, new Submission.Lookup("id")),
        all -> replies.addAll(Arrays.asList(all)));
    List<Submission> shortPost =
        Collections.nCopies(2, new Submission.Call("upload", new byte[1_100_000]));

    AtomicBoolean isUploading = new AtomicBoolean();
    for (int batch = 0; batch < 200 && replies.isEmpty(); batch++) {
      if (!isUploading.getAndSet(true)) {
        admission.admit(nextClient++, shortPost, _ -> isUploading.set(false));
      }
      answerOneSlowBatch();
    }

    assertThat(replies).hasSize(2_000).doesNotContainNull();
  }

  private void answerOneSlowBatch() {
    SubmissionReply reply = new SubmissionReply(SubmissionReply.Status.UNKNOWN, 0, 0, new byte[0]);
    admission.answer(admission.take(50).stream().map(it -> new RequestAnswer(it, reply)).toList());
    nanos += 200_000_000;
    admission.tick();
  }

  /** At 250 a second. */
  private void drainSlowly(int batchCount) {
    for (int batch = 0; batch < batchCount; batch++) {
      admission.take(50);
      nanos += 200_000_000;
      admission.tick();
    }
  }

  @Test
  void batchesGrowWithTheClusterUnlessTheirSizeIsSet() {
    assertThat(Quotas.of(settings.admission(), 4).batchCount()).isEqualTo(32_768);
    assertThat(Quotas.of(settings.admission(), WORKERS).batchCount()).isEqualTo(WORKERS * SHARE);
    settings = settings.with("maxBatchSize", 10);
    assertThat(Quotas.of(settings.admission(), WORKERS).subBatchCount()).isEqualTo(10);
  }

  @Test
  void oneClientsThousandsOfCallsNeitherPrecedeNorShutOutTheOthers() {
    admit(10_000);
    assertThat(admission.room()).isPositive();
    Submission innocent = new Submission.Lookup("innocent");
    admission.admit(nextClient++, List.of(innocent), _ -> {});

    assertThat(admission.take(200).get(1).submission()).isEqualTo(innocent);
  }

  @Test
  void largeCallsGetIntoBatchesOneByOneWithTheirClientsInTurnAndSmallOnesPass() {
    settings = settings.with("maxHeldBytes", 1 << 30);
    admission.generationBegan(settings.admission(), 1);
    for (String client : List.of("a", "b")) {
      admission.admit(
          nextClient++,
          Collections.nCopies(2, new Submission.Call(client, new byte[600_000])),
          _ -> {});
    }
    admit(1);

    List<List<String>> subBatches = new ArrayList<>();
    while (admission.queuedCount() > 0) {
      subBatches.add(admission.take(100).stream().map(each -> each.submission().name()).toList());
    }

    assertThat(subBatches)
        .containsExactly(List.of("a", "a look-up of id"), List.of("b"), List.of("a"), List.of("b"));
  }

  @Test
  void aCallWhoseRepliesOutgrowMemoryIsToldToRetryTheRest() {
    settings = settings.with("maxHeldBytes", 4 << 20);
    admission.generationBegan(settings.admission(), WORKERS);
    List<SubmissionReply> received = new ArrayList<>();
    admission.admit(
        0,
        Collections.nCopies(1_000, new Submission.Lookup("id")),
        all -> received.addAll(Arrays.asList(all)));
    SubmissionReply large =
        new SubmissionReply(SubmissionReply.Status.COMMITTED, 0, 0, new byte[1 << 20]);
    int takenCount = 0;
    while (admission.queuedCount() > 0) {
      List<ClientRequest> taken = admission.take(10);
      takenCount += taken.size();
      admission.answer(taken.stream().map(request -> new RequestAnswer(request, large)).toList());
    }

    assertThat(takenCount).isEqualTo(10);
    assertThat(received).hasSize(1_000).filteredOn(Objects::nonNull).hasSize(5);
  }

  @Test
  void largeCallsGoOutOnlyWithinThisWorkersShareOfAHostsMemory() {
    Submission large = new Submission.Call("id", new byte[400_000]);
    for (int i = 0; i < 10; i++) {
      admission.admit(nextClient++, List.of(large), _ -> {});
    }
    List<ClientRequest> underWay = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      underWay.addAll(admission.take(32));
    }
    assertThat(underWay).hasSize(3);
    assertThat(admission.hasAnyToTake()).isFalse();

    admit(5);
    assertThat(admission.hasAnyToTake()).isTrue();
    assertThat(admission.take(32)).as("small ones pass").hasSize(5);

    admission.answer(List.of(new RequestAnswer(underWay.getFirst(), null)));
    assertThat(admission.take(32)).hasSize(1);
    assertThat(admission.take(32)).isEmpty();

    admission.generationEnded();
    assertThat(admission.hasAnyToTake()).isTrue();
    assertThat(admission.take(32)).isNotEmpty();
  }

  /** In docs/known-issues.md. Every worker does as this one, and all may send to one host. */
  @Test
  void knownIssueOneLargeCallFromEachOfManyWorkersExceedsAHostsShare() {
    int workerCount = 1_000;
    int callBytes = 1_000_000;
    admission.generationBegan(settings.admission(), workerCount);
    admission.admit(nextClient++, List.of(new Submission.Call("id", new byte[callBytes])), _ -> {});

    long sentBytes = (long) admission.take(32).size() * callBytes;

    long shareBytes = Quotas.of(settings.admission(), workerCount).underWayBytes();
    assertThatThrownBy(() -> assertThat(sentBytes).isLessThanOrEqualTo(shareBytes))
        .isInstanceOf(AssertionError.class);
  }

  private void admit(int count) {
    admission.admit(nextClient++, Collections.nCopies(count, new Submission.Lookup("id")), _ -> {});
  }

  @Test
  void wakesTakeHalfOfABatchWhileAClientWaitsAndAllOfItOtherwise() {
    Submission wake = new Submission.Lookup("wake");
    admission.admit(
        AdmissionQueue.internalClient("Job"), Collections.nCopies(1_000, wake), _ -> {});
    admit(200);

    assertThat(admission.take(300))
        .filteredOn(request -> request.submission().equals(wake))
        .hasSize(150);
    assertThat(admission.take(600))
        .filteredOn(request -> request.submission().equals(wake))
        .hasSize(550);
  }

  @Test
  void theWakesOfEachClassTakeTurnsWithinThatHalf() {
    Submission many = new Submission.Lookup("many");
    Submission few = new Submission.Lookup("few");
    admission.admit(
        AdmissionQueue.internalClient("Slow"), Collections.nCopies(1_000, many), _ -> {});
    admission.admit(AdmissionQueue.internalClient("Quick"), Collections.nCopies(10, few), _ -> {});
    admit(15);

    assertThat(admission.take(20))
        .map(ClientRequest::submission)
        .filteredOn(List.of(many, few)::contains)
        .hasSize(10)
        .filteredOn(few::equals)
        .hasSize(5);
    assertThat(admission.take(600)).hasSize(600).map(ClientRequest::submission).contains(few);
  }
}
