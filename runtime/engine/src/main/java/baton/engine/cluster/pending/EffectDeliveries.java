package baton.engine.cluster.pending;

import baton.EffectIds;
import baton.abi.EntityType;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.pending.EffectQueue.Delivery;
import baton.engine.cluster.port.EffectReceivers;
import baton.engine.cluster.port.EffectReceivers.Accepted;
import baton.engine.cluster.port.EffectReceivers.Failed;
import baton.engine.cluster.port.Platform;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.support.Periodic;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.pending.PendingIndex;
import baton.engine.state.StateKey;
import baton.steps.PendingEffect;
import baton.steps.PendingSummary;
import baton.steps.Runner;
import baton.steps.UnreadableState;
import baton.steps.calls.BadCall;
import baton.steps.calls.Catalogue;
import baton.steps.calls.InternalCall;
import baton.steps.program.Program;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Delivers effects, which are the HTTP requests that transactions ask for, like a transactional
 * outbox. It posts each once its transaction is committed, retries until it gets a response, and
 * submits that as a call. Each class of effect has its own queue (a queue) and its own throttle, so
 * a receiver that hangs holds up no other.
 *
 * <p>New effects are noted when their batches have run. Those from before this generation, and
 * those for which there was no room on the heap, are found by a sweep of the index.
 */
final class EffectDeliveries {
  /**
   * Bounds the entities and effects that one tick decodes beside the noted ones. It is small, since
   * a sweep may pass many that cannot be posted.
   */
  private static final int BACKGROUND_WORK_IN_A_TICK = NotedSends.WORK_IN_A_TICK / 4;

  private static final int CHARS_IN_A_UNIT_OF_WORK = 1_000;

  private static final long MIN_MILLIS_BETWEEN_SWEEPS = 1_000;

  /** A sweep that only counts waits this many times as long as the last one took. */
  private static final int RECOUNT_FACTOR = 10;

  private static final long MILLIS_BETWEEN_REREADINGS = 1_000;
  private static final int FAILURES_BEFORE_EVICTION = 4;

  private record EffectClass(EffectQueue queue, EffectThrottle throttle, boolean hasReceiver) {}

  private final int maxEffectsInFlight;
  private final WorkerClock clock;
  private final Telemetry telemetry;
  private final PendingIndex index;
  private final InternalCallSubmitter submitter;
  private final EffectPermits permits;
  private final AskedWaits askedWaits;
  private final EffectReceivers receivers;
  private final Program program;
  private final Runner decoder;
  private final Map<String, EntityType> types = new HashMap<>();
  private final int[] owned;
  private final int mostAnswering;
  private final LongSupplier leaderClock;
  private final SplittableRandom random;
  private final Periodic rereading;

  private final NotedSends noted = new NotedSends(this::examineNoted);
  private final Map<String, EffectClass> classes = new TreeMap<>();

  /** What the queues hold, by sender and ID. */
  private final Map<StateKey, Map<String, Delivery>> held = new HashMap<>();

  /** An operator may have answered what is held for these. */
  private final SequencedSet<StateKey> changedSenders = new LinkedHashSet<>();

  /** The effects from this position on have had no try that their deliveries do not count. */
  private long rememberedPosition;

  private boolean queuesHaveReleased;
  private long durablePosition;
  private int workLeft;
  private boolean isClosed;

  /** Null between sweeps. */
  private SenderSweep sweep;

  private long sweepAt;
  private long sweepBeganMillis;
  private long sweepBeganPosition;
  private long recountMillis = MIN_MILLIS_BETWEEN_SWEEPS;

  /** Whether an effect may be left in the store. A queue's count cannot tell, being an estimate. */
  private boolean hasLeftAny;

