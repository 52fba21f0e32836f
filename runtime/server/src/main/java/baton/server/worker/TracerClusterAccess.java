package baton.server.worker;

import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.control.DeployedCode;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.port.Log;
import baton.server.aborts.AbortTracer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Gives the tracer the deployed code from the log, and objects the way that operators get them. */
record TracerClusterAccess(EngineThread engine, CodeVersions codeVersions, Log log)
    implements AbortTracer.Cluster {
  /** Connections have the numbers from zero on. */
  private static final long CLIENT = -7;

  @Override
  public DeployedCode code() {
    return codeVersions.code();
  }

  @Override
  public byte[] jarOf(DeployedCode code) {
    return Blobs.read(log, code.blobRef());
  }

  @Override
  public SubmissionReply inspect(Submission.Inspect entity, long timeoutNanos) {
    CompletableFuture<SubmissionReply> reply = new CompletableFuture<>();
    engine.post(worker -> worker.submit(CLIENT, List.of(entity), all -> reply.complete(all[0])));
    return reply.completeOnTimeout(null, timeoutNanos, TimeUnit.NANOSECONDS).join();
  }
}
