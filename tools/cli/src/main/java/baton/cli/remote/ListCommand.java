package baton.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code baton list}. */
@Command(
    name = "list",
    description = "Prints the keys of one class, slowly and in no useful order.")
public final class ListCommand implements Callable<Integer> {
  /** A large page costs a worker hardly more than a small one. */
  private static final int PAGE_KEYS = 100_000;

  @Parameters(paramLabel = "Class")
  String className;

  @Option(names = "--limit", paramLabel = "N", description = "Stop after this many.")
  long limit = Long.MAX_VALUE;

  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    AdminClient admin = new AdminClient(connection);
    PrintWriter out = spec.commandLine().getOut();
    String cursor = "";
    for (long left = limit; cursor != null && left > 0 && !out.checkError(); ) {
      String path =
          "/v1/admin/entities/%s?limit=%d&cursor=%s"
              .formatted(AdminClient.encode(className), Math.min(left, PAGE_KEYS), cursor);
      JsonNode page = new ObjectMapper().readTree(admin.get(path));
      page.path("keys").forEach(key -> out.append(PrintedText.ofKey(key.asText())).append('\n'));
      out.flush();
      left -= page.path("keys").size();
      cursor = page.path("cursor").textValue();
    }
    return 0;
  }
}
