package baton.cli.worker;

import baton.cli.cluster.ClusterFolder;
import baton.cli.cluster.FolderOrigin;
import baton.cli.cluster.KeptEffectSettings;
import baton.cli.compile.CompiledApplication;
import baton.cli.effects.EffectOptions;
import baton.cli.remote.ConsentOptions;
import baton.cli.worker.Reloader.Reload;
import baton.command.Flags;
import baton.command.NativeLibraries;
import baton.command.UsageException;
import baton.compiler.diagnostics.CompileFailed;
import baton.engine.cluster.code.DeployRequest;
import baton.engine.cluster.code.DeployResult;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.storage.ReadBack;
import baton.engine.cluster.storage.Witness;
import baton.server.disk.HashDisk;
import baton.server.effects.Webhooks;
import baton.server.filelog.FileLog;
import baton.server.http.HttpSettings;
import baton.server.net.Address;
import baton.server.worker.Founder;
import baton.server.worker.MappedCrashMarkers;
import baton.server.worker.MemoryBounds;
import baton.server.worker.RunningWorker;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code baton dev}: the engine of a cluster, with one worker and the log in a file. */
@Command(
    name = "dev",
    description = "Serves an application from one durable process, and reloads it when it changes.")
public final class DevCommand implements Callable<Integer> {
  private static final String NAME = "dev";

  private static final int RELOAD_MILLIS = 300;
  private static final String WAYS_ON =
      "`baton dev` takes the flags of a deploy as it starts. Another --dir starts with no data.";

  @Parameters(
      paramLabel = "APP",
      converter = Flags.ClassPathConverter.class,
      description = "Sources, classes or a jar.")
  Path application;

  @Option(names = "--dir", paramLabel = "DIR", description = "The data. Default: baton-data.")
  Path folder = Path.of("baton-data");

  /** These count for the deploy at the start, and not for the edits that follow it. */
  @Mixin ConsentOptions consent = new ConsentOptions();

  @Mixin HttpOptions http = new HttpOptions();
  @Mixin TuningOptions tuning = new TuningOptions();
  @Mixin EffectOptions effects = new EffectOptions();
  @Mixin SpanOptions spans = new SpanOptions();

  @Override
  public Integer call() throws Exception {
    HttpSettings httpSettings = http.settings(folder);
    KeptEffectSettings keptEffects = new KeptEffectSettings(folder);
    keptEffects.mergeWith(effects);
    Webhooks webhooks = effects.webhooks();
    URI collector = spans.collector();
    Settings settings = tuning.applyTo(MemoryBounds.settings(), 1);
    Address address = HttpOptions.addressOf(httpSettings);
    Flags.requireFreePorts(address, 1);
    CompiledApplication.fingerprint(application); // A wrong path should leave no folder behind.
    ClusterFolder.requireNoCluster(folder);
    ClusterFolder.requireNoInnerLog(folder);
    NativeLibraries.load();
    try (Closeable _ = WorkerFolder.take(folder)) {
      WorkerFolder.requireTokensKnown(folder, http);
      http.followIssuer();
      effects.addTo(http.protections()).keepIn(folder);
      FileLog log = new FileLog(folder.resolve("log")); // First, since damage must change nothing.
      keptEffects.save();
      FolderOrigin.noteStart(folder.toRealPath(), false);
      webhooks.receivers().ignoreThoseSetBefore(FolderOrigin.copiedAtMillis(folder));
      FutureTask<CompiledApplication> compiled =
          new FutureTask<>(() -> CompiledApplication.in(folder, application));
      Thread.ofPlatform().name("compile").daemon().start(compiled);
      HashDisk disk =
          HashDisk.open(
              folder.resolve("store"),
              MemoryBounds.diskBytes(),
              doomed -> Witness.requireReplaceable(doomed, log, new ReadBack(log), NAME));
      byte[] code = codeOf(compiled);
      if (!Witness.holdsState(disk)) { // Otherwise the log was lost, and the worker says so.
        Founder.foundIfEmpty(log, code);
      }
      RunningWorker worker =
          RunningWorker.alone(
              NAME,
              new RunningWorker.Parts(
                  settings,
                  log,
                  () -> OptionalLong.of(System.currentTimeMillis()),
                  disk,
                  new MappedCrashMarkers(folder.resolve("visits")),
                  webhooks,
                  collector));
      // The data may be that of an earlier version, whose code must not answer any new call.
      CompletableFuture<DeployResult> first =
          worker
              .raiseVersion()
              .thenCompose(
                  _ ->
                      worker.deploy(
                          new DeployRequest(
                              code, consent.acceptedLosses(), DeployRequest.Mode.SWITCH)));
      CompletableFuture.anyOf(first, worker.end().exceptionally(reportedBelow -> null)).get();
      if (first.isDone()) {
        requireAccepted(first.get());
        WorkerFrontEnd.overHttp(worker, httpSettings);
        System.out.printf("Serving %s at %s://%s%n", application, httpSettings.scheme(), address);
        // Others may be able to read a file that the output goes to.
        httpSettings
            .secret()
            .filter(_ -> System.console() != null && System.console().isTerminal())
            .map(secret -> secret.consoleLink(httpSettings.scheme() + "://" + address))
            .ifPresent(link -> System.out.println("Its console is at " + link));
      }
      reloadUntilEnd(worker, new Reload(compiled.get().fingerprint(), first));
      WorkerFrontEnd.awaitEnd(worker);
    }
    return 0;
  }

  private static byte[] codeOf(FutureTask<CompiledApplication> compiled) throws Exception {
    try {
      return Files.readAllBytes(compiled.get().jar());
    } catch (ExecutionException failure) {
      throw failure.getCause() instanceof Exception cause ? cause : failure;
    }
  }

  private static void requireAccepted(DeployResult result) {
    if (result.refusal().isPresent()) {
      throw new UsageException(
          "This application cannot replace the one in the log. %s%n%s"
              .formatted(result.refusal().get(), WAYS_ON));
    }
    result.changes().forEach(System.out::println);
  }

  private void reloadUntilEnd(RunningWorker worker, Reload first) throws InterruptedException {
    Reloader reloader = new Reloader(application, first, () -> reload(worker));
    for (; !worker.end().isDone(); Thread.sleep(RELOAD_MILLIS)) {
      try {
        reloader.look();
      } catch (IOException | UncheckedIOException beingSaved) {
        // An editor is replacing a file; the next look will find it.
      }
    }
  }

  /** What it compiles may be newer than what was last seen. */
  private Optional<Reload> reload(RunningWorker worker) {
    try {
      CompiledApplication compiled = CompiledApplication.in(folder, application);
      var deploy =
          worker
              .deploy(new DeployRequest(Files.readAllBytes(compiled.jar())))
              .thenAccept(this::reloaded);
      return Optional.of(new Reload(compiled.fingerprint(), deploy));
    } catch (IOException | CompileFailed | UsageException failure) {
      keepOldCode(failure.getMessage());
      return Optional.empty();
    }
  }

  private void reloaded(DeployResult result) {
    if (result.refusal().isPresent()) {
      keepOldCode(result.refusal().get() + System.lineSeparator() + WAYS_ON);
    } else {
      result.changes().forEach(System.out::println);
      System.out.println("Reloaded " + application);
    }
  }

  private static void keepOldCode(String reason) {
    System.err.println(reason);
    System.err.println("Still serving the previous code.");
  }
}
