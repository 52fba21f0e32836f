package baton.engine.cluster.pending;

import baton.EffectIds;
import baton.abi.EntityType;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.port.EffectReceivers;
import baton.engine.cluster.port.Platform;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.pending.PendingIndex;
import baton.engine.pending.TimeIndex;
import baton.engine.state.StateKey;
import baton.steps.PendingEffect;
import baton.steps.PendingSummary;
import baton.steps.Runner;
import baton.steps.UnreadableState;
import baton.steps.calls.BadCall;
import baton.steps.calls.InternalCall;
import baton.steps.program.Program;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Delivers effects, which are the HTTP requests that transactions ask for, like a transactional
 * outbox. It posts each once its transaction is committed, retries until it gets a response, and
 * submits that as a call. Each class of effect has its own bounds (a lane), so a receiver that
 * hangs holds up no other.
 *
 * <p>New effects are noted when their batches have run. Those from before this generation, and
 * those for which there was no room on the heap, are found by a sweep of the index.
 */
final class EffectDeliveries {
  private static final int MAX_NOTED_SENDERS = 1 << 17;
  private static final long MAX_BYTES_IN_A_LANE = 32 << 20;
  private static final int OVERHEAD_BYTES = 400;

  /** Bounds the entities and effects that one tick decodes. */
  private static final int MAX_WORK_IN_A_TICK = 1 << 13;

  private static final long MIN_MILLIS_BETWEEN_SWEEPS = 1_000;

  private record Sender(StateKey name, long position) {}

  private static final class Delivery {
    final StateKey sender;
    final PendingEffect effect;
    int failures;
    long retryAt;
    String lastError;

    /** The latest of its sender's readings in which the effect was pending. */
    long pendingInReading;

    Delivery(StateKey sender, PendingEffect effect) {
      this.sender = sender;
      this.effect = effect;
    }

    long sizeBytes() {
      return OVERHEAD_BYTES + (long) effect.json().length();
    }
  }

  /** An entity for which deliveries are held. */
  private static final class HeldSender {
    int deliveryCount;
    long readingCount;
    boolean isChanged;
  }

  /** The deliveries of one class of effect. */
  private static final class Lane {
    final ArrayDeque<Delivery> fresh = new ArrayDeque<>();
    final PriorityQueue<Delivery> retries =
        new PriorityQueue<>(Comparator.comparingLong(delivery -> delivery.retryAt));
    int postedCount;
    int answeringCount;
    long answeringBytes;
    long heldBytes;
    boolean hasOverflowed;
    boolean isTurnOfRetries;
  }

  private final int maxEffectsInFlight;
  private final WorkerClock clock;
  private final Telemetry telemetry;
  private final Platform platform;
  private final PendingIndex index;
  private final InternalCallSubmitter submitter;
  private final EffectReceivers receivers;
  private final Program program;
  private final Runner decoder;
  private final Map<String, EntityType> types = new HashMap<>();
  private final int[] owned;
  private final int mostAnswering;
  private final LongSupplier leaderClock;

  private final ArrayDeque<Sender> senders = new ArrayDeque<>();
  private final Map<String, Delivery> deliveriesById = new HashMap<>();
  private final Map<StateKey, HeldSender> heldSenders = new HashMap<>();
  private final Map<String, Lane> lanes = new TreeMap<>();
  private long durablePosition;
  private int workLeft;
  private boolean isClosed;

  // The sweep.
  private long sweepAt;
  private int partitionsLeft;
  private int sweptPlace;
  private long sweptRank;

  EffectDeliveries(
      int maxEffectsInFlight,
      WorkerClock clock,
      Telemetry telemetry,
      Platform platform,
      PendingIndex index,
      InternalCallSubmitter submitter,
      Program program,
      int[] owned,
      int mostAnswering,
      LongSupplier leaderClock) {
    this.mostAnswering = mostAnswering;
    this.maxEffectsInFlight = maxEffectsInFlight;
    this.clock = clock;
    this.telemetry = telemetry;
    this.platform = platform;
    this.index = index;
    this.submitter = submitter;
    this.program = program;
    this.owned = owned;
    this.leaderClock = leaderClock;
    receivers = platform.receivers();
    decoder = program.newRunner(null);
    program.entityTypes().forEach(type -> types.put(type.name(), type));
  }

