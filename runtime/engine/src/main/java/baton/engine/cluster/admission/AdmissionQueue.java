package baton.engine.cluster.admission;

import baton.engine.batch.ClientRequest;
import baton.engine.batch.LargeCalls;
import baton.engine.batch.RequestAnswer;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.settings.AdmissionSettings;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.waits.WaitStage;
import baton.steps.calls.Catalogue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Admission control: queues the submissions that this worker has accepted, until they are answered,
 * and says when it must refuse more. It outlives generations. Whatever was in a batch when one ends
 * is queued again, which request IDs make safe, so clients see a failover only as a delay.
 *
 * <p>Each client has a queue of its own, and they are served round-robin. So a client that sends
 * ten thousand expensive calls delays itself, and hardly the others.
 */
public final class AdmissionQueue {
  /** The counter of submissions that have a reply, even if the rest of their group has none yet. */
  public static final String ANSWERED = "submissions_answered";

  /**
   * How many submissions a client may add to a batch in one turn. An HTTP batch of the usual size
   * then goes in whole, and so does not wait behind the others twice.
   */
  private static final int TURN_COUNT = 128;

  /** A worker submits wakes and answers under the client numbers below this. */
  private static final long MIN_OUTSIDE_CLIENT = Long.MIN_VALUE + (1L << Integer.SIZE);

  /** One client's queue counts for no more than this towards refusing the others. */
  private static final int MAX_COUNTED_FOR_A_CLIENT = 1_024;

  /** The wait behind more clients than this is estimated from those whose turns are next. */
  private static final int SAMPLED_QUEUES = 64;

  /** A group may always hold this much in replies, however much the others hold. */
  private static final int ASSURED_REPLY_BYTES = 1 << 20;

  /** Refusals beyond this many are not put off. */
  private static final int MAX_LATE_REFUSALS = 1_024;

  /** So much of each call that is under way is bounded by their number. */
  private static final int UNCOUNTED_BYTES = 1 << 10;

  private record LateRefusal(long dueMillis, BooleanSupplier isAwaited, Runnable answer) {}

  private static final SubmissionReply QUARANTINED =
      new SubmissionReply(SubmissionReply.Status.QUARANTINED, 0, 0, new byte[0]);

  private final WorkerClock clock;
  private final Telemetry telemetry;
  private final Set<SubmissionGroup> groups = new LinkedHashSet<>();

  /** The client whose turn is next comes first. No queue is empty. */
  private final LinkedHashMap<Long, ArrayDeque<SubmissionGroup.QueuedSubmission>> queues =
      new LinkedHashMap<>();

  /** Those with answers that their listeners have not heard. It is empty between calls. */
  private final ArrayDeque<SubmissionGroup> untold = new ArrayDeque<>();

  private final ArrayDeque<LateRefusal> lateRefusals = new ArrayDeque<>();
  private final DrainRate drainRate = new DrainRate();
  private long overloadedUntilMillis = Long.MIN_VALUE;
  private int queuedCount;
  private int countedCount;
  private int heldCount;

  /** Of the groups that are held, those of one submission. */
  private int singleCount;

  private long heldBytes;
  private long replyBytes;

  /** Of the calls that have been taken and not answered. */
  private long underWayBytes;

  /** Whether every queue was last found to begin with a call that counts towards that. */
  private boolean areAllLarge;

  private AdmissionSettings settings;
  private Quotas quotas;
  private Catalogue running;
  private boolean takesCalls = true;
  private Predicate<Submission.Call> isQuarantined = _ -> false;

  public AdmissionQueue(WorkerClock clock, Telemetry telemetry, AdmissionSettings settings) {
    this.settings = settings;
    this.clock = clock;
    this.telemetry = telemetry;
    quotas = Quotas.of(settings, 1);
  }

  /** The wakes and answers of each class of entity take turns like a client's calls. */
  public static long internalClient(String typeName) {
    return Long.MIN_VALUE + Integer.toUnsignedLong(typeName.hashCode());
  }

  public void generationBegan(AdmissionSettings agreed, int workerCount) {
    settings = agreed;
    quotas = Quotas.of(settings, workerCount);
  }

  /** How many wakes may wait here at once, and still leave most of the room to clients. */
  public int maxInternalCount() {
    return Math.max(1, Math.min(settings.maxHeldSubmissions() / 4, quotas.queueCount() / 3));
  }

  /** From now on, exactly these calls get into no batch. */
  public void refuse(Predicate<Submission.Call> calls) {
    isQuarantined = calls;
  }

  /** While this is false, calls are handed back to be retried. Look-ups are still answered. */
  public void takeCalls(boolean takesCalls) {
    this.takesCalls = takesCalls;
  }