  EffectDeliveries(
      int maxEffectsInFlight,
      WorkerClock clock,
      Telemetry telemetry,
      Platform platform,
      PendingIndex index,
      InternalCallSubmitter submitter,
      EffectPermits permits,
      AskedWaits askedWaits,
      Program program,
      int[] owned,
      int mostAnswering,
      long firstPosition,
      LongSupplier leaderClock) {
    this.mostAnswering = mostAnswering;
    rememberedPosition = firstPosition;
    this.maxEffectsInFlight = maxEffectsInFlight;
    this.clock = clock;
    this.telemetry = telemetry;
    this.index = index;
    this.submitter = submitter;
    this.permits = permits;
    this.askedWaits = askedWaits;
    this.program = program;
    this.owned = owned;
    this.leaderClock = leaderClock;
    receivers = platform.receivers();
    random = new SplittableRandom(platform.secretRandom());
    rereading = new Periodic(clock);
    decoder = program.newRunner(null);
    program.entityTypes().forEach(type -> types.put(type.name(), type));
    // The leader must hear of calls from before, even if their senders have moved.
    receivers.callsInFlight().keySet().forEach(this::classNamed);
    telemetry.count("effects_failed", 0);
  }

  void sent(StateKey name, long position) {
    if (!noted.add(name, position)) {
      sweepWithin(MIN_MILLIS_BETWEEN_SWEEPS);
    }
  }

  void changed(StateKey name) {
    if (held.containsKey(name)) {
      changedSenders.add(name);
    }
    // An answer may move its sender to a part of the index that the sweep has passed.
    hasLeftAny |= sweep != null;
  }

  /** Every transaction before that position is committed. */
  void tick(long durable) {
    durablePosition = durable;
    noted.tick(durablePosition, clock.now());
    workLeft = BACKGROUND_WORK_IN_A_TICK;
    if (rereading.isDue(MILLIS_BETWEEN_REREADINGS)) {
      releaseAnswered();
    }
    sweep();
    for (EffectClass each : classes.values()) {
      each.queue.tick(clock.now());
      each.throttle.tick();
      postWhatFits(each);
      if (sweep == null && each.hasReceiver && each.queue.wantsRefill()) {
        sweepWithin(MIN_MILLIS_BETWEEN_SWEEPS);
      }
    }
  }

  void flush() {
    classes.values().forEach(each -> each.throttle.report(each.queue.readyCount()));
  }

  void granted(String effectName, int count) {
    EffectClass granted = classNamed(effectName);
    granted.throttle.granted(count, () -> postWhatFits(granted));
  }

  void close() {
    isClosed = true;
  }

  List<EffectBacklog> backlogs() {
    return classes.keySet().stream().map(this::backlogOf).toList();
  }

  private EffectBacklog backlogOf(String name) {
    EffectBacklog all = classNamed(name).queue.backlog(name, leaderClock.getAsLong());
    return receivers.has(name)
        ? all
        : new EffectBacklog(name, all.count(), all.count(), all.ageMillis(), errorOf(name), 0);
  }

  List<OverdueWork> describe(StateKey sender) {
    try {
      return effectsOf(sender).stream().map(effect -> describe(sender, effect)).toList();
    } catch (UnreadableState problem) {
      long sinceMillis = PendingSummary.in(index.read(sender)).oldestSendMillis();
      return List.of(
          new OverdueWork(
              sender.toString(), "unknown", "unknown", sinceMillis, 0, problem.getMessage()));
    }
  }

  private OverdueWork describe(StateKey sender, PendingEffect effect) {
    Delivery delivery = heldOf(sender).get(effect.id());
    String error = delivery != null ? delivery.lastError : errorOf(effect.name());
    return new OverdueWork(
        sender.toString(),
        effect.name(),
        effect.id(),
        EffectIds.timeMillisOf(effect.id()),
        delivery == null ? 0 : delivery.failures,
        error);
  }

  /** Why an effect that is not held has to wait, or null if nothing is wrong. */
  private String errorOf(String effectName) {
    if (!receivers.has(effectName)) {
      return "it has no receiver; give it one with `baton effect set " + effectName + " URL`";
    }
    String error = classNamed(effectName).queue.lastError();
    return error.isEmpty() ? null : "it waits behind others, which fail: " + error;
  }

