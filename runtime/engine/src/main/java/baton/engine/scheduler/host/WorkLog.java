package baton.engine.scheduler.host;

import baton.engine.run.KeptWork;
import baton.engine.run.StepExecutor;
import baton.engine.run.VersionLog;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.wire.WrittenVersion;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * What one thread of a host notes for its {@link KeptWork}. Every version leaves a host through
 * {@link #takeUnsaved}, or is {@link #shown}.
 */
final class WorkLog {
  /** A host has four threads at most, whose logs thus take half a budget. */
  private static final int LOGS_IN_A_BUDGET = 8;

  private final ActorContext context;
  private final StepExecutor executor;
  private final VersionLog versions;

  // Only the host's own thread notes batches.
  private LongArrayList batchesOfThisEpoch = new LongArrayList();
  private LongArrayList batchesOfTheLastEpoch = new LongArrayList();
  private long batchesFrom;

  /** A slow host keeps nothing, since it may be in the middle of a run when its generation ends. */
  WorkLog(ActorContext context, int host, StepExecutor executor) {
    this.context = context;
    this.executor = executor;
    boolean keeps = context.keepsWork() && !context.topology().isSlowHost(host);
    versions = new VersionLog(keeps ? context.budgets().budgetBytes() / LOGS_IN_A_BUDGET : 0);
  }

  /** Returns null if its owner has the latest, as it will from now on. */
  WrittenVersion takeUnsaved(HostedSlot slot) {
    WrittenVersion version = slot.takeUnsaved(executor);
    if (version != null) {
      add(slot, version.epoch(), version.stored());
    }
    return version;
  }

  /** Another host reads that value, which may be overwritten before it is ever saved. */
  void shown(HostedSlot slot, byte[] stored) {
    if (slot.unsavedEpoch != HostedSlot.SAVED) {
      add(slot, slot.unsavedEpoch, stored);
    }
  }

  /** Call it before anything of the batch runs. */
  void beginning(HostBatch batch) {
    if (versions.keptFrom() != Long.MAX_VALUE) {
      batchesOfThisEpoch.add(batch.batch.firstPosition());
    }
  }

  void endEpoch() {
    batchesOfTheLastEpoch.forEach((long first) -> batchesFrom = Math.max(batchesFrom, first + 1));
    batchesOfTheLastEpoch = batchesOfThisEpoch;
    batchesOfThisEpoch = new LongArrayList();
  }

  KeptWork with(List<WorkLog> encoders) {
    List<Long> batches = new ArrayList<>(batchesOfTheLastEpoch);
    batches.addAll(batchesOfThisEpoch);
    List<VersionLog> logs = new ArrayList<>(List.of(versions));
    encoders.forEach(each -> logs.add(each.versions));
    return new KeptWork(context.first().seedHigh(), batches, batchesFrom, logs);
  }

  private void add(HostedSlot slot, int epoch, byte[] stored) {
    int typeNumber = context.types().isRecord(slot.type) ? VersionLog.RECORD : slot.type.number();
    versions.add(typeNumber, slot.key, slot.written, epoch, stored);
  }
}
