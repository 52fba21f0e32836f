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
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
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
 *
 * <p>No call stays queued for longer than {@link AdmissionSettings#maxWaitMillis}, however long its
 * post is. What the measured rate will not answer by then is handed back as soon as that shows.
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

  /** A post is welcome while fewer are queued than one for so many of a small queue's places. */
  private static final int PLACES_FOR_AN_ASSURED_POST = 64;

  /** Single calls go first for one of this many places. */
  private static final int SINGLE_CALLS_DIVISOR = 4;

  /** A group may always hold this much in replies, however much the others hold. */
  private static final int ASSURED_REPLY_BYTES = 1 << 20;

  /** So much of each call that is under way is bounded by their number. */
  private static final int UNCOUNTED_BYTES = 1 << 10;

  private static final SubmissionReply QUARANTINED =
      new SubmissionReply(SubmissionReply.Status.QUARANTINED, 0, 0, new byte[0]);

  private final WorkerClock clock;
  private final Telemetry telemetry;
  private final Set<SubmissionGroup> groups = new LinkedHashSet<>();

  /** The client whose turn is next comes first. No queue is empty. */
  private final LinkedHashMap<Long, ArrayDeque<SubmissionGroup.QueuedSubmission>> queues =
      new LinkedHashMap<>();

  /** The clients whose last turn ended early for want of room, in the order of those turns. */
  private final SequencedSet<Long> interrupted = new LinkedHashSet<>();

  /** Those with answers that their listeners have not heard. It is empty between calls. */
  private final ArrayDeque<SubmissionGroup> untold = new ArrayDeque<>();

  private final QueueLimit limit;
  private int heldCount;

  // What is queued: all of it, each client's next turn, the groups that it is of, and single calls.
  private int queuedCount;
  private int nextTurnsCount;
  private int groupCount;
  private int singleCount;

  private long heldBytes;
  private long replyBytes;

  /** Of the calls that have been taken and not answered. */
  private long underWayBytes;

  /** Whether every queue was last found to begin with a call that counts towards that. */
  private boolean areAllLarge;

  /** The client of an overdue post that is nearly done, or null. It leads every other batch. */
  private Long finishing;

  private boolean hasFinishingLed;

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
    limit = new QueueLimit(settings, quotas);
  }

  /** The wakes and answers of each class of entity take turns like a client's calls. */
  public static long internalClient(String typeName) {
    return Long.MIN_VALUE + Integer.toUnsignedLong(typeName.hashCode());
  }

  public void generationBegan(AdmissionSettings agreed, int workerCount) {
    settings = agreed;
    quotas = Quotas.of(settings, workerCount);
    limit.settingsChanged(agreed, quotas);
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

  /** How many more submissions its memory has room for. */
  public int room() {
    return heldBytes >= settings.maxHeldBytes()
        ? 0
        : Math.max(0, settings.maxHeldSubmissions() - heldCount);
  }

  /** For the post of a client that has nothing queued. */
  public Headroom headroom() {
    return headroomBehind(nextTurnsCount, groupCount - singleCount);
  }

  /**
   * Whether that client's submissions would wait too long for their first turn, and must be
   * refused. Since clients take turns, one with a long queue has hardly anybody but itself refused.
   *
   * @param waitedMillis the time since its first attempt
   */
  public boolean shedsLoad(long client, int count, long waitedMillis) {
    long ownCount = queues.get(client) instanceof ArrayDeque<?> own ? own.size() : 0;
    long sharedCount =
        count == 1
            ? Math.min(nextTurnsCount, (long) SINGLE_CALLS_DIVISOR * singleCount)
            : nextTurnsCount;
    long aheadCount = Math.min(queuedCount, sharedCount + ownCount * queues.size());
    int sameKindCount = count == 1 ? singleCount : groupCount - singleCount;
    boolean sheds = !headroomBehind(aheadCount, sameKindCount).admits(0, waitedMillis);
    if (sheds) {
      reachedLimit();
    }
    return sheds;
  }

  /**
   * A few posts are no flood, however long they are: their clients wait before they send more.
   * Single calls and longer posts are counted apart, so that neither kind shuts the other out.
   */
  private Headroom headroomBehind(long aheadCount, int sameKindCount) {
    long assuredPosts = Math.ceilDiv(settings.minSubBatchLimit(), PLACES_FOR_AN_ASSURED_POST);
    return limit.headroom(aheadCount, (assuredPosts - sameKindCount) * TURN_COUNT);
  }

  private void reachedLimit() {
    if (limit.reached(clock.realMillis())) {
      telemetry.count("queues_filled", 1);
    }
  }

  /**
   * Posts that are refused by the {@link #headroom} never get here, so it must notice by itself.
   */
  private void checkLimit() {
    if (!headroom().admits(0, 0)) {
      reachedLimit();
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
    heldCount += submissions.size();
    heldBytes += group.bytes();
    enqueue(group);
    checkLimit();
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
          append(queue, queued);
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
    handBackWhile(queue -> hasTimedOut(queue) || isAbandoned(queue));
    handBackWhatCannotRunInTime();
    finishing = nearestToItsEnd();
    long longestMillis = 0;
    for (ArrayDeque<SubmissionGroup.QueuedSubmission> queue : queues.values()) {
      if (!isInternal(queue.getFirst().client())) {
        longestMillis = Math.max(longestMillis, waitMillis(queue));
      }
    }
    limit.tick(longestMillis, queuedCount, clock.realMillis());
    checkLimit();
  }

  /**
   * The long queues share what the short ones and the calls under way leave of the rate. A post is
   * judged only after seconds, since a cold worker's rate may rise a hundredfold in those.
   */
  private void handBackWhatCannotRunInTime() {
    double countPerMilli = limit.countPerMilli();
    int longCount = 0;
    long othersCount = heldCount;
    for (ArrayDeque<SubmissionGroup.QueuedSubmission> queue : queues.values()) {
      longCount += queue.size() > TURN_COUNT ? 1 : 0;
      othersCount -= queue.size() > TURN_COUNT ? queue.size() : 0;
    }
    if (longCount == 0 || countPerMilli == 0) {
      return;
    }
    List<SubmissionGroup.QueuedSubmission> late = new ArrayList<>();
    long nowMillis = clock.realMillis();
    for (ArrayDeque<SubmissionGroup.QueuedSubmission> queue : queues.values()) {
      while (queue.size() > TURN_COUNT && !isInternal(queue.getLast().client())) {
        long waitedMillis = nowMillis - queue.getLast().group().admittedMillis();
        double reachedCount =
            countPerMilli * (settings.maxWaitMillis() - waitedMillis) - othersCount;
        if (waitedMillis < settings.queueTimeoutMillis()
            || queue.size() <= reachedCount / longCount) {
          break;
        }
        late.add(uncount(queue.removeLast(), queue));
      }
    }
    handBack(late);
  }

  /**
   * A post may be answered only as a whole. If all took equal turns in a backlog, none would be
   * until nearly all were.
   */
  private Long nearestToItsEnd() {
    SubmissionGroup nearest = null;
    double maxCount = 2.0 * settings.maxQueueMillis() * limit.countPerMilli();
    for (ArrayDeque<SubmissionGroup.QueuedSubmission> queue : queues.values()) {
      SubmissionGroup group = queue.getFirst().group();
      if (group.queuedCount <= (nearest == null ? maxCount : nearest.queuedCount - 1)
          && group.queuedCount < group.size()
          && !isInternal(group.client())
          && waitMillis(queue) >= settings.maxQueueMillis()) {
        nearest = group;
      }
    }
    return nearest == null ? null : nearest.client();
  }

  /**
   * Queues again everything that is in a batch, or deferred. Its wait for a turn begins now, or a
   * planned change would hand back every call that has been running for long.
   */
  public void generationEnded() {
    Set<SubmissionGroup.QueuedSubmission> waiting =
        Collections.newSetFromMap(new IdentityHashMap<>());
    queues.values().forEach(waiting::addAll);
    long nowMillis = clock.realMillis();
    for (SubmissionGroup group : groups) {
      group.forEachUnresolved(
          queued -> {
            if (!waiting.contains(queued)) {
              group.hadTurn(nowMillis);
            }
          });
    }
    int wasQueued = queuedCount;
    queues.clear();
    queuedCount = 0;
    nextTurnsCount = 0;
    groupCount = 0;
    singleCount = 0;
    underWayBytes = 0;
    groups.forEach(this::enqueue);
    telemetry.count("submissions_requeued", queuedCount - wasQueued);
  }

  /** Tells every waiting client to try elsewhere. No batch may be holding any. */
  public void handBackAll() {
    handBackWhile(_ -> true);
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
   * was cut in two would wait behind all others a second time. So where it must cut one, the rest
   * goes first once there is room to finish a turn.
   */
  public List<ClientRequest> take(int wantedCount, int maxCount) {
    while (wantedCount < maxCount && !interrupted.isEmpty()) {
      Long client = interrupted.removeLast();
      if (queues.get(client) instanceof ArrayDeque<SubmissionGroup.QueuedSubmission> queue) {
        queues.putFirst(client, queue);
      }
    }
    interrupted.retainAll(queues.keySet());
    hasFinishingLed = !hasFinishingLed && queues.containsKey(finishing);
    if (hasFinishingLed) {
      queues.putFirst(finishing, queues.get(finishing));
    }
    if (singleCount > 0
        && queues.values().stream().mapToLong(queue -> Math.min(queue.size(), TURN_COUNT)).sum()
            > wantedCount) {
      putSingleCallsFirst(wantedCount / SINGLE_CALLS_DIVISOR);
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
        if (count == maxCount && turn.size() < turnCount) {
          interrupted.add(next.getKey());
        }
      }
      internalRoom -= isRationed ? turn.size() : 0;
      turns.add(turn);
    }
    areAllLarge = queues.isEmpty();
    queues.putAll(passedOver);
    if (!queues.isEmpty()) {
      telemetry.count("sub_batches_capped", 1);
    }
    tellListeners();
    return interleave(turns, count);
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
    if (answers.size() > handedBackCount) {
      limit.answered(answers.size() - handedBackCount, clock.realMillis());
    }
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

  /**
   * A group that gets its turns keeps its place for longer. Its client may hear of the rest only
   * once the slowest call that has begun is answered, and would then have to wait all over again.
   */
  private boolean hasTimedOut(ArrayDeque<SubmissionGroup.QueuedSubmission> queue) {
    long idleMillis = clock.realMillis() - queue.getFirst().group().lastTurnMillis();
    return idleMillis > settings.queueTimeoutMillis()
        || (waitMillis(queue) > settings.maxWaitMillis() && !isInternal(queue.getFirst().client()));
  }

  /**
   * A short wait is no sign of overload, so a client that just sends and leaves is still served.
   */
  private boolean isAbandoned(ArrayDeque<SubmissionGroup.QueuedSubmission> queue) {
    return waitMillis(queue) > settings.maxQueueMillis() / 2
        && !queue.getFirst().group().isAwaited();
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
    group.queuedCount = 0;
    group.forEachUnresolved(queued -> append(queue, queued));
  }

  private ArrayDeque<SubmissionGroup.QueuedSubmission> queueOf(SubmissionGroup group) {
    return queues.computeIfAbsent(group.client(), _ -> new ArrayDeque<>());
  }

  private void append(
      ArrayDeque<SubmissionGroup.QueuedSubmission> queue, SubmissionGroup.QueuedSubmission queued) {
    areAllLarge = false;
    queuedCount++;
    nextTurnsCount += queue.size() < TURN_COUNT ? 1 : 0;
    groupCount += queued.group().queuedCount++ == 0 ? 1 : 0;
    singleCount += queued.group().size() == 1 ? 1 : 0;
    queue.add(queued);
  }

  private SubmissionGroup.QueuedSubmission dequeue(
      ArrayDeque<SubmissionGroup.QueuedSubmission> queue) {
    return uncount(queue.remove(), queue);
  }

  /** Call it once that has been removed from the queue. */
  private SubmissionGroup.QueuedSubmission uncount(
      SubmissionGroup.QueuedSubmission queued, ArrayDeque<SubmissionGroup.QueuedSubmission> queue) {
    areAllLarge = false;
    queuedCount--;
    nextTurnsCount -= queue.size() < TURN_COUNT ? 1 : 0;
    groupCount -= --queued.group().queuedCount == 0 ? 1 : 0;
    singleCount -= queued.group().size() == 1 ? 1 : 0;
    return queued;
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
