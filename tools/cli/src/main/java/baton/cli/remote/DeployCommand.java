package baton.cli.remote;

import static java.nio.charset.StandardCharsets.UTF_8;

import baton.cli.compile.CompiledApplication;
import baton.command.Flags;
import baton.command.UsageException;
import baton.compiler.Compiler;
import baton.compiler.application.ApplicationReader;
import baton.compiler.diagnostics.CompileFailed;
import baton.compiler.diagnostics.Rule;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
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
    JsonNode preview = isDryRun ? MissingNode.getInstance() : preview(admin, jar);
    String shown = linesOf(preview);
    PrintWriter out = spec.commandLine().getOut();
    out.append(shown).flush();
    String message = linesOf(post(admin, isDryRun ? "dry-run" : overCodeOf(preview, admin), jar));
    out.append(message.startsWith(shown) ? message.substring(shown.length()) : message).flush();
    return 0;
  }

  private static String linesOf(JsonNode answer) {
    String lines = answer.path("message").asText();
    return lines.isEmpty() ? "" : lines + "\n";
  }

  /** A post may arrive late, so it names the code that it is to replace. */
  private static String overCodeOf(JsonNode preview, AdminClient admin)
      throws IOException, InterruptedException {
    String hash = preview.path("replaces").asText();
    if (hash.isEmpty()) {
      hash = new ObjectMapper().readTree(admin.get("/v1/admin/status")).path("codeHash").asText();
    }
    return "replaces=" + URLEncoder.encode(hash, UTF_8);
  }

  /**
   * The answer that says what will change, and whether it can be undone. A refusal is left to the
   * deploy itself, which may yet join one that is under way.
   */
  private JsonNode preview(AdminClient admin, byte[] jar) throws IOException, InterruptedException {
    try {
      return post(admin, "preview", jar);
    } catch (UsageException failure) {
      if (failure.getCause() != null) { // No worker has answered.
        throw failure;
      }
      return MissingNode.getInstance();
    }
  }

  /** The query has the flags and that parameter. */
  private JsonNode post(AdminClient admin, String parameter, byte[] jar)
      throws IOException, InterruptedException {
    boolean hasTimeout = connection.timeoutSeconds != null;
    String path = path(parameter);
    return new ObjectMapper()
        .readTree(hasTimeout ? admin.post(path, jar) : admin.postHoweverLong(path, jar));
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

  private String path(String parameter) {
    StringJoiner path = new StringJoiner("&", "/v1/admin/deploy?", "");
    path.add(parameter);
    if (consent.isEdited) {
      path.add("edited");
    }
    consent.dropped.forEach(field -> path.add("drop=" + URLEncoder.encode(field, UTF_8)));

    consent.droppedWaits.forEach(wait -> path.add("drop-wait=" + URLEncoder.encode(wait, UTF_8)));
    return path.toString();
  }
}
