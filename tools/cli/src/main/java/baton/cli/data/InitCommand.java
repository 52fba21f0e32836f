package baton.cli.data;

import baton.cli.compile.CompiledApplication;
import baton.command.Flags;
import baton.command.UsageException;
import baton.server.worker.Founder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code baton init}. */
@Command(
    name = "init",
    description =
        "Begins a new cluster in an empty log, for which it waits up to two minutes. Run it once, by hand.")
public final class InitCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "APP",
      converter = Flags.ClassPathConverter.class,
      description = "Sources, classes or a jar.")
  Path application;

  @Mixin LogOptions log = new LogOptions();

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (log.isBareNewName()) {
      throw new UsageException(
          "Give --log as HOST:PORT,..., or as ./%s for a new folder of `baton dev`."
              .formatted(log.where));
    }
    if (log.bucket.isGiven()) {
      throw new UsageException("Give --bucket to the workers. A new log has no base yet.");
    }
    byte[] code = CompiledApplication.compile(application);
    if (!log.write(empty -> Founder.foundIfEmpty(empty, code))) {
      throw new UsageException(
          "The log is not empty, and stays as it is. To change its application, use `baton deploy`."
              + " For another cluster, give other log nodes or a new --topic.");
    }
    spec.commandLine()
        .getOut()
        .println("The log holds a new cluster, which workers can now serve.");
    return 0;
  }
}
