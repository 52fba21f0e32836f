package baton.engine.cluster.pending;

import baton.engine.cluster.layout.BroadcastTree;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.MemberChannel;
import baton.engine.cluster.wire.Message;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * One member's end of the exchange by which the leader grants the calls of limited classes.
 *
 * <p>A generation knows nothing of the calls of the one before, so it begins with a quiet second,
 * in which no permit is granted or used. A worker that has stood still, or doubts its generation,
 * may have been replaced, so it keeps quiet likewise.
 */
public final class EffectPermits {
  /** The usual period of a rate, and a little for the last calls of the generation before. */
  private static final long QUIET_MILLIS = 1_200;

  private final WorkerClock clock;
  private final MemberChannel channel;
  private final long longestGapMillis;
  private final Map<String, Message.PermitUse> lastReports = new HashMap<>();

  /** Only the leader has any. */
  private final Map<String, PermitLedger> ledgers = new TreeMap<>();

  private long lastTickMillis;
  private long quietUntilMillis;

  public EffectPermits(WorkerClock clock, MemberChannel channel, int silenceMillis) {
    this.clock = clock;
    this.channel = channel;
    longestGapMillis = silenceMillis / 2;
    lastTickMillis = clock.realMillis();
    quietUntilMillis = lastTickMillis + QUIET_MILLIS;
  }

  public void tick(boolean isServing) {
    long now = clock.realMillis();
    long elapsedMillis = now - lastTickMillis;
    lastTickMillis = now;
    if (!isServing || elapsedMillis > longestGapMillis) {
      quietUntilMillis = now + QUIET_MILLIS;
    }
    if (!isQuiet()) {
      ledgers.values().forEach(ledger -> ledger.refill(elapsedMillis));
      ledgers.forEach(this::grant);
    }
  }

  public void receive(int from, Message.PermitUse use) {
    PermitLedger ledger = ledgers.computeIfAbsent(use.effectName(), _ -> new PermitLedger());
    ledger.reported(from, use, clock.realMillis());
    if (!isQuiet()) {
      grant(use.effectName(), ledger);
    }
  }

  boolean isQuiet() {
    long now = clock.realMillis();
    return now < quietUntilMillis || now - lastTickMillis > longestGapMillis;
  }

  void reportIfChanged(Message.PermitUse use) {
    if (!use.equals(lastReports.put(use.effectName(), use))) {
      channel.send(BroadcastTree.LEADER, use);
    }
  }

  private void grant(String effectName, PermitLedger ledger) {
    for (PermitLedger.Grant grant : ledger.grant(clock.realMillis())) {
      channel.send(grant.worker(), new Message.Permits(effectName, grant.count()));
    }
  }
}
