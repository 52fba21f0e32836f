package baton.engine.cluster;

import baton.engine.batch.Reply;
import baton.engine.batch.Submission;
import baton.engine.cluster.port.Member;
import baton.engine.cluster.port.Ports;
import baton.engine.cluster.port.Settings;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * One worker. One thread calls every method, runs the events that jobs return, and gets every
 * callback. If any of that throws, the process must stop.
 */
public final class Worker {
  /**
   * @param code the compiled application that the process was started with, or null to run whatever
   *     the log holds
   */
  public Worker(Member self, Settings settings, byte[] code, Ports ports) {}

  /** Call it every {@link Settings#TICK_MILLIS}, in turn with the frames that have arrived. */
  public void tick() {}

  /** Call it after each run of events, before waiting for more. Work gathered so far moves on. */
  public void flush() {}

  public void receive(String fromAddress, byte[] frame) {}

  /** Nothing listens at that address. Report a refused connection, not a merely broken one. */
  public void refused(String address) {}

  /**
   * Calls back once, with a reply for each submission in order. A null reply means "retry": the
   * submission was refused or timed out, and may or may not run.
   */
  public void submit(List<Submission> submissions, Consumer<Reply[]> replies) {}

  /** Calls back with nothing once every worker runs that code, or else with the reason. */
  public void deploy(byte[] code, Consumer<Optional<String>> refusal) {}

  /** Hands this worker's partitions over, and calls back when the process may exit. */
  public void leave(Runnable left) {}

  public Status status() {
    return new Status(
        Status.Phase.JOINING, false, -1, List.of(), List.of(), "", Map.of(), Map.of());
  }
}
