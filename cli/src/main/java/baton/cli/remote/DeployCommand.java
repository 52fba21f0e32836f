package baton.cli.remote;

import baton.cli.compile.CompiledApplication;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code baton deploy}. */
@Command(
    name = "deploy",
    description =
        "Switches a running cluster to new code between two batches, unless that would strand"
            + " stored data.")
public final class DeployCommand implements Callable<Integer> {
  @Parameters(paramLabel = "APP", description = "Sources, classes or a jar.")
  Path application;

  @Mixin Destination destination = new Destination();
  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    AdminClient admin = new AdminClient(destination);
    byte[] jar = CompiledApplication.compile(application);
    spec.commandLine().getOut().println(admin.change("/v1/admin/deploy", jar));
    return 0;
  }
}