  void sent(StateKey name, long position) {
    if (senders.size() < MAX_NOTED_SENDERS) {
      senders.add(new Sender(name, position));
    } else {
      sweepWithin(MIN_MILLIS_BETWEEN_SWEEPS);
    }
  }

  void changed(StateKey name) {
    if (heldSenders.get(name) instanceof HeldSender sender) {
      sender.isChanged = true;
    }
  }

  /** Every transaction before that position is committed. */
  void tick(long durable) {
    durablePosition = durable;
    workLeft = MAX_WORK_IN_A_TICK;
    while (workLeft > 0 && !senders.isEmpty() && senders.getFirst().position < durablePosition) {
      examine(senders.remove().name);
    }
    sweep();
    lanes.values().forEach(this::postWhatFits);
  }

  void close() {
    isClosed = true;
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
    Delivery delivery = deliveriesById.get(effect.id());
    String error =
        delivery != null
            ? delivery.lastError
            : receivers.has(effect.name())
                ? null
                : "its owner was started without --effect " + effect.name() + "=URL";
    return new OverdueWork(
        sender.toString(),
        effect.name(),
        effect.id(),
        EffectIds.timeMillisOf(effect.id()),
        delivery == null ? 0 : delivery.failures,
        error);
  }

  private void sweepWithin(long millis) {
    sweepAt = Math.min(sweepAt, clock.now() + millis);
  }

  private void sweep() {
    if (partitionsLeft == 0 && clock.now() >= sweepAt && owned.length > 0) {
      sweepAt = WorkerClock.NEVER;
      partitionsLeft = owned.length;
      // If it always began at one place, a lane might always be full by the time it reached
      // another.
      sweptPlace = Math.floorMod(platform.secretRandom(), owned.length);
    }
    // It takes a small share of each tick, since it may pass many that cannot be posted.
    workLeft /= 4;
    while (partitionsLeft > 0 && workLeft > 0) {
      sweptRank =
          index
              .senders()
              .scan(owned[sweptPlace], sweptRank, TimeIndex.END, (name, _) -> swept(name));
      if (sweptRank == TimeIndex.END) {
        sweptRank = 0;
        sweptPlace = (sweptPlace + 1) % owned.length;
        partitionsLeft--;
      }
    }
  }

  private void swept(StateKey sender) {
    long lastSendPosition = PendingSummary.in(index.read(sender)).lastSendPosition();
    if (lastSendPosition >= durablePosition) {
      sent(sender, lastSendPosition);
    }
    examine(sender);
  }

