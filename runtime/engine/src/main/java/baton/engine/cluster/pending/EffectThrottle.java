package baton.engine.cluster.pending;

import baton.engine.cluster.port.EffectReceivers;
import baton.engine.cluster.port.EffectReceivers.Allowance;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.Message;
import baton.engine.state.StateKey;
import baton.steps.PendingEffect;
import java.util.function.Consumer;

/** Decides how many effects of one class a worker may post now. */
final class EffectThrottle {
  private final String effectName;
  private final WorkerClock clock;
  private final EffectReceivers receivers;
  private final EffectPermits permits;
  private final Allowance allowance;
  private final boolean needsPermits;
  private final int maxPosted;
  private final int maxAnswering;
  private final PermitAccount account = new PermitAccount();
  private int permitsInHand;
  private int postedCount;
  private int answeringCount;
  private long answeringBytes;
  private long pausedUntil;

  EffectThrottle(
      String effectName,
      WorkerClock clock,
      EffectReceivers receivers,
      EffectPermits permits,
      int usualMaxPosted,
      int maxAnswering) {
    this.effectName = effectName;
    this.clock = clock;
    this.receivers = receivers;
    this.permits = permits;
    this.maxAnswering = maxAnswering;
    allowance = receivers.allowanceOf(effectName);
    needsPermits = !allowance.equals(Allowance.UNLIMITED);
    maxPosted = allowance.maxInFlight() == Allowance.ANY ? usualMaxPosted : allowance.maxInFlight();
  }

  boolean mayPost() {
    return room() > 0 && (!needsPermits || permitsInHand > 0);
  }

  void post(StateKey sender, PendingEffect effect, Consumer<EffectReceivers.Response> callback) {
    postedCount++;
    PermitAccount.Permit permit = needsPermits ? usePermit() : null;
    receivers.post(
        sender,
        effect,
        response -> {
          postedCount--;
          if (permit != null) {
            account.responded(permit, clock.realMillis());
          }
          callback.accept(response);
        });
  }

  /** Permits are never saved up, since they would then be used in a burst. */
  void granted(int count, Runnable posting) {
    account.received(count);
    permitsInHand = permits.isQuiet() ? 0 : count;
    posting.run();
    permitsInHand = 0;
  }

  void pauseFor(long millis) {
    pausedUntil = Math.max(pausedUntil, clock.now() + millis);
  }

  void answerSubmitted(int bytes) {
    answeringCount++;
    answeringBytes += bytes;
  }

  void answerEnded(int bytes) {
    answeringCount--;
    answeringBytes -= bytes;
  }

  void tick() {
    account.tick(clock.realMillis());
  }

  /** Tells the leader of any change in what this worker wants or has used. */
  void report(int readyCount) {
    if (needsPermits) {
      permits.reportIfChanged(
          new Message.PermitUse(
              effectName,
              allowance,
              permits.isQuiet() ? 0 : Math.min(readyCount, room()),
              account.receivedTotal(),
              account.spentTotal(),
              receivers.callsInFlight().getOrDefault(effectName, 0),
              account.backdatingMillis()));
    }
  }

  private PermitAccount.Permit usePermit() {
    permitsInHand--;
    return account.use(clock.realMillis());
  }

  private int room() {
    boolean mustWait =
        clock.now() < pausedUntil
            || answeringCount >= maxAnswering
            || answeringBytes >= EffectQueue.MAX_BYTES / 2;
    // The calls of earlier generations still load the receiver.
    int openCount = Math.max(postedCount, receivers.callsInFlight().getOrDefault(effectName, 0));
    return mustWait ? 0 : Math.max(0, maxPosted - openCount);
  }
}