  private EffectClass classNamed(String effectName) {
    return classes.computeIfAbsent(
        effectName,
        name ->
            new EffectClass(
                new EffectQueue(),
                new EffectThrottle(
                    name, clock, receivers, permits, maxEffectsInFlight, mostAnswering),
                receivers.has(name)));
  }

  private void sweepWithin(long millis) {
    sweepAt = Math.min(sweepAt, clock.now() + millis);
  }

  private void sweep() {
    if (sweep == null && clock.now() >= sweepAt && owned.length > 0) {
      sweep = new SenderSweep(index.senders(), owned, leaderClock.getAsLong(), random.nextLong());
      sweepAt = WorkerClock.NEVER;
      sweepBeganMillis = clock.realMillis();
      sweepBeganPosition = durablePosition;
      classes.values().forEach(each -> each.queue.sweepBegan());
    }
    while (sweep != null && workLeft > 0) {
      sweep.step(this::examineSwept);
      if (sweep.isDone()) {
        sweep = null;
        classes.values().forEach(each -> each.queue.sweepEnded());
        recountMillis =
            Math.clamp(
                RECOUNT_FACTOR * (clock.realMillis() - sweepBeganMillis),
                MIN_MILLIS_BETWEEN_SWEEPS,
                Backoff.LONGEST_MILLIS);
      }
    }
    if (sweep == null && hasLeftAny) {
      hasLeftAny = false;
      sweepWithin(recountMillis);
    }
  }

  private NotedSends.Cost examineNoted(NotedSends.Sends sends) {
    List<PendingEffect> effects = reread(sends.sender());
    int newWork = 0;
    for (PendingEffect effect : unheldAmong(effects, sends.sender())) {
      boolean isNew = sends.includes(EffectIds.positionOf(effect.id()));
      if (!hold(sends.sender(), effect, isNew) && isNew) {
        classNamed(effect.name()).queue.overflowed(effect);
      }
      newWork += isNew ? workOf(effect) : 0;
    }
    return new NotedSends.Cost(workOf(effects), newWork);
  }

  private void examineSwept(StateKey sender) {
    long lastSendPosition = PendingSummary.in(index.read(sender)).lastSendPosition();
    if (lastSendPosition >= durablePosition) {
      sent(sender, lastSendPosition);
    }
    List<PendingEffect> all = reread(sender);
    workLeft -= workOf(all);
    List<PendingEffect> effects = new ArrayList<>(unheldAmong(all, sender));
    if (effects.size() > 1
        && classes.values().stream().anyMatch(each -> each.queue.hasOverflow())) {
      // In a fixed order, those that were evicted for failing would take all the room again.
      Collections.rotate(effects, random.nextInt(effects.size()));
    }
    for (PendingEffect effect : effects) {
      // One that was sent since the sweep began is counted when it is noted.
      if (!hold(sender, effect, false) && EffectIds.positionOf(effect.id()) < sweepBeganPosition) {
        classNamed(effect.name()).queue.sweepPassed(effect);
      }
    }
  }

  private List<PendingEffect> unheldAmong(List<PendingEffect> effects, StateKey sender) {
    Map<String, Delivery> deliveries = heldOf(sender);
    return effects.stream()
        .filter(effect -> EffectIds.positionOf(effect.id()) < durablePosition)
        .filter(effect -> !deliveries.containsKey(effect.id()))
        .toList();
  }

  private static int workOf(List<PendingEffect> effects) {
    return 1 + effects.stream().mapToInt(EffectDeliveries::workOf).sum();
  }

  private static int workOf(PendingEffect effect) {
    return 1 + effect.sizeChars() / CHARS_IN_A_UNIT_OF_WORK;
  }

  /** The effects of an entity that cannot be decoded stay pending, and hold up no others. */
  private List<PendingEffect> readableEffectsOf(StateKey sender) {
    try {
      return effectsOf(sender);
    } catch (UnreadableState problem) {
      telemetry.count("effects_failed", 1);
      return List.of();
    }
  }

