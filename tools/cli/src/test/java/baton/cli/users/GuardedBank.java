package baton.cli.users;

import static org.assertj.core.api.Assertions.assertThat;

import baton.cli.FreePorts;
import baton.client.ClientSettings;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;

/** The tutorial's first bank under {@code baton dev}, with tokens and two accounts. */
final class GuardedBank implements AutoCloseable {
  static final String CALL_TOKEN = "c4ll-s3cret".repeat(3);
  static final String ADMIN_TOKEN = "4dmin-s3cret".repeat(3);

  final Terminal terminal;
  final String url;

  /** The variables, each NAME=VALUE, are for the worker alone. */
  GuardedBank(Path folder, String... variables) throws IOException {
    this(folder, List.of(), variables);
  }

  GuardedBank(Path folder, List<String> flags, String... variables) throws IOException {
    for (Tutorial.Source source : sources()) {
      source.writeUnder(folder);
    }
    int port = FreePorts.run(1);
    url = "http://127.0.0.1:" + port;
    terminal = new Terminal(folder);
    terminal.run(
        "export BATON_CALL_TOKEN=%s BATON_ADMIN_TOKEN=%s".formatted(CALL_TOKEN, ADMIN_TOKEN));
    terminal.run("export BATON_URL=" + url);
    terminal.run(
        String.join(" ", variables)
            + " baton dev src --dir data --listen 127.0.0.1 --port "
            + port
            + " "
            + String.join(" ", flags)
            + " >dev.log 2>&1 &");
  }

  /** Account and Bank. */
  static List<Tutorial.Source> sources() throws IOException {
    return Tutorial.stepsOf(Tutorial.text()).stream()
        .filter(Tutorial.Source.class::isInstance)
        .map(Tutorial.Source.class::cast)
        .limit(2)
        .toList();
  }

  void openAccounts() throws IOException {
    String open = "baton call Bank.open ada 1000000 --timeout 60 && baton call Bank.open bob 0";
    assertThat(terminal.run(open + " || cat dev.log").text()).isEqualTo("\"ada\"\n\"bob\"");
  }

  ClientSettings asCaller() {
    return ClientSettings.of(List.of(url)).withToken(CALL_TOKEN);
  }

  String get(String path) throws IOException, InterruptedException {
    return getAs(ADMIN_TOKEN, path);
  }

  String getAs(String token, String path) throws IOException, InterruptedException {
    ClientSettings settings = asCaller().withToken(token);
    try (HttpClient http = settings.newHttpClient()) {
      var request = settings.request(URI.create(url), path).build();
      return http.send(request, HttpResponse.BodyHandlers.ofString()).body();
    }
  }

  JsonNode getJson(String path) throws IOException, InterruptedException {
    return new ObjectMapper().readTree(get(path));
  }

  @Override
  public void close() {
    terminal.close();
  }
}
