package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A running {@code baton dev}. Closing it kills the process, as a crash would. */
final class DevProcess extends WorkerEndpoint {
  private final Process process;

  /** Returns once it serves. Its output is in a file beside the data. */
  DevProcess(Path application, Path data, String... flags) throws Exception {
    this(FreePorts.run(1), application, data, flags);
  }

  DevProcess(int port, Path application, Path data, String... flags) throws Exception {
    this(port, List.of(), application, data, flags);
  }

  DevProcess(int port, List<String> javaOptions, Path application, Path data, String... flags)
      throws Exception {
    super(port);
    Path output = Files.createTempFile(data.getParent(), "output", null);
    List<Object> arguments =
        new ArrayList<>(List.of("dev", application, "--dir", data, "--port", port));
    arguments.addAll(List.of(flags));
    process = Commands.start(output, javaOptions, arguments);
    try {
      Await.until(() -> !process.isAlive() || Files.readString(output).contains("Serving"));
      assertThat(process.isAlive()).as("%s", Files.readString(output)).isTrue();
    } catch (Exception | AssertionError failure) {
      close();
      throw failure;
    }
  }

  /** An entry of {@code /v1/batch}. The target is {@code Class} or {@code Class/key}. */
  static ObjectNode request(String id, String target, String method, Object... arguments) {
    String[] classAndKey = target.split("/", 2);
    ObjectNode request = JSON.createObjectNode().put("id", id).put("class", classAndKey[0]);
    if (classAndKey.length > 1) {
      request.put("key", classAndKey[1]);
    }
    return request.put("method", method).set("args", JSON.valueToTree(arguments));
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
    super.close();
  }
}