  private List<PendingEffect> effectsOf(StateKey sender) {
    byte[] stored = index.read(sender);
    return PendingSummary.in(stored).oldestSendMillis() == PendingSummary.NONE
        ? List.of()
        : decoder.pendingEffects(types.get(sender.typeName()), sender.key(), stored);
  }

  private Map<String, Delivery> heldOf(StateKey sender) {
    return held.getOrDefault(sender, Map.of());
  }

  /** Returns false if the effect is left to a later sweep. */
  private boolean hold(StateKey sender, PendingEffect effect, boolean isNew) {
    EffectClass its = classNamed(effect.name());
    if (!its.hasReceiver || its.queue.isFull()) {
      hasLeftAny = true;
      return false;
    }
    Delivery delivery = new Delivery(sender, effect);
    its.queue.hold(delivery, isNew);
    held.computeIfAbsent(sender, _ -> HashMap.newHashMap(1)).put(effect.id(), delivery);
    return true;
  }

  private void release(Delivery delivery) {
    if (delivery.isReleased) {
      return;
    }
    classNamed(delivery.effect.name()).queue.release(delivery);
    Map<String, Delivery> deliveries = held.get(delivery.sender);
    deliveries.remove(delivery.effect.id());
    if (deliveries.isEmpty()) {
      held.remove(delivery.sender);
      changedSenders.remove(delivery.sender);
    }
  }

  /** Keeps what an operator has answered from counting as backlog until its next try. */
  private void releaseAnswered() {
    while (workLeft > 0 && !changedSenders.isEmpty()) {
      workLeft -= workOf(reread(changedSenders.getFirst()));
    }
    if (queuesHaveReleased) {
      queuesHaveReleased = false;
      classes.values().forEach(each -> each.queue.dropReleased());
    }
  }

  /** Decodes a sender's effects, and releases those that are held but have been answered. */
  private List<PendingEffect> reread(StateKey sender) {
    List<PendingEffect> effects = readableEffectsOf(sender);
    if (changedSenders.remove(sender)) {
      Map<String, Delivery> answered = new HashMap<>(heldOf(sender));
      effects.forEach(effect -> answered.remove(effect.id()));
      answered.values().forEach(this::release);
      queuesHaveReleased |= !answered.isEmpty();
    }
    return effects;
  }

  private void postWhatFits(EffectClass its) {
    while (its.throttle.mayPost() && its.queue.next() instanceof Delivery delivery) {
      // Once after each change, and not for each delivery, since it may have tens of thousands.
      if (changedSenders.contains(delivery.sender)) {
        var _ = reread(delivery.sender);
      }
      if (delivery.isReleased) {
        continue;
      }
      long askedMillis = askedWaits.millisLeft(delivery.effect.id());
      if (askedMillis > 0 && delivery.failures == 0) {
        long waitMillis =
            Backoff.withJitter(1, askedMillis + Settings.TICK_MILLIS, random.nextDouble());
        its.queue.failed(
            delivery, "its receiver has asked it to wait", 0, clock.now() + waitMillis);
      } else if (delivery.failures >= FAILURES_BEFORE_EVICTION && its.queue.isClogged()) {
        // It has served its wait, so a sweep may bring it back at any time.
        release(delivery);
        rememberedPosition =
            Math.max(rememberedPosition, EffectIds.positionOf(delivery.effect.id()) + 1);
        its.queue.overflowed(delivery.effect);
        hasLeftAny = true;
      } else {
        telemetry.count("effects_posted", 1);
        its.throttle.post(
            delivery.sender, delivery.effect, response -> responded(its, delivery, response));
      }
    }
  }

