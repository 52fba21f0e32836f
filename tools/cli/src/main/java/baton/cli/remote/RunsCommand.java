package baton.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code baton runs}. */
@Command(
    name = "runs",
    description =
        "Counts the runs of one class at each wait and in each version of its code, slowly.")
public final class RunsCommand implements Callable<Integer> {
  @Parameters(paramLabel = "Class")
  String className;

  @Option(names = "--keys", description = "Print their keys instead.")
  boolean listsKeys;

  @Option(names = "--at", paramLabel = "WAIT", description = "Only those at this wait.")
  String wait;

  @Option(
      names = "--in",
      paramLabel = "VERSION",
      description = "Only those in this version, or in `current`.")
  String version;

  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    AdminClient admin = new AdminClient(connection);
    PrintWriter out = spec.commandLine().getOut();
    if (!listsKeys) {
      out.println(PrintedText.ofJson(admin.getHoweverLong(path(null))));
      return 0;
    }
    String after = null;
    do {
      JsonNode page = new ObjectMapper().readTree(admin.getHoweverLong(path(after)));
      page.path("keys").forEach(key -> out.append(PrintedText.ofKey(key.asText())).append('\n'));
      after = page.path("next").textValue();
    } while (after != null && !out.checkError());
    out.flush();
    return 0;
  }

  private String path(String after) {
    String route = "/v1/admin/runs/" + AdminClient.encode(className);
    StringJoiner path = new StringJoiner("&", route + "?", "").setEmptyValue(route);
    if (listsKeys) {
      path.add("keys");
    }
    Stream.ofNullable(wait).forEach(each -> path.add("at=" + AdminClient.encode(each)));
    Stream.ofNullable(version).forEach(each -> path.add("version=" + AdminClient.encode(each)));
    Stream.ofNullable(after).forEach(each -> path.add("after=" + AdminClient.encode(each)));
    return path.toString();
  }
}
