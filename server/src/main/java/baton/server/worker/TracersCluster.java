package baton.server.worker;

import baton.engine.batch.Reply;
import baton.engine.batch.Submission;
import baton.engine.cluster.control.Code;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.port.Log;
import baton.server.aborts.Tracer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Gives the tracer the deployed code from the log, and objects the way that operators get them. */
record TracersCluster(Engine engine, Releases releases, Log log) implements Tracer.Cluster {
  /** Connections have the numbers from zero on. */
  private static final long CLIENT = -7;

  @Override
  public Code code() {
    return releases.code();
  }

  @Override
  public byte[] jarOf(Code code) {
    return Blobs.read(log, code.receipt());
  }

  @Override
  public Reply inspect(Submission.Inspect entity, long patienceNanos) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    engine.post(worker -> worker.submit(CLIENT, List.of(entity), all -> reply.complete(all[0])));
    return reply.completeOnTimeout(null, patienceNanos, TimeUnit.NANOSECONDS).join();
  }
}
