package baton.cli.cluster;

import baton.command.UsageException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The class path and main class of a worker's JVM, or of a log node's. {@code bin/baton} makes the
 * same choice.
 */
record NodeProgram(String classPath, String mainClass) {
  private static final String WORKER_MAIN = "baton.cli.Main";
  private static final String LOG_NODE_MAIN = "baton.lognode.LogNodeMain";

  static NodeProgram of(String role) throws IOException {
    String ownClassPath = System.getProperty("java.class.path");
    if (role.equals(NodeEntry.WORKER)) {
      return new NodeProgram(ownClassPath, WORKER_MAIN);
    }
    // Under Maven or an IDE there may be no jars, but then every module is on the class path.
    boolean isLoadable =
        ClassLoader.getSystemResource(LOG_NODE_MAIN.replace('.', '/') + ".class") != null;
    return new NodeProgram(isLoadable ? ownClassPath : logNodeJar().toString(), LOG_NODE_MAIN);
  }

  /** The folder that holds Baton's jars. */
  static Path libraryFolder() {
    var jar = NodeProgram.class.getProtectionDomain().getCodeSource().getLocation();
    return Path.of(URI.create(jar.toString())).getParent();
  }

  private static Path logNodeJar() throws IOException {
    try (DirectoryStream<Path> jars =
        Files.newDirectoryStream(libraryFolder(), "baton-log-node-*.jar")) {
      for (Path jar : jars) {
        return jar;
      }
    }
    throw new UsageException("The log node's jar is missing from " + libraryFolder() + ".");
  }
}
