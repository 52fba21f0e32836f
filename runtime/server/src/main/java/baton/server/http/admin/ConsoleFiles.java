package baton.server.http.admin;

import baton.server.http.exchange.Refusal;
import baton.server.http.exchange.Response;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The console's pages and scripts, from this jar. They hold no data, so anyone may have them. */
public final class ConsoleFiles {
  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

  /** Only files that exist get in, so it stays small. */
  private static final Map<String, Response> LOADED = new ConcurrentHashMap<>();

  private ConsoleFiles() {}

  /** The folder itself leads to the page, whose relative links would not work from there. */
  public static Response get(String name) {
    return LOADED.computeIfAbsent(name.isEmpty() ? "moved.html" : name, ConsoleFiles::load);
  }

  private static Response load(String name) {
    String type = TYPES.get(name.replaceFirst("^[a-z]+\\.", ""));
    try (InputStream file =
        type == null ? null : ConsoleFiles.class.getResourceAsStream("console/" + name)) {
      if (file == null) {
        throw new Refusal(Refusal.Kind.UNKNOWN, "the console has no such file");
      }
      return Response.text(200, type, new String(file.readAllBytes(), StandardCharsets.UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
