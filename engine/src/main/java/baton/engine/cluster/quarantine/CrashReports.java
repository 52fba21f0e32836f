package baton.engine.cluster.quarantine;

import baton.engine.cluster.port.Crash;
import baton.engine.cluster.port.Halt;
import baton.engine.cluster.port.Notice;
import baton.engine.cluster.support.Environment;
import baton.engine.schedule.objects.VisitFailure;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Optional;

/**
 * This worker's crash that the log may not have yet. There is one at most, since no request runs
 * until it is logged. It outlives generations.
 */
public final class CrashReports {
  private final Environment environment;
  private Optional<Crash> unlogged;

  public CrashReports(Environment environment) {
    this.environment = environment;
    unlogged = environment.effects.visitNotes().lastCrash();
  }

  /** The generation must end, but the process need not, unless it is the machine that failed. */
  public void failed(VisitFailure failure, long generation) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof Halt halt) {
        throw halt;
      }
    }
    StringWriter trace = new StringWriter();
    failure.getCause().printStackTrace(new PrintWriter(trace));
    environment.notice(
        Notice.REQUEST_FAILED, failure.getMessage() + " with " + trace.toString().strip());
    Crash.Suspect suspect = new Crash.Suspect(failure.requestId(), failure.workflow());
    unlogged = Optional.of(new Crash(generation, List.of(suspect)));
  }

  Optional<Crash> unlogged() {
    return unlogged;
  }

  void logged() {
    unlogged = Optional.empty();
    environment.effects.visitNotes().forgetLastCrash();
  }
}
