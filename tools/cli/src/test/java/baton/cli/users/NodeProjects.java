package baton.cli.users;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.BufferedReader;
import java.io.IOException;
import java.lang.module.ModuleDescriptor.Version;
import java.nio.file.Path;

/** Copies the TypeScript client and Kestrel, so that what npm writes stays out of the clone. */
final class NodeProjects {
  private NodeProjects() {}

  /** Skips the test where there is no npm, or Node.js is too old for the client. */
  static Terminal copyTo(Path folder) throws IOException {
    assumeTrue(Browsers.onPath("npm").isPresent(), "npm is not installed");
    assumeTrue(hasRecentNode(), "a recent Node.js is not installed");
    Terminal terminal = new Terminal(folder);
    require(terminal, "export npm_config_prefer_offline=true npm_config_audit=false NO_COLOR=1");
    require(
        terminal,
        "tar -C '%s' --exclude={node_modules,dist,target,'*.tgz'} -c sdk/typescript examples/kestrel | tar -x"
            .formatted(Terminal.HOME));
    return terminal;
  }

  private static boolean hasRecentNode() throws IOException {
    Process node = new ProcessBuilder("node", "--print", "process.versions.node").start();
    try (BufferedReader output = node.inputReader()) {
      return Version.parse(output.readLine()).compareTo(Version.parse("20.19")) >= 0;
    }
  }

  /** Returns what the command prints, and fails if it does. */
  static String require(Terminal terminal, String command) throws IOException {
    Terminal.Output output = terminal.run(command);
    assertThat(output.status()).as("%s%n%s", command, output.text()).isZero();
    return output.text();
  }
}
