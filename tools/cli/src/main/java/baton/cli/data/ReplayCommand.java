package baton.cli.data;

import baton.command.UsageException;
import baton.server.history.Allowance;
import baton.server.history.RequestReplay;
import baton.steps.bytes.MalformedBytes;
import baton.steps.run.SavedRequest;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code baton replay}. */
@Command(
    name = "replay",
    description =
        "Runs one past request again on the state that it saw, and prints what it did. It changes nothing, and sends no effect.")
public final class ReplayCommand implements Callable<Integer> {
  private static final int MAX_PORT = 65_535;

  @Parameters(
      paramLabel = "ID",
      arity = "0..1",
      description = "The request's ID, as `baton history` prints it.")
  String id;

  @Mixin PastOptions past = new PastOptions();

  @Option(
      names = "--save",
      paramLabel = "FILE",
      description = "Also write the request, its code and the entities that it saw to this file.")
  Path saveTo;

  @Option(
      names = "--file",
      paramLabel = "FILE",
      description =
          "Instead of an ID, run the request that --save wrote. This runs the code in that file.")
  Path file;

  @Option(
      names = "--debug",
      paramLabel = "PORT",
      description = "First wait for a Java debugger, on this port of 127.0.0.1.")
  Integer debugPort;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (file == null ? id == null : id != null || past.isGiven()) {
      throw new UsageException("Give either an ID with --log or --backup, or --file.");
    } else if (debugPort != null && (debugPort < 1 || debugPort > MAX_PORT)) {
      throw new UsageException(debugPort + " is not a port.");
    }
    SavedRequest request =
        file == null
            ? past.read(found -> RequestReplay.find(found, id, Allowance.ofACommand()))
            : read(file);
    if (saveTo != null) {
      Files.move(
          writeIn(saveTo.toAbsolutePath().getParent(), request),
          saveTo,
          StandardCopyOption.ATOMIC_MOVE);
    }
    if (debugPort != null) {
      return debug(request);
    }
    spec.commandLine()
        .getOut()
        .println(PastOptions.onRunnerThread(() -> RequestReplay.run(request)));
    return 0;
  }

  private static SavedRequest read(Path file) throws IOException {
    try {
      return SavedRequest.from(Files.readAllBytes(file));
    } catch (MalformedBytes wrong) {
      throw new UsageException(file + ": " + wrong.getMessage() + ".", wrong);
    }
  }

  /** A process of its own runs only this request, so no other one meets a breakpoint. */
  private int debug(SavedRequest request) throws IOException, InterruptedException {
    Path saved = writeIn(Path.of(System.getProperty("java.io.tmpdir")), request);
    saved.toFile().deleteOnExit();
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(option -> !option.startsWith("-XX:AOTCache")) // A debugger cannot use one.
        .forEach(command::add);
    command.add(
        "-agentlib:jdwp=transport=dt_socket,server=y,suspend=y,quiet=y,address=127.0.0.1:"
            + debugPort);
    command.addAll(
        List.of(
            "-cp",
            System.getProperty("java.class.path"),
            "baton.cli.Main",
            "replay",
            "--file",
            saved.toString()));
    Process child = new ProcessBuilder(command).inheritIO().start();
    Runtime.getRuntime().addShutdownHook(new Thread(child::destroyForcibly));
    spec.commandLine().getErr().printf("Waiting for a debugger at 127.0.0.1:%d.%n", debugPort);
    return child.waitFor();
  }

  /** Only its owner can read the file, which holds entities and the seed of random numbers. */
  private static Path writeIn(Path folder, SavedRequest request) throws IOException {
    return Files.write(Files.createTempFile(folder, "baton-request-", null), request.toBytes());
  }
}