  /** The most submissions that this worker may put into one batch. */
  public int maxSubBatchSize() {
    return quotas.subBatchCount();
  }

  /**
   * How many more submissions it would take. A long wait is no reason to refuse what the next batch
   * has room for, since a batch that is short of work takes nearly as long as a full one.
   */
  public int room() {
    if (heldBytes >= settings.maxHeldBytes()) {
      return 0;
    }
    int maxQueued = isStale() ? quotas.shareCount() : quotas.queueCount();
    return Math.max(
        0, Math.min(maxQueued - countedCount, settings.maxHeldSubmissions() - heldCount));
  }

  /**
   * Whether that many submissions of one client must be refused, since they would wait too long for
   * those of the others. Or else all might be given up before any is answered. It holds from when a
   * wait has been too long until refusals have ceased for a while.
   */
  public boolean shedsLoad(int count) {
    boolean sheds =
        clock.realMillis() < overloadedUntilMillis
            && hasMoreAhead(count, drainRate.countWithin(settings.maxQueueMillis()));
    if (sheds) {
      noteOverload();
    }
    return sheds;
  }

  /**
   * Tells a client to retry what was shed. A long post hears so only after as long as it might have
   * queued. Or else a client that resends at once has it parsed again and again, by the processors
   * that should be working off the backlog.
   */
  public void shed(int count, ReplyListener listener, BooleanSupplier isAwaited) {
    Runnable answer = () -> listener.refuseAll(count);
    if (count > TURN_COUNT && lateRefusals.size() < MAX_LATE_REFUSALS) {
      lateRefusals.add(
          new LateRefusal(clock.realMillis() + settings.maxQueueMillis(), isAwaited, answer));
    } else {
      answer.run();
    }
  }

  /** {@code client} is any number that tells its connection from the others. */
  public void admit(
      long client, List<Submission> submissions, Consumer<SubmissionReply[]> callback) {
    admit(client, submissions, null, callback);
  }

  /** {@code readWith} made the calls from a client's JSON. It is null if they fit any code. */
  public void admit(
      long client,
      List<Submission> submissions,
      Catalogue readWith,
      Consumer<SubmissionReply[]> callback) {
    admit(
        client,
        submissions,
        readWith,
        ReplyListener.gathering(submissions.size(), callback),
        () -> true);
  }

  /**
   * Likewise, but answered in parts. What has not begun is dropped once {@code isAwaited} is false.
   */
  public void admit(
      long client,
      List<Submission> submissions,
      Catalogue readWith,
      ReplyListener listener,
      BooleanSupplier isAwaited) {
    SubmissionGroup group =
        new SubmissionGroup(
            client,
            submissions,
            readWith,
            listener,
            isAwaited,
            clock.realMillis(),
            isInternal(client) ? Long.MAX_VALUE : settings.maxQueueMillis());
    groups.add(group);
    singleCount += group.size() == 1 ? 1 : 0;
    heldCount += submissions.size();
    heldBytes += group.bytes();
    enqueue(group);
    if (countedCount >= quotas.queueCount()) {
      telemetry.count("queues_filled", 1);
    }
    if (group.mayBeOutdated(running)) {
      handBackOutdated();
    }
  }

  /**
   * Says whose workflows will run the next batch. A call that this code would read otherwise, or
   * reject, must never run, since its retry may be told that it never did.
   */
  public void codeChanged(Catalogue catalogue) {
    running = catalogue;
    handBackOutdated();
  }

  private void handBackOutdated() {
    List<SubmissionGroup.QueuedSubmission> outdated = new ArrayList<>();
    for (ArrayDeque<SubmissionGroup.QueuedSubmission> queue : queues.values()) {
      for (int left = queue.size(); left > 0; left--) {
        SubmissionGroup.QueuedSubmission queued = dequeue(queue);
        if (queued.group().isOutdated(queued, running)) {
          outdated.add(queued);
        } else {
          countIn(queue);
          queue.add(queued);
        }
      }
    }
    queues.values().removeIf(ArrayDeque::isEmpty);
    handBack(outdated);
  }

  /** Whether more is waiting than this worker's share of a full batch. */
  public boolean hasBacklog() {
    return queuedCount > quotas.shareCount();
  }

  public int queuedCount() {
    return queuedCount;
  }

  /** False if all that is queued must wait until a large call is answered. */
  public boolean hasAnyToTake() {
    return queuedCount > 0 && (!areAllLarge || hasRoomUnderWay());
  }

  private boolean hasRoomUnderWay() {
    return underWayBytes < quotas.underWayBytes();
  }

