package baton.compiler.application;

import baton.compiler.diagnostics.CompileFailed;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Has Maven build a project, and name its dependencies. */
final class MavenProject {
  private static final Pattern DEPENDENCY = Pattern.compile("(?s)<dependency>.*?</dependency>");
  private static final Pattern NOT_FOR_WORKFLOWS =
      Pattern.compile("<artifactId>baton-api</artifactId>|<scope>test</scope>");
  private static final int REPORTED_LINES = 40;

  private MavenProject() {}

  /** Maven takes seconds to start, so a project of plain Java with no dependencies goes without. */
  static boolean needsMaven(Path folder) {
    Path pom = folder.resolve("pom.xml");
    if (!Files.isRegularFile(pom)) {
      return false;
    }
    try {
      String text = new String(Files.readAllBytes(pom), StandardCharsets.UTF_8);
      boolean inherits = text.matches("(?s).*<parent>(?!\\s*<groupId>dev\\.baton<).*");
      return inherits
          || DEPENDENCY
              .matcher(text)
              .results()
              .anyMatch(each -> !NOT_FOR_WORKFLOWS.matcher(each.group()).find());
    } catch (IOException e) {
      throw new CompileFailed(pom + " cannot be read (" + e.getMessage() + ").");
    }
  }

  /** Returns the class path, which starts with the project's own classes. */
  static List<Path> build(Path folder) {
    Path target = folder.toAbsolutePath().resolve("target");
    Path list = target.resolve("baton-class-path.txt");
    ProcessBuilder maven =
        new ProcessBuilder(
                "mvn",
                "-B",
                "-q",
                "-Dbaton.skip=true",
                "-Dmaven.compiler.parameters=true",
                "compile",
                "dependency:build-classpath",
                "-DincludeScope=runtime",
                "-Dmdep.outputFile=" + list)
            .directory(folder.toFile())
            .redirectErrorStream(true);
    maven.environment().put("JAVA_HOME", System.getProperty("java.home"));
    try {
      Process process = maven.start();
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      if (process.onExit().join().exitValue() != 0) {
        throw new CompileFailed("Maven could not build " + folder + ":\n" + errorsIn(output));
      }
      String dependencies = Files.exists(list) ? Files.readString(list).strip() : "";
      return Stream.concat(
              Stream.of(target.resolve("classes").toString()),
              Stream.of(dependencies.split(File.pathSeparator)))
          .filter(entry -> !entry.isEmpty())
          .map(Path::of)
          .filter(Files::exists)
          .toList();
    } catch (IOException e) {
      throw new CompileFailed(
          folder
              + " has dependencies, so it needs mvn on the PATH, or else give its class path ("
              + e.getMessage()
              + ").");
    }
  }

  private static String errorsIn(String output) {
    return output
        .lines()
        .filter(line -> !line.contains("WARNING: "))
        .takeWhile(line -> !line.contains("To see the full stack trace"))
        .limit(REPORTED_LINES)
        .collect(Collectors.joining("\n"));
  }
}
