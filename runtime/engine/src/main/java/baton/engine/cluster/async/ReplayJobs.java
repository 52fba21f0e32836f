package baton.engine.cluster.async;

import baton.engine.cluster.port.Log;
import baton.engine.cluster.scheduling.SchedulerContext;
import baton.engine.replay.ReplayMember;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Gives a replay this worker's network, its log and its thread for replays. */
final class ReplayJobs implements ReplayMember.Ports {
  private final SchedulerContext context;
  private final AsyncPackets packets;
  private boolean isClosed;

  ReplayJobs(SchedulerContext context, AsyncPackets packets) {
    this.context = context;
    this.packets = packets;
  }

  @Override
  public void send(int worker, byte[] message) {
    packets.send(worker, AsyncPackets.TO_REPLAY_OWNER, message);
  }

  @Override
  public <T> void read(Function<Log, T> work, Consumer<T> done) {
    context.jobs().insist(_ -> work.apply(context.ports().log()), done);
  }

  /** A committed request cannot be quarantined, so one that fails here stops the process. */
  @Override
  public void run(Supplier<Runnable> work) {
    context.ports().platform().replay(() -> unlessClosed(work.get()));
  }

  void close() {
    isClosed = true;
  }

  private Runnable unlessClosed(Runnable event) {
    return () -> {
      if (!isClosed) {
        event.run();
      }
    };
  }
}
