package baton.cli.worker;

import baton.server.http.AdminSecret;
import baton.server.http.HttpServer;
import baton.server.http.HttpSettings;
import baton.server.worker.RunningWorker;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.util.concurrent.ExecutionException;
import org.slf4j.LoggerFactory;

/** What {@code dev} and {@code worker} both do once their worker runs. */
final class WorkerFrontEnd {
  private WorkerFrontEnd() {}

  static HttpServer overHttp(RunningWorker worker, HttpSettings settings) throws IOException {
    settings.secret().ifPresent(WorkerFrontEnd::save);
    var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    return HttpServer.start(settings, worker.backend(), registry);
  }

  /** A worker on a full disk still serves calls. */
  private static void save(AdminSecret secret) {
    try {
      secret.save();
    } catch (IOException failure) {
      LoggerFactory.getLogger(WorkerFrontEnd.class)
          .warn(
              "Cannot write {}, so this worker serves no admin route until it restarts: {}",
              secret.file(),
              failure.getMessage());
    }
  }

  /** Returns when the worker has left, and otherwise throws whatever stopped it. */
  static void awaitEnd(RunningWorker worker) throws Exception {
    try {
      worker.end().get();
    } catch (ExecutionException failure) {
      throw failure.getCause() instanceof Exception cause ? cause : failure;
    }
  }
}
