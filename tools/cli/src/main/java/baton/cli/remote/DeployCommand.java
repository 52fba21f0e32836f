package baton.cli.remote;

import static java.nio.charset.StandardCharsets.UTF_8;

import baton.cli.compile.CompiledApplication;
import baton.command.Flags;
import baton.command.UsageException;
import baton.compiler.Compiler;
import baton.compiler.application.ApplicationReader;
import baton.compiler.diagnostics.CompileFailed;
import baton.compiler.diagnostics.Rule;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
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
    String shown = isDryRun ? "" : preview(admin, jar);
    PrintWriter out = spec.commandLine().getOut();
    out.append(shown).flush();
    String message = post(admin, isDryRun ? "dry-run" : null, jar) + "\n";
    out.append(message.startsWith(shown) ? message.substring(shown.length()) : message).flush();
    return 0;
  }

  /**
   * The lines that say what will change, and whether it can be undone. A refusal is left to the
   * deploy itself, which may yet join one that is under way.
   */
  private String preview(AdminClient admin, byte[] jar) throws IOException, InterruptedException {
    try {
      String lines = post(admin, "preview", jar);
      return lines.isEmpty() ? "" : lines + "\n";
    } catch (UsageException failure) {
      if (failure.getCause() != null) { // No worker has answered.
        throw failure;
      }
      return "";
    }
  }

  /** The mode is null for a real deploy. */
  private String post(AdminClient admin, String mode, byte[] jar)
      throws IOException, InterruptedException {
    boolean hasTimeout = connection.timeoutSeconds != null;
    return hasTimeout ? admin.change(path(mode), jar) : admin.changeHoweverLong(path(mode), jar);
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

  private String path(String mode) {
    StringJoiner path =
        new StringJoiner("&", "/v1/admin/deploy?", "").setEmptyValue("/v1/admin/deploy");
    if (mode != null) {
      path.add(mode);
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
