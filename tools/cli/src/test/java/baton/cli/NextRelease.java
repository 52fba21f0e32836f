package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.port.ClusterVersion;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * Builds a release as the next one might be, by patching a few sources of this one. It has a later
 * cluster version and a later compiler. Its rosters, which are both logged and sent, have a field
 * that needs that version, and a hint that does not. Its workers agree on one more setting.
 */
final class NextRelease {
  static final int VERSION = ClusterVersion.NEWEST + 1;

  private final Map<String, String> sources = new HashMap<>();
  private final Map<String, String> patched = new HashMap<>();

  private NextRelease() throws IOException {
    for (String module : List.of("steps", "review", "engine", "server")) {
      Path root = Path.of(System.getProperty("baton.home"), "runtime", module, "src/main/java");
      try (Stream<Path> files = Files.walk(root)) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          sources.put(file.getFileName().toString(), Files.readString(file));
        }
      }
    }
  }

  /** Returns its class path. */
  static String buildIn(Path folder) throws IOException {
    NextRelease release = new NextRelease();
    release.patch("ClusterVersion", "NEWEST = \\d+", "NEWEST = " + VERSION);
    release.patch("CompilerVersion", "CURRENT = \\d+", "$0 + 1");
    release.patch("CompilerVersion", "CLUSTER_VERSION = \\d+", "CLUSTER_VERSION = " + VERSION);
    release.patch(
        "SettingsInForce", "SettingsTable.agreed\\(own\\);", "$0 values.put(\"novelty\", \"1\");");
    release.patch("SettingsInForce", "ofLeader.requireFitIn", "agreed.remove(\"novelty\"); $0");
    release.patch(
        "Roster",
        "\\)\\s+implements ControlEntry \\{",
        """
        , @Tag(value = 90, since = %1$d) boolean novelty, @Tag(91) String hint $0
        public Roster(long generation, List<PartitionAssignment> all, DeployedCode code, int version, List<Provider> providers) {
          this(generation, all, code, version, providers, version >= %1$d, "a hint");
        }
        """
            .formatted(VERSION));
    return release.compileIn(Files.createDirectories(folder));
  }

  private void patch(String className, String pattern, String replacement) {
    String name = className + ".java";
    String source = patched.getOrDefault(name, sources.get(name));
    assertThat(source).as(name).containsPattern(pattern);
    patched.put(name, source.replaceFirst(pattern, replacement));
  }

  private String compileIn(Path folder) throws IOException {
    // The compiler copies a constant into each class that uses it.
    sources.forEach(
        (name, source) -> {
          if (source.contains("ClusterVersion.NEWEST")
              || source.contains("CompilerVersion.CLUSTER_VERSION")) {
            patched.putIfAbsent(name, source);
          }
        });
    String classPath = System.getProperty("java.class.path");
    List<String> arguments =
        new ArrayList<>(
            List.of("-parameters", "-proc:none", "-cp", classPath, "-d", folder.toString()));
    for (Map.Entry<String, String> source : patched.entrySet()) {
      arguments.add(
          Files.writeString(folder.resolve(source.getKey()), source.getValue()).toString());
    }
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, arguments.toArray(String[]::new)))
        .isZero();
    return folder + File.pathSeparator + classPath;
  }
}
