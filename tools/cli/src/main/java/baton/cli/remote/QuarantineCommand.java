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
import picocli.CommandLine.Spec;

/** {@code baton quarantine}. */
@Command(
    name = "quarantine",
    description =
        "Lists the requests that are refused for having crashed workers, or releases one.")
public final class QuarantineCommand implements Callable<Integer> {
  private static final String PATH = "/v1/admin/quarantine";

  @Option(
      names = "--release",
      paramLabel = "ID",
      description = "Lets this request run when it is sent again.")
  String released;

  @Mixin ConnectionOptions connection = new ConnectionOptions();

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    AdminClient admin = new AdminClient(connection);
    PrintWriter out = spec.commandLine().getOut();
    if (released != null) {
      out.println(
          admin.change(PATH + "/" + AdminClient.encode(released) + "/release", new byte[0]));
      return 0;
    }
    JsonNode requests = new ObjectMapper().readTree(admin.get(PATH));
    if (requests.isEmpty()) {
      out.println("No request is in quarantine.");
    }
    requests.forEach(
        each -> out.println(each.path("id").asText() + "\t" + each.path("workflow").asText()));
    return 0;
  }
}
