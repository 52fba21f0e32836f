package baton.cli.compile;

import baton.command.Flags;
import baton.command.UsageException;
import baton.compiler.Compiler;
import baton.compiler.application.ApplicationReader;
import baton.compiler.explain.Explanation;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "explain",
    description = "Shows the steps, the live values at each split, and the routing.")
public final class ExplainCommand implements Callable<Integer> {
  enum Format {
    TEXT,
    MERMAID
  }

  @Spec private CommandSpec spec;

  @Parameters(
      index = "0",
      paramLabel = "APP",
      converter = Flags.ClassPathConverter.class,
      description = "A folder of sources or classes, or a jar.")
  private Path application;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "Class.method",
      description = "Shows only this method and what it calls.")
  private String method;

  @Option(names = "--format", description = "text (the default), or mermaid for a diagram.")
  private Format format = Format.TEXT;

  @Override
  public Integer call() throws IOException {
    if (CompiledApplication.isCompiled(application)) {
      throw new UsageException(
          application + " is compiled already. Explain its sources or classes.");
    }
    Explanation explanation =
        Compiler.compileAloud(() -> ApplicationReader.read(application), System.err).explanation();
    if (method != null && !explanation.knows(method)) {
      throw new UsageException(
          "The application has no method " + method + ". Name one as Class.method.");
    }
    PrintWriter out = spec.commandLine().getOut();
    out.print(format == Format.TEXT ? explanation.text(method) : explanation.mermaid(method));
    out.flush();
    return 0;
  }
}
