package baton.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import baton.cli.remote.DeployCommand;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** {@code baton deploy} against a worker that notes what had been printed when it was asked. */
class DeployPreviewTest {
  @Test
  void aWarningIsPrintedOnceAndBeforeTheSwitchFromThePreviewedCode(@TempDir Path folder)
      throws IOException {
    StringWriter out = new StringWriter();
    AtomicReference<String> printedBeforeSwitch = new AtomicReference<>();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/v1/admin/deploy",
        deploy -> {
          String message = "This cannot be undone.";
          if ("replaces=a+b".equals(deploy.getRequestURI().getQuery())) {
            printedBeforeSwitch.set(out.toString());
            message += "\\nDone.";
          }
          deploy.getRequestBody().readAllBytes();
          deploy.sendResponseHeaders(200, 0);
          deploy
              .getResponseBody()
              .write(
                  "{\"message\":\"%s\",\"replaces\":\"a+b\"}".formatted(message).getBytes(UTF_8));
          deploy.close();
        });
    Path source =
        Files.writeString(
            folder.resolve("Main.java"),
            "public class Main { @baton.Workflow public static void run() {} }");
    server.start();
    try {
      String url = "http://127.0.0.1:" + server.getAddress().getPort();
      new CommandLine(new DeployCommand())
          .setOut(new PrintWriter(out))
          .execute(source.toString(), "--url", url);
    } finally {
      server.stop(0);
    }

    assertThat(printedBeforeSwitch).hasValue("This cannot be undone.\n");
    assertThat(out).hasToString("This cannot be undone.\nDone.\n");
  }
}
