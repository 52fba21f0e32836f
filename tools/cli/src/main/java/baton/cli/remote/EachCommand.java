package baton.cli.remote;

import baton.client.BatonClient;
import baton.client.ClientSettings;
import baton.command.Launcher;
import baton.command.TokenFiles;
import baton.command.UsageException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code baton each}. */
@Command(
    name = "each",
    description =
        "Calls a workflow on every entity of a class, or for every line of a file. The same command resumes, and runs nothing twice.")
public final class EachCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "Class.method")
  String workflow;

  @Parameters(
      index = "1..*",
      paramLabel = "ARG",
      description = "An argument of every call: a JSON value, or else a string.")
  List<String> arguments = new ArrayList<>();

  @Option(
      names = "--job",
      required = true,
      paramLabel = "JOB",
      description =
          "Names this work; request IDs are made from it. Use a UUIDv7 on a cluster that expires IDs.")
  String name;

  @Option(names = "--rate", paramLabel = "N", description = "Make at most N calls a second.")
  Double rate;

  @Option(
      names = "--from",
      paramLabel = "FILE",
      description =
          "Make one call for each line: a key, or for a static workflow its JSON arguments.")
  Path file;

  @Option(
      names = "--no-heading",
      description = "The file's first line is a key, even if its entity is gone.")
  boolean hasNoHeading;

  @Option(
      names = "--admin-token-file",
      paramLabel = "FILE",
      description = "Holds the token for listing a class. Or set BATON_ADMIN_TOKEN.")
  Path adminTokenFile;

  @Mixin ConnectionOptions connection = new ConnectionOptions();
  private CommandSpec spec;

  /** Or an argument such as "-hello" would be taken for -h. */
  @Spec
  void setSpec(CommandSpec spec) {
    this.spec = spec;
    spec.parser().posixClusteredShortOptionsAllowed(false);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    String[] names = workflow.split("\\.", -1);
    if (names.length != 2 || workflow.contains("/")) {
      throw new UsageException("Name the workflow as Class.method.");
    } else if (name.isBlank()) {
      throw new UsageException("--job needs a name.");
    } else if (rate != null && !(rate >= 1e-6 && rate < Double.POSITIVE_INFINITY)) {
      throw new UsageException("--rate must be a number above zero.");
    }
    ClientSettings settings = connection.settings(TokenFiles.CALL_VARIABLE);
    AdminClient cluster = clientWith(settings);
    BulkJob job;
    try {
      job = jobOf(cluster, names[0], names[1]);
    } catch (OutOfMemoryError tooMany) {
      throw new UsageException(
          "Nothing was run. The job does not fit this command's memory: give it a file of under 1 GB, or more heap with BATON_JAVA_OPTS=-Xmx.",
          tooMany);
    }
    check(job, cluster);
    BitSet earlier = EarlierCalls.of(job, cluster);
    PrintWriter out = spec.commandLine().getOut();
    try (BatonClient client = new BatonClient(settings.withDeadline(cluster.timeout()))) {
      JobRunner runner =
          new JobRunner(
              job,
              client,
              this::exists,
              earlier,
              rate,
              hasNoHeading,
              out,
              spec.commandLine().getErr());
      return runner.run(cluster) ? 0 : Launcher.FAILED;
    }
  }

  private BulkJob jobOf(AdminClient cluster, String className, String method)
      throws IOException, InterruptedException {
    JsonNode paths = ArgumentText.read(cluster.get("/v1/openapi.json")).path("paths");
    List<String> classes = classesWith(paths, className, method, file == null);
    if (!classes.isEmpty()) {
      List<BulkJob.Item> items = entityItems(cluster, classes, className, method);
      return new BulkJob(
          name, className, method, items, file == null ? classes : List.of(className));
    } else if (!paths.has("/v1/call/%s/%s".formatted(className, method))) {
      throw new UsageException("There is no workflow " + workflow + ".");
    } else if (file == null || !arguments.isEmpty()) {
      throw new UsageException(
          workflow
              + " is static, so give it no ARG, and --from a file with each call's arguments.");
    }
    return new BulkJob(name, className, method, new JobFile(file).arguments());
  }

  /** The concrete classes that have the workflow, and are the named one or derive from it. */
  static List<String> classesWith(
      JsonNode paths, String className, String method, boolean needsSubclasses) {
    Map<String, List<String>> classesByType = new TreeMap<>();
    String concrete = null;
    for (Map.Entry<String, JsonNode> path : paths.properties()) {
      if (!path.getKey().endsWith("/{key}/" + method)) {
        continue;
      }
      String owner = path.getValue().at("/post/tags/0").asText();
      JsonNode types = path.getValue().at("/post/x-types"); // Its own binary name comes first.
      if (types.isMissingNode()) {
        if (needsSubclasses && !owner.equals(className)) {
          throw new UsageException(
              "Nothing was run. The worker does not say whether %s extends %s; upgrade it, or give the keys with --from."
                  .formatted(owner, className));
        }
        types = ArgumentText.JSON.createArrayNode().add(owner);
      }
      concrete = owner.equals(className) ? types.path(0).asText() : concrete;
      for (JsonNode type : types) {
        if (type.asText().matches("(.*[.$]\\d*)?" + Pattern.quote(className))) {
          classesByType.computeIfAbsent(type.asText(), _ -> new ArrayList<>()).add(owner);
        }
      }
    }
    if (concrete != null) {
      return classesByType.get(concrete);
    } else if (classesByType.size() > 1) {
      throw new UsageException(
          "%s could be any of %s; name a subclass.".formatted(className, classesByType.keySet()));
    }
    return classesByType.values().stream().findAny().orElse(List.of());
  }

  /** The list is whole before any call is made, so it has nothing that the calls create. */
  private List<BulkJob.Item> entityItems(
      AdminClient cluster, List<String> classes, String className, String method)
      throws IOException, InterruptedException {
    if (file != null && !classes.contains(className)) {
      throw new UsageException(
          "A file's keys are those of one class, so name one of %s."
              .formatted(String.join(", ", classes)));
    }
    String json = PrintedText.ofJson(ArgumentText.of(arguments));
    for (String each : file == null ? classes : List.of(className)) {
      check(new BulkJob(name, each, method, List.of(new BulkJob.Item(0, "", json))), cluster);
    }
    if (file != null) {
      return new JobFile(file).keys(json);
    }
    List<BulkJob.Item> items = new ArrayList<>();
    for (String each : classes) {
      String subclass = each.equals(className) ? null : each;
      keysOf(each).forEach(key -> items.add(new BulkJob.Item(0, key, json, subclass)));
    }
    return items;
  }

  private List<String> keysOf(String className) throws IOException, InterruptedException {
    spec.commandLine().getErr().println("baton: listing " + className);
    ClientSettings settings = connection.settings(adminTokenFile, TokenFiles.ADMIN_VARIABLE);
    KeyLister lister = new KeyLister(clientWith(settings), className);
    List<String> keys = new ArrayList<>();
    while (lister.hasMore()) {
      keys.addAll(lister.next(Long.MAX_VALUE));
    }
    return keys;
  }

  /** False for a key from a file, since such a job has no token to ask with, and fails anyway. */
  private boolean exists(String className, BulkJob.Item item)
      throws IOException, InterruptedException {
    return file == null
        && clientWith(connection.settings(adminTokenFile, TokenFiles.ADMIN_VARIABLE))
            .has(
                "/v1/admin/entities/"
                    + AdminClient.encode(className)
                    + "/"
                    + AdminClient.encode(item.key()));
  }

  private AdminClient clientWith(ClientSettings settings) {
    return new AdminClient(connection, settings).outlastingRestarts(spec.commandLine().getErr());
  }

  private void check(BulkJob job, AdminClient cluster) {
    if (new JobCheck(job, cluster).firstMisfit().orElse(null) instanceof JobCheck.Misfit misfit) {
      String place = misfit.item().line() > 0 ? file + ", " + misfit.item() : workflow;
      throw new UsageException("Nothing was run. %s: %s.".formatted(place, misfit.problem()));
    }
  }
}
