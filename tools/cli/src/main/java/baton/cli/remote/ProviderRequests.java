package baton.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** What the subcommands of {@code baton effect} and {@code baton webhook} share. */
final class ProviderRequests {
  @Mixin ConnectionOptions connection = new ConnectionOptions();

  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  JsonNode listing() throws IOException, InterruptedException {
    return new ObjectMapper().readTree(new AdminClient(connection).get("/v1/admin/providers"));
  }

  void set(String kind, String name, Map<String, String> settings)
      throws IOException, InterruptedException {
    byte[] body = new ObjectMapper().writeValueAsBytes(settings);
    print(new AdminClient(connection).change(pathOf(kind, name), body));
  }

  void remove(String kind, String name) throws IOException, InterruptedException {
    print(new AdminClient(connection).change(pathOf(kind, name) + "/remove", new byte[0]));
  }

  void print(String line) {
    spec.commandLine().getOut().println(line);
  }

  /** The workers do not share this command's working folder. The file may be null. */
  static String fullPathOf(Path file) {
    return file == null ? "" : file.toAbsolutePath().toString();
  }

  private static String pathOf(String kind, String name) {
    return "/v1/admin/" + kind + "/" + AdminClient.encode(name);
  }
}
