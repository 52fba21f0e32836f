package baton.cli.data;

import baton.command.UsageException;
import baton.engine.cluster.port.LogUnavailable;
import baton.server.archive.LogTrimmed;
import baton.server.backup.Backup;
import baton.server.backup.BackupFollower;
import baton.server.backup.BackupRefused;
import baton.server.backup.BackupStore;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code baton backup}. */
@Command(
    name = "backup",
    description =
        "Copies a running cluster's code, state and input, and prints the position that it reaches.")
public final class BackupCommand implements Callable<Integer> {
  private static final Duration PERIOD = Duration.ofSeconds(2);
  private static final Duration MAX_LAG = Duration.ofSeconds(10);

  @Mixin LogOptions log = new LogOptions();
  @Mixin StoreOptions stores = new StoreOptions();

  @Option(
      names = {"-o", "--output"},
      required = true,
      paramLabel = "BACKUP",
      description =
          "A folder, or s3://BUCKET/PREFIX. If it holds a backup already, only what is new is added.")
  String place;

  @Option(
      names = "--follow",
      description = "Go on adding to it every two seconds, and print each new position.")
  boolean follows;

  @Option(
      names = "--megabytes-per-second",
      paramLabel = "N",
      description = "The most that it reads from the log. Default: 50.")
  int megabytesPerSecond = 50;

  @Spec CommandSpec spec;

  /** When the last run that succeeded began. */
  private volatile long heldAsOfNanos;

  @Override
  public Integer call() throws IOException {
    if (megabytesPerSecond < 1) {
      throw new UsageException("--megabytes-per-second must be at least 1.");
    }
    BackupStore store = stores.at(place);
    long bytesPerSecond = 1_000_000L * megabytesPerSecond;
    if (follows) {
      return log.read(
          reader -> {
            try (BackupFollower follower = new BackupFollower(reader, store, bytesPerSecond)) {
              follow(follower);
              return 0;
            }
          });
    }
    reportFirst(log.read(reader -> Backup.take(reader, store, bytesPerSecond)));
    return 0;
  }

  /** A first run that fails is likely a mistake in the flags. Later it outlasts any outage. */
  private void follow(BackupFollower follower) throws IOException {
    PrintWriter notes = spec.commandLine().getErr();
    heldAsOfNanos = System.nanoTime();
    Backup.Result last = follower.catchUp();
    reportFirst(last);
    Thread watcher = Thread.ofPlatform().name("lag").daemon().start(() -> warnWhileBehind(notes));
    try {
      keepUp(follower, last);
    } finally {
      watcher.interrupt();
    }
  }

  /** It has its own thread, since a run that stalls says nothing. */
  private void warnWhileBehind(PrintWriter notes) {
    try {
      while (true) {
        Thread.sleep(MAX_LAG);
        Duration lag = Duration.ofNanos(System.nanoTime() - heldAsOfNanos);
        if (lag.compareTo(MAX_LAG) > 0) {
          notes.printf("The backup is behind: it may lack the last %d s.%n", lag.toSeconds());
        }
      }
    } catch (InterruptedException _) {
      // The command has ended.
    }
  }

  private void keepUp(BackupFollower follower, Backup.Result first) throws IOException {
    PrintWriter notes = spec.commandLine().getErr();
    Backup.Result last = first;
    for (long startNanos = heldAsOfNanos; !Thread.currentThread().isInterrupted(); ) {
      LockSupport.parkNanos(startNanos + PERIOD.toNanos() - System.nanoTime());
      startNanos = System.nanoTime();
      try {
        Backup.Result result = follower.catchUp();
        Duration lag = Duration.ofNanos(System.nanoTime() - heldAsOfNanos);
        heldAsOfNanos = startNanos;
        if (result.position() != last.position()
            || result.lastRequestPosition() != last.lastRequestPosition()
            || !result.deployPositions().equals(last.deployPositions())) {
          if (lag.compareTo(MAX_LAG) > 0) {
            notes.printf("The backup was up to %d s behind the cluster.%n", lag.toSeconds());
          }
          report(result, last.deployPositions().size());
          last = result;
        }
      } catch (BackupRefused lasting) {
        throw lasting;
      } catch (IOException | LogUnavailable | LogTrimmed passing) {
        notes.println("The backup is behind, and tries again: " + passing.getMessage());
      }
    }
  }

  private void reportFirst(Backup.Result result) {
    spec.commandLine().getErr().printf("Added %,d bytes to %s.%n", result.addedBytes(), place);
    report(result, 0);
  }

  private void report(Backup.Result result, int reportedDeployCount) {
    PrintWriter notes = spec.commandLine().getErr();
    result.deployPositions().stream()
        .skip(reportedDeployCount)
        .forEach(position -> notes.printf("There was a deploy after position %d.%n", position));
    if (result.hasGap()) {
      notes.println(
          "Some positions since the last run cannot be restored, since the log has been trimmed; raise keepFeedSeconds.");
    }
    if (result.lastRequestPosition() > result.position()) {
      notes.printf(
          "The cluster has stopped or stalled with positions open. The backup also holds all that was acknowledged above them, up to position %d; a restore without --to-position keeps that.%n",
          result.lastRequestPosition());
    }
    spec.commandLine().getOut().println(result.position());
  }
}