  private static int countedBytesOf(SubmissionGroup.QueuedSubmission queued) {
    return Math.max(0, SubmissionGroup.bytesOf(queued) - UNCOUNTED_BYTES);
  }

  public int heldCount() {
    return heldCount;
  }

  public void tick() {
    if (isStale()) {
      noteOverload();
    }
    handBackWhile(queue -> hasTimedOut(queue) || isAbandoned(queue));
    // With nothing queued, there is no backlog to spare the processors for.
    answerRefusalsDueBy(queues.isEmpty() ? Long.MAX_VALUE : clock.realMillis());
  }

  /** Queues again everything that is in a batch, or deferred. */
  public void generationEnded() {
    drainRate.interrupted();
    int wasQueued = queuedCount;
    queues.clear();
    queuedCount = 0;
    countedCount = 0;
    underWayBytes = 0;
    groups.forEach(this::enqueue);
    telemetry.count("submissions_requeued", queuedCount - wasQueued);
  }

  /** Tells every waiting client to try elsewhere. No batch may be holding any. */
  public void handBackAll() {
    handBackWhile(_ -> true);
    answerRefusalsDueBy(Long.MAX_VALUE);
  }

  /**
   * Takes up to that many for a batch, and puts them in an order that has one from each client in
   * turn.
   */
  public List<ClientRequest> take(int maxCount) {
    return take(maxCount, maxCount);
  }

  /**
   * Likewise, but it finishes the last client's turn as far as {@code maxCount} allows. A post that
   * was cut in two would wait behind all others a second time.
   */
  public List<ClientRequest> take(int wantedCount, int maxCount) {
    if (singleCount > 0
        && queues.values().stream().mapToLong(queue -> Math.min(queue.size(), TURN_COUNT)).sum()
            > wantedCount) {
      putSingleCallsFirst(wantedCount / 4);
    }
    long nowMillis = clock.realMillis();
    List<List<SubmissionGroup.QueuedSubmission>> turns = new ArrayList<>();
    int count = 0;
    int internalRoom = Math.ceilDiv(wantedCount, 2);
    int internalTurn = 0;
    LargeCalls largeCalls = new LargeCalls();
    Map<Long, ArrayDeque<SubmissionGroup.QueuedSubmission>> passedOver = new LinkedHashMap<>();
    for (long bytes = 0;
        !queues.isEmpty() && count < wantedCount && bytes <= quotas.subBatchBytes(); ) {
      Map.Entry<Long, ArrayDeque<SubmissionGroup.QueuedSubmission>> next = queues.pollFirstEntry();
      ArrayDeque<SubmissionGroup.QueuedSubmission> queue = next.getValue();
      // Wakes and answers get no more than half, unless no client is left waiting.
      boolean isRationed =
          isInternal(next.getKey())
              && !queues.keySet().stream().allMatch(AdmissionQueue::isInternal);
      if (isRationed && internalTurn == 0) {
        // Or the first class could take the whole ration in every batch.
        long others = queues.keySet().stream().filter(AdmissionQueue::isInternal).count();
        internalTurn = Math.min(TURN_COUNT, Math.ceilDiv(internalRoom, 1 + (int) others));
      }
      int turnCount = isRationed ? Math.min(internalTurn, internalRoom) : TURN_COUNT;
      List<SubmissionGroup.QueuedSubmission> turn =
          new ArrayList<>(Math.min(queue.size(), TURN_COUNT));
      boolean isPassedOver = false;
      while (!queue.isEmpty()
          && turn.size() < turnCount
          && count < maxCount
          && bytes <= quotas.subBatchBytes()) {
        if ((countedBytesOf(queue.getFirst()) > 0 && !hasRoomUnderWay())
            || !largeCalls.admit(SubmissionGroup.bytesOf(queue.getFirst()))) {
          isPassedOver = turn.isEmpty(); // One that had a turn goes behind those that had none.
          break;
        }
        SubmissionGroup.QueuedSubmission queued = dequeue(queue);
        if (queued.group().isFull()
            || (!takesCalls && queued.submission() instanceof Submission.Call)) {
          resolve(queued, null);
        } else if (queued.submission() instanceof Submission.Call call
            && isQuarantined.test(call)) {
          telemetry.count("quarantined_calls_refused", 1);
          resolve(queued, QUARANTINED);
        } else {
          turn.add(queued);
          queued.group().hadTurn(nowMillis);
          noteWait(WaitStage.QUEUE, queued.group(), nowMillis, 1);
          bytes += SubmissionGroup.bytesOf(queued);
          underWayBytes += countedBytesOf(queued);
          count++;
        }
      }
      if (!queue.isEmpty()) {
        (isPassedOver ? passedOver : queues).put(next.getKey(), queue);
      }
      internalRoom -= isRationed ? turn.size() : 0;
      turns.add(turn);
    }
    areAllLarge = queues.isEmpty();
    queues.putAll(passedOver);
    if (!queues.isEmpty()) {
      telemetry.count("sub_batches_capped", 1);
    }
    drainRate.took(count, wantedCount, !queues.isEmpty(), nowMillis);
    tellListeners();
    return interleave(turns, count);
  }

