package baton.cli.remote;

import static java.nio.charset.StandardCharsets.UTF_8;

import baton.cli.compile.CompiledApplication;
import baton.command.Flags;
import baton.compiler.Compiler;
import baton.compiler.application.ApplicationReader;
import baton.compiler.diagnostics.CompileFailed;
import baton.compiler.diagnostics.Rule;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code baton deploy}. */
@Command(
    name = "deploy",
    description =
        "Switches a running cluster to new code between two batches, and prints what changes. It refuses to lose stored data unless told to.")
public final class DeployCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "APP",
      converter = Flags.ClassPathConverter.class,
      description = "Sources, classes or a jar.")
  Path application;

  @Option(names = "--dry-run", description = "Only say what would change, and whether it may.")
  boolean isDryRun;

  @Mixin ConsentOptions consent = new ConsentOptions();
  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    AdminClient admin = new AdminClient(connection);
    byte[] jar = compile(admin);
    boolean hasTimeout = connection.timeoutSeconds != null;
    String message = hasTimeout ? admin.change(path(), jar) : admin.changeHoweverLong(path(), jar);
    spec.commandLine().getOut().println(message);
    return 0;
  }

  /**
   * The first deploy over outdated code must be of its own class files, which the cluster checks.
   * So those are compiled even if they break a rule that is newer than they are.
   */
  private byte[] compile(AdminClient admin) throws IOException, InterruptedException {
    try {
      return CompiledApplication.compile(application);
    } catch (CompileFailed failure) {
      if (consent.isEdited
          || failure.errors().isEmpty()
          || failure.errors().stream().anyMatch(error -> error.rule() != Rule.STRING_IDENTITY)
          || !hasOutdatedCode(admin)) {
        throw failure;
      }
      return Compiler.recompileAloud(() -> ApplicationReader.read(application), System.err).jar();
    }
  }

  private static boolean hasOutdatedCode(AdminClient admin)
      throws IOException, InterruptedException {
    return new ObjectMapper()
        .readTree(admin.get("/v1/admin/status"))
        .path("hasOutdatedCode")
        .asBoolean();
  }

  private String path() {
    StringJoiner path =
        new StringJoiner("&", "/v1/admin/deploy?", "").setEmptyValue("/v1/admin/deploy");
    if (isDryRun) {
      path.add("dry-run");
    }
    if (consent.isEdited) {
      path.add("edited");
    }
    consent.dropped.forEach(field -> path.add("drop=" + URLEncoder.encode(field, UTF_8)));
    consent.leftEmpty.forEach(field -> path.add("leave-empty=" + URLEncoder.encode(field, UTF_8)));
    consent.droppedWaits.forEach(wait -> path.add("drop-wait=" + URLEncoder.encode(wait, UTF_8)));
    return path.toString();
  }
}
