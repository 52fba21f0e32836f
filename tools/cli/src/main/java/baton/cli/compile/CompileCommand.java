package baton.cli.compile;

import baton.command.Flags;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "compile", description = "Checks an application, and compiles it into steps.")
public final class CompileCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "APP",
      converter = Flags.ClassPathConverter.class,
      description =
          "Sources, classes, a jar, a Maven project, or a class path that starts with one of the first three.")
  private Path application;

  @Option(
      names = {"-o", "--output"},
      paramLabel = "OUT.jar",
      description = "Where to write the jar. Without it, the application is only checked.")
  private Path output;

  @Override
  public Integer call() throws IOException {
    byte[] jar = CompiledApplication.compile(application);
    if (output != null) {
      Files.createDirectories(output.toAbsolutePath().getParent());
      Files.write(output, jar);
    }
    return 0;
  }
}