  /** Says that the scheduler has no room for what is queued, so that the time counts as backlog. */
  public void heldBack() {
    drainRate.heldBack(clock.realMillis());
  }

  /**
   * Hands back the groups that have had no turn for too long while others had theirs, which they
   * have had without a pause since that time. So overload is a quick refusal, and a failover is
   * still only a delay.
   */
  public void refuseLongWaits(long movingSinceMillis) {
    long latestMillis = clock.realMillis() - settings.maxQueueMillis() / 2;
    if (movingSinceMillis < latestMillis) {
      handBackWhile(
          queue -> {
            SubmissionGroup group = queue.getFirst().group();
            return group.admittedMillis() < latestMillis
                && !group.hasHadTurn()
                && !isInternal(group.client());
          });
    }
  }

  public void answer(List<RequestAnswer> answers) {
    int handedBackCount = 0;
    for (RequestAnswer answer : answers) {
      handedBackCount += answer.reply() == null ? 1 : 0;
      SubmissionGroup.QueuedSubmission queued = (SubmissionGroup.QueuedSubmission) answer.request();
      SubmissionGroup group = queued.group();
      underWayBytes -= countedBytesOf(queued);
      // The replies are stored, so a client that is told to retry gets the same ones later.
      if (replyBytes > settings.maxHeldBytes() && group.replyBytes() > ASSURED_REPLY_BYTES) {
        group.markFull();
      }
      resolve(queued, group.isFull() ? null : answer.reply());
    }
    telemetry.count(ANSWERED, answers.size() - handedBackCount);
    if (handedBackCount > 0) {
      telemetry.count("submissions_handed_back", handedBackCount);
    }
    tellListeners();
  }

  /**
   * Where batches are small, one post's turn fills a whole one. A single call would then wait for
   * as many batches as there are posts.
   */
  private void putSingleCallsFirst(int maxCount) {
    queues.entrySet().stream()
        .filter(entry -> entry.getValue().getLast().group().size() == 1)
        .filter(entry -> entry.getValue().size() == 1 && !isInternal(entry.getKey()))
        .limit(maxCount)
        .map(Map.Entry::getKey)
        .toList()
        .reversed()
        .forEach(client -> queues.putFirst(client, queues.get(client)));
  }

  private boolean isStale() {
    return !queues.isEmpty()
        && waitMillis(queues.firstEntry().getValue()) > settings.maxQueueMillis();
  }

  /**
   * A group that gets its turns keeps its place. Its client would hear of the rest only once the
   * slowest call that has begun is answered, and would then have to wait all over again.
   */
  private boolean hasTimedOut(ArrayDeque<SubmissionGroup.QueuedSubmission> queue) {
    long idleMillis = clock.realMillis() - queue.getFirst().group().lastTurnMillis();
    return idleMillis > settings.queueTimeoutMillis();
  }

  /**
   * A short wait is no sign of overload, so a client that just sends and leaves is still served.
   */
  private boolean isAbandoned(ArrayDeque<SubmissionGroup.QueuedSubmission> queue) {
    return waitMillis(queue) > settings.maxQueueMillis() / 2
        && !queue.getFirst().group().isAwaited();
  }

  /** One whose client has gone is due at once, since no budget counts its post any longer. */
  private void answerRefusalsDueBy(long millis) {
    for (int left = lateRefusals.size(); left > 0; left--) {
      LateRefusal refusal = lateRefusals.remove();
      if (refusal.dueMillis() <= millis || !refusal.isAwaited().getAsBoolean()) {
        refusal.answer().run();
      } else {
        lateRefusals.add(refusal);
      }
    }
  }

  private void noteOverload() {
    overloadedUntilMillis = clock.realMillis() + settings.queueTimeoutMillis();
  }

