package baton.conformance.differ;

import baton.abi.values.RunnerThread;
import baton.conformance.corpus.CorpusApplication;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;

/** Compares applications, each on a thread of its own, so that one that never ends is reported. */
public final class DifferCampaign {
  private DifferCampaign() {}

  public static ComparisonReport run(
      CorpusApplication application, LimitCoverage coverage, Duration timeout) {
    AtomicReference<String> running = new AtomicReference<>();
    FutureTask<ComparisonReport> task =
        new FutureTask<>(() -> Comparison.run(application, coverage, running::set));
    Thread thread = new RunnerThread(application.name(), task);
    thread.setDaemon(true);
    thread.start();
    try {
      return task.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException e) {
      return new ComparisonReport(
          application.name(),
          List.of(running.get() + ": never ended"),
          ComparisonReport.Counts.NONE);
    } catch (ExecutionException e) {
      throw new IllegalStateException(application.name() + ", " + running.get(), e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(e);
    }
  }
}
