package baton.engine.cluster.port;

import baton.engine.run.CrashMarker;
import baton.engine.run.HostKind;
import java.util.Optional;

/**
 * One {@link CrashMarker} for each thread that runs application code. They survive a crash of the
 * process, so that its next start can tell which requests were running.
 */
public interface CrashMarkers {
  /**
   * The worker's own thread comes first. It runs each request only briefly, so a request that it
   * was running at a crash is the likeliest cause.
   */
  int WORKER_THREAD = 0;

  int THREAD_COUNT = 1 + HostKind.values().length;

  static int threadOf(HostKind kind) {
    return 1 + kind.ordinal();
  }

  /** Nothing is set in it before {@link #forgetLastCrash}. */
  CrashMarker noteOf(int thread, long generation);

  /** What earlier processes on this machine left noted, if anything. */
  Optional<Crash> lastCrash();

  void forgetLastCrash();
}
