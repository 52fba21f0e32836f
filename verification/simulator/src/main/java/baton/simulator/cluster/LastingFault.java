package baton.simulator.cluster;

/** The faults of a {@link LastingFaultSimulation}, under which pings are still answered. */
public enum LastingFault {
  /** No write to one worker's disk ends. */
  STALLED_DISK,
  /** The same on every member but one, or on all of them if a worker joins. */
  STALLED_DISKS,
  /** One worker loads no more code. */
  STALLED_LOAD,
  /** The paths to one worker drop large packets. */
  NARROW_TO,
  NARROW_FROM,
  /** Only those to its first port do, so even a large ping gets its pong. */
  NARROW_TO_FIRST_PORT,
  NARROW_FROM_FIRST_PORT,
  /** Only the path from one worker to another does. */
  NARROW_PAIR,
  CUT_PAIR,
  /** The clocks of a host jump, which has any share of the workers. */
  HOST_CLOCK,
  /** So do the log nodes'. */
  EVERY_CLOCK,
  /** Two live workers have one name. */
  TWIN,
  /** A joiner crashes whenever a plan is made, and starts again. */
  CRASHING_JOINER,
  /** Nothing from the leader reaches a joiner, from when it is first in a plan. */
  DEAF_JOINER,
  /** One worker has long transactions and a disk with much to do. It must keep its place. */
  BUSY_WORKER
}