  private void examine(StateKey sender) {
    workLeft--;
    for (PendingEffect effect : readableEffectsOf(sender)) {
      workLeft--;
      if (EffectIds.positionOf(effect.id()) < durablePosition
          && receivers.has(effect.name())
          && !deliveriesById.containsKey(effect.id())) {
        hold(new Delivery(sender, effect));
      }
    }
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

  private void hold(Delivery delivery) {
    Lane lane = lanes.computeIfAbsent(delivery.effect.name(), _ -> new Lane());
    if (lane.heldBytes >= MAX_BYTES_IN_A_LANE) {
      lane.hasOverflowed = true;
    } else {
      lane.heldBytes += delivery.sizeBytes();
      lane.fresh.add(delivery);
      deliveriesById.put(delivery.effect.id(), delivery);
      HeldSender sender = heldSenders.computeIfAbsent(delivery.sender, _ -> new HeldSender());
      sender.deliveryCount++;
      delivery.pendingInReading = sender.readingCount;
    }
  }

  private void release(Lane lane, Delivery delivery) {
    lane.heldBytes -= delivery.sizeBytes();
    deliveriesById.remove(delivery.effect.id());
    if (--heldSenders.get(delivery.sender).deliveryCount == 0) {
      heldSenders.remove(delivery.sender);
    }
    if (lane.hasOverflowed && lane.heldBytes < MAX_BYTES_IN_A_LANE * 3 / 4) {
      lane.hasOverflowed = false;
      sweepWithin(MIN_MILLIS_BETWEEN_SWEEPS);
    }
  }

  private void postWhatFits(Lane lane) {
    while (lane.postedCount < maxEffectsInFlight
        && lane.answeringCount < mostAnswering
        && lane.answeringBytes < MAX_BYTES_IN_A_LANE / 2
        && next(lane) instanceof Delivery delivery) {
      if (delivery.failures > 0 && !isStillPending(delivery)) {
        release(lane, delivery);
      } else {
        lane.postedCount++;
        telemetry.count("effects_posted", 1);
        receivers.post(
            delivery.sender, delivery.effect, response -> responded(lane, delivery, response));
      }
    }
  }

  /**
   * An operator may have answered it since it last failed. The sender is decoded once after each
   * change, and not for each retry, since it may have tens of thousands of effects.
   */
  private boolean isStillPending(Delivery delivery) {
    HeldSender sender = heldSenders.get(delivery.sender);
    if (sender.isChanged) {
      sender.isChanged = false;
      sender.readingCount++;
      for (PendingEffect effect : readableEffectsOf(delivery.sender)) {
        if (deliveriesById.get(effect.id()) instanceof Delivery held) {
          held.pendingInReading = sender.readingCount;
        }
      }
    }
    return delivery.pendingInReading == sender.readingCount;
  }

  /** Fresh ones and retries take turns. Null if nothing is ready. */
  private Delivery next(Lane lane) {
    boolean isRetryDue = !lane.retries.isEmpty() && lane.retries.peek().retryAt <= clock.now();
    lane.isTurnOfRetries = !lane.isTurnOfRetries;
    return isRetryDue && (lane.isTurnOfRetries || lane.fresh.isEmpty())
        ? lane.retries.remove()
        : lane.fresh.poll();
  }

  private void responded(Lane lane, Delivery delivery, EffectReceivers.Response response) {
    if (isClosed) {
      return;
    }
    lane.postedCount--;
    switch (response) {
      case EffectReceivers.Failed(String reason) -> failed(lane, delivery, Backoff.shorten(reason));
      case EffectReceivers.Accepted(String body) -> {
        try {
          InternalCall answer =
              program
                  .catalogue()
                  .answer(delivery.sender.typeName(), delivery.sender.key(), delivery.effect, body);
          lane.answeringCount++;
          lane.answeringBytes += body.length();
          submitter.submit(
              answer,
              leaderClock.getAsLong(),
              reply -> answered(lane, delivery, body.length(), reply));
          postWhatFits(lane);
        } catch (BadCall mismatch) {
          failed(
              lane, delivery, Backoff.shorten("the answer does not fit: " + mismatch.getMessage()));
        }
      }
    }
  }

  private void answered(Lane lane, Delivery delivery, int answerBytes, SubmissionReply reply) {
    lane.answeringCount--;
    lane.answeringBytes -= answerBytes;
    if (reply != null && (reply.isGap() || reply.status() == SubmissionReply.Status.COMMITTED)) {
      telemetry.count(reply.isGap() ? "answers_repeated" : "answers_committed", 1);
      release(lane, delivery);
      postWhatFits(lane);
    } else {
      failed(lane, delivery, Backoff.errorOf(reply));
    }
  }

  private void failed(Lane lane, Delivery delivery, String error) {
    telemetry.count("effects_failed", 1);
    if (lane.heldBytes > MAX_BYTES_IN_A_LANE / 2) {
      // Those that keep failing must leave room for the rest.
      release(lane, delivery);
      sweepWithin(Backoff.LONGEST_MILLIS);
    } else {
      delivery.lastError = error;
      delivery.retryAt = clock.now() + Backoff.millisAfter(++delivery.failures);
      lane.retries.add(delivery);
    }
  }
}