  private void responded(EffectClass its, Delivery delivery, EffectReceivers.Response response) {
    EffectReceivers.Response meant =
        response instanceof Accepted accepted
                && accepted.isProvisional()
                && (isClosed || !isFirstWithItsKey(delivery))
            ? accepted.asProvisionalFailure()
            : response;
    if (meant instanceof Failed failure) {
      noteWait(delivery, failure);
    }
    if (isClosed) {
      return;
    }
    switch (meant) {
      case Failed failure -> failed(its, delivery, failure);
      case Accepted accepted -> submitAnswer(its, delivery, accepted);
    }
  }

  /** A key of the application's own may also be that of another effect, or of a restored run. */
  private boolean isFirstWithItsKey(Delivery delivery) {
    return delivery.failures == 0
        && !delivery.effect.hasOwnKey()
        && EffectIds.positionOf(delivery.effect.id()) >= rememberedPosition;
  }

  private void submitAnswer(EffectClass its, Delivery delivery, Accepted response) {
    InternalCall.Answer answer;
    try {
      answer = answerIn(delivery, response);
    } catch (RuntimeException | StackOverflowError unfit) {
      // Reading changes nothing, so no response, however odd, is a reason to stop the worker.
      String reason = unfit instanceof BadCall ? unfit.getMessage() : unfit.toString();
      rejected(its, delivery, response, "the answer does not fit: " + reason);
      return;
    }
    int bytes = answer.json().length();
    its.throttle.answerSubmitted(bytes);
    submitter.submit(
        answer,
        leaderClock.getAsLong(),
        reply -> {
          its.throttle.answerEnded(bytes);
          answered(its, delivery, response, reply);
        });
    postWhatFits(its);
  }

  private InternalCall.Answer answerIn(Delivery delivery, Accepted response) {
    StateKey sender = delivery.sender;
    Catalogue catalogue = program.catalogue();
    if (response.bodyFault() != null
        && !response.isFaultInValues()
        && catalogue.answerShape(sender.typeName(), delivery.effect).isPresent()) {
      throw BadCall.malformed(response.bodyFault());
    }
    InternalCall.Answer answer =
        catalogue.answerIn(
            sender.typeName(), sender.key(), delivery.effect, response.status(), response.body());
    if (response.isFaultInValues() && answer.json().contains("\uFFFD")) {
      throw BadCall.malformed(response.bodyFault());
    }
    return answer;
  }

  private void answered(
      EffectClass its, Delivery delivery, Accepted response, SubmissionReply reply) {
    if (reply != null && (reply.isGap() || reply.status() == SubmissionReply.Status.COMMITTED)) {
      telemetry.count(reply.isGap() ? "answers_repeated" : "answers_committed", 1);
      release(delivery);
      postWhatFits(its);
    } else {
      rejected(its, delivery, response, Backoff.errorOf(reply));
    }
  }

  /** A response that turns out to be no answer may still have asked for a wait, as a 202 does. */
  private void rejected(EffectClass its, Delivery delivery, Accepted response, String reason) {
    Failed failure = new Failed(reason, response.status(), response.retryAfterMillis(), false);
    noteWait(delivery, failure);
    failed(its, delivery, failure);
  }

  private void noteWait(Delivery delivery, Failed failure) {
    if (failure.retryAfterMillis() > 0) {
      askedWaits.asked(delivery.effect.id(), failure.retryAfterMillis());
    }
  }

  private void failed(EffectClass its, Delivery delivery, Failed failure) {
    telemetry.count("effects_failed", 1);
    // The clock stands at the last tick, so a wait that is counted from it could end too early.
    long askedMillis = failure.retryAfterMillis() + Settings.TICK_MILLIS;
    // Only a first failure pauses the class, or one effect that always fails would stop the rest.
    if (failure.isOverloaded() && delivery.failures == 0) {
      its.throttle.pauseFor(Math.min(askedMillis, Backoff.LONGEST_MILLIS));
    }
    if (!delivery.isReleased) {
      long waitMillis = Backoff.withJitter(delivery.failures + 1, askedMillis, random.nextDouble());
      String error = Backoff.shorten(receivers.redact(failure.reason()));
      its.queue.failed(delivery, error, failure.status(), clock.now() + waitMillis);
    }
  }
}
