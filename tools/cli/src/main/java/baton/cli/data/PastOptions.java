package baton.cli.data;

import baton.abi.values.RunnerThread;
import baton.command.TopicOptions;
import baton.command.UsageException;
import baton.server.archive.LogPast;
import baton.server.archive.Past;
import baton.server.backup.BackupPast;
import baton.server.history.HistoryRefused;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags that say where past requests are looked for: in a log, or in a backup. */
final class PastOptions {
  @Option(
      names = {"--log", "--kafka"},
      paramLabel = "LOG",
      description = "The log nodes, as HOST:PORT,..., or the --dir of `baton dev`.")
  String log;

  @Option(
      names = "--backup",
      paramLabel = "BACKUP",
      description = "Instead, a folder or s3://BUCKET/PREFIX.")
  String backup;

  @Mixin TopicOptions topic = new TopicOptions();

  @Mixin BucketOptions bucket = new BucketOptions();

  @Mixin StoreOptions stores = new StoreOptions();

  boolean isGiven() {
    return log != null || backup != null;
  }

  <T> T read(LogOptions.Work<Past, T> work) throws IOException, InterruptedException {
    if ((log == null) == (backup == null)) {
      throw new UsageException("Give either --log or --backup.");
    }
    return onRunnerThread(
        () -> {
          if (backup != null) {
            return work.with(new BackupPast(stores.at(backup)));
          }
          LogOptions options = new LogOptions();
          options.where = log;
          options.topic = topic;
          options.bucket = bucket;
          return options.read(reader -> work.with(new LogPast(reader)));
        });
  }

  /** The application's code needs such a thread's stack. */
  static <T> T onRunnerThread(Callable<T> work) throws IOException, InterruptedException {
    FutureTask<T> task = new FutureTask<>(work);
    new RunnerThread("replay", task).start();
    try {
      return task.get();
    } catch (ExecutionException failed) {
      switch (failed.getCause()) {
        case HistoryRefused refusal -> throw new UsageException(refusal.getMessage(), refusal);
        case UncheckedIOException failure -> throw failure.getCause();
        case IOException failure -> throw failure;
        case RuntimeException failure -> throw failure;
        default -> throw new IllegalStateException(failed);
      }
    }
  }
}
