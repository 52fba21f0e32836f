package baton.simulator.cluster;

import java.util.EnumSet;
import java.util.Set;

/**
 * Everything that the simulator does to a cluster, including planned changes such as joins and
 * deploys.
 */
public enum Fault {
  KILL,
  POWER_LOSS,
  EMPTY_DISK,
  OLD_DISK,
  FULL_DISK,
  BLACKOUT,
  /** Stops all, and starts another number of workers, with empty disks and maybe other code. */
  REBUILD,
  FREEZE,
  SLOW_WORKER,
  ISOLATE,
  SPLIT,
  ONE_WAY_CUT,
  PAIR_CUT,
  FLAKY_NETWORK,
  CUT_FROM_LOG,
  LOG_OUTAGE,
  STREAM_OUTAGE,
  FLAKY_LOG,
  SLUGGISH_JOBS,
  JOIN,
  LEAVE,
  DEPLOY,
  STOP_ALL_WORKERS,
  CLOCK_JUMP,
  BUSY_THREAD,
  COLLECTOR_PAUSE;

  /** The faults that must not cause a change of generation. */
  static final Set<Fault> HARMLESS = EnumSet.of(CLOCK_JUMP, BUSY_THREAD, COLLECTOR_PAUSE);
}