  /**
   * Whether the others' turns would take more than {@code maxAhead} submissions before a newcomer's
   * last. A group that is half done counts in full, since another will take its place. No client
   * counts for all of {@code maxAhead}, so that none can have the others refused by itself. Nor do
   * all posts together against a single call, or all single calls against a post.
   */
  private boolean hasMoreAhead(int count, long maxAhead) {
    int turnCount = Math.min(TURN_COUNT, drainRate.subBatchLimit());
    long mostOfIt = maxAhead - maxAhead / 4;
    long most = Math.min(Math.max(count, turnCount), mostOfIt);
    long sameKind = countAhead(count == 1, most);
    return sameKind + Math.min(countAhead(count != 1, most), mostOfIt) > maxAhead;
  }

  /** Estimates the queues that begin with a single call, or else the others. */
  private long countAhead(boolean ofSingleCalls, long mostOfAQueue) {
    long sampled =
        queues.entrySet().stream()
            .limit(SAMPLED_QUEUES)
            .filter(entry -> !isInternal(entry.getKey()))
            .map(Map.Entry::getValue)
            .filter(queue -> (queue.getFirst().group().size() == 1) == ofSingleCalls)
            .mapToLong(
                queue ->
                    Math.min(mostOfAQueue, Math.max(queue.size(), queue.getFirst().group().size())))
            .sum();
    return sampled * Math.max(SAMPLED_QUEUES, queues.size()) / SAMPLED_QUEUES;
  }

  private static boolean isInternal(long client) {
    return client < MIN_OUTSIDE_CLIENT;
  }

  private static List<ClientRequest> interleave(
      List<List<SubmissionGroup.QueuedSubmission>> turns, int count) {
    List<ClientRequest> requests = new ArrayList<>(count);
    for (int index = 0; requests.size() < count; index++) {
      int depth = index;
      turns.removeIf(turn -> turn.size() <= depth);
      turns.forEach(turn -> requests.add(turn.get(depth)));
    }
    return requests;
  }

  private void enqueue(SubmissionGroup group) {
    ArrayDeque<SubmissionGroup.QueuedSubmission> queue = queueOf(group);
    group.forEachUnresolved(
        queued -> {
          countIn(queue);
          queue.add(queued);
        });
  }

  private ArrayDeque<SubmissionGroup.QueuedSubmission> queueOf(SubmissionGroup group) {
    return queues.computeIfAbsent(group.client(), _ -> new ArrayDeque<>());
  }

  /** Call it before adding to the queue. */
  private void countIn(ArrayDeque<SubmissionGroup.QueuedSubmission> queue) {
    areAllLarge = false;
    queuedCount++;
    countedCount += queue.size() < MAX_COUNTED_FOR_A_CLIENT ? 1 : 0;
  }

  private SubmissionGroup.QueuedSubmission dequeue(
      ArrayDeque<SubmissionGroup.QueuedSubmission> queue) {
    areAllLarge = false;
    queuedCount--;
    countedCount -= queue.size() <= MAX_COUNTED_FOR_A_CLIENT ? 1 : 0;
    return queue.remove();
  }

  private long waitMillis(ArrayDeque<SubmissionGroup.QueuedSubmission> queue) {
    return clock.realMillis() - queue.getFirst().group().admittedMillis();
  }

  private void handBackWhile(Predicate<ArrayDeque<SubmissionGroup.QueuedSubmission>> condition) {
    List<SubmissionGroup.QueuedSubmission> lines = new ArrayList<>();
    queues
        .values()
        .removeIf(
            queue -> {
              while (!queue.isEmpty() && condition.test(queue)) {
                lines.add(dequeue(queue));
              }
              return queue.isEmpty();
            });
    handBack(lines);
  }

  private void handBack(List<SubmissionGroup.QueuedSubmission> lines) {
    if (!lines.isEmpty()) {
      telemetry.count("submissions_handed_back", lines.size());
      lines.forEach(queued -> resolve(queued, null));
      tellListeners();
    }
  }

  private void resolve(SubmissionGroup.QueuedSubmission queued, SubmissionReply reply) {
    SubmissionGroup group = queued.group();
    heldCount--;
    replyBytes += reply == null ? 0 : reply.body().length;
    if (!group.hasUntoldAnswers()) {
      untold.add(group);
    }
    if (group.resolve(queued, reply)) {
      groups.remove(group);
      singleCount -= group.size() == 1 ? 1 : 0;
      heldBytes -= group.bytes();
      replyBytes -= group.replyBytes();
      noteWait(WaitStage.POST, group, clock.realMillis(), group.size());
    }
  }

  /** Answers that became known together make one part for each group. */
  private void tellListeners() {
    while (untold.poll() instanceof SubmissionGroup group) {
      group.tellListener();
    }
  }

  private void noteWait(WaitStage stage, SubmissionGroup group, long nowMillis, int count) {
    telemetry.times().add(stage, 1_000_000 * (nowMillis - group.admittedMillis()), count);
  }
}
