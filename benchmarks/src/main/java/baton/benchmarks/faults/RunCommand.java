package baton.benchmarks.faults;

import baton.benchmarks.cluster.ClusterOptions;
import baton.benchmarks.cluster.HttpGets;
import baton.benchmarks.cluster.TargetCluster;
import baton.benchmarks.drive.SendOptions;
import baton.command.UsageException;
import baton.workloads.WorkloadSize;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "run",
    sortOptions = false,
    description =
        "Drives an empty cluster, records every reply, and checks the record. `benchmarks/faults/run.py requests` adds the faults.")
final class RunCommand implements Callable<Integer> {
  private static final int USUAL_LOAD_SECONDS = 20;
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  @Spec CommandSpec spec;
  @Mixin ApplicationUnderTest application;

  @Option(
      names = "--requests",
      paramLabel = "FILE",
      description =
          "What to send to APP: one entry of /v1/batch a line, with a \"phase\" number and, where faults should strike, \"load\": true.")
  Path requests;

  @Option(
      names = "--answer",
      paramLabel = "CLASS=JSON",
      description =
          "Receive the effects of that class, and answer so; {n} becomes a new number each time. Repeatable, also for one class.")
  List<String> answers = List.of();

  @Option(
      names = "--receiver-port",
      paramLabel = "P",
      description = "Receive effects on this port of loopback, for workers that others start.")
  int receiverPort;

  @Option(
      names = "--rate",
      paramLabel = "R",
      description = "Load requests a second; 0 is flat out (default: 1000).")
  int rate = 1_000;

  @Option(
      names = "--count",
      paramLabel = "N",
      description = "Load requests of a profile (default: enough for 20 s).")
  int count;

  @Option(
      names = "--scale",
      paramLabel = "X",
      description =
          "The profile's population. A small one makes requests collide (default: 0.0001).")
  double scale = 0.0001;

  @Option(
      names = "--batch",
      paramLabel = "N",
      description = "The most requests in one HTTP call; 1 makes single calls (default: 100).")
  int batchSize = SendOptions.LARGEST_BATCH;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Decides the requests (default: a new one).")
  long seed = new SecureRandom().nextLong(1L << 48);

  @Option(names = "--record-only", description = "Leave the checking to `baton faults check`.")
  boolean recordOnly;

  @Option(
      names = "--wait-after-load",
      description = "Read nothing back until the standard input is closed, so that faults can end.")
  boolean waitsAfterLoad;

  @Mixin ClusterOptions where;

  private PrintWriter console;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if ((application.app == null) != (requests == null)) {
      throw new UsageException("Give APP together with --requests, or neither and a --profile.");
    }
    if (batchSize < 1 || rate < 0 || count < 0) {
      throw new UsageException("--batch must be above 0, and --rate and --count not below.");
    }
    if (!answers.isEmpty()
        && receiverPort == 0
        && !(where.isLocalCluster() && where.startsItsOwn())) {
      throw new UsageException(
          "--answer needs a cluster that this command starts, with --workers, or --receiver-port.");
    }
    console = spec.commandLine().getOut();
    Script script = script();
    console.printf("Seed %d. Opening the cluster.%n", seed);
    Files.createDirectories(application.history.toAbsolutePath().getParent());
    try (Receiver receiver = new Receiver(answers, receiverPort, seed)) {
      where.addWorkerFlags(receiver.workerFlags());
      record(script, receiver);
    }
    console.println("Recorded in " + application.history);
    return recordOnly ? 0 : application.check(console);
  }

  private void record(Script script, Receiver receiver) throws IOException, InterruptedException {
    try (TargetCluster cluster = where.open(application.app());
        Recorder recorder = new Recorder(cluster.urls(), application.history, batchSize, seed)) {
      HttpGets.awaitReady(cluster.urls(), START_TIMEOUT);
      if (!application.mayHaveWakesOrAnswers()) {
        play(script, recorder);
        return;
      }
      try (FeedFollower feed = new FeedFollower(cluster.urls(), recorder::record)) {
        play(script, recorder);
        console.println("Waiting for the timers and effects that are due");
        JsonNode last = recorder.latest();
        recorder.record(Map.of("kind", "settled", "position", last.path("position").longValue()));
        feed.awaitTries(last.path("time").longValue(), receiver.types());
        // In this order, the feed has the sender of every delivery.
        receiver.stop().forEach(recorder::record);
        feed.catchUp();
      }
    }
  }

  private Script script() throws IOException {
    if (requests != null) {
      return Script.read(requests);
    }
    int usual = Math.max(1_000, rate) * USUAL_LOAD_SECONDS;
    int chosen = count > 0 ? count : usual;
    return Script.of(application.profile.workload(WorkloadSize.of(seed, scale, chosen)), chosen);
  }

  /** Stops early if requests go unanswered, which the check will then report. */
  private void play(Script script, Recorder recorder) throws IOException, InterruptedException {
    long loadsLeft = script.parts().stream().filter(Script.Part::isLoad).count();
    for (Script.Part part : script.parts()) {
      console.println((part.isLoad() ? "Sending the load: " : "Sending: ") + part.name());
      if (recorder.send(part, part.isLoad() ? rate : 0).join() > 0) {
        return;
      }
      if (part.isLoad() && --loadsLeft == 0 && waitsAfterLoad) {
        console.println("The load has ended. The rest follows once the standard input is closed.");
        System.in.transferTo(OutputStream.nullOutputStream());
      }
    }
    console.println("Sending: every request again");
    recorder.send(recorder.askingAgain(), 0).join();
  }
}
