package baton.maven;

import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.maven.plugin.AbstractMojo;
import org.apache.maven.plugin.MojoExecutionException;
import org.apache.maven.plugin.MojoFailureException;

/**
 * Runs the compiler over the project's classes and its runtime dependencies. The compiler gets a
 * process of its own, because it needs Java 25 and Maven may be on 17. Maven sets the fields, as
 * META-INF/maven/plugin.xml says.
 */
public final class CompileMojo extends AbstractMojo {
  private File output;
  private File javaHome;
  private boolean skip;
  private List<String> classPath;
  private List<String> sourceRoots;

  @Override
  public void execute() throws MojoExecutionException, MojoFailureException {
    if (skip) {
      return;
    }
    try {
      Process compiler = new ProcessBuilder(command()).redirectErrorStream(true).start();
      StringBuilder report = new StringBuilder();
      try (BufferedReader lines = compiler.inputReader(StandardCharsets.UTF_8)) {
        for (String line = lines.readLine(); line != null; line = lines.readLine()) {
          if (line.startsWith("baton: still ")) {
            getLog().info(line);
          } else {
            report.append(line).append('\n');
          }
        }
      }
      if (compiler.waitFor() != 0) {
        throw new MojoFailureException("Baton refused the application:\n\n" + report);
      }
      report.toString().lines().forEach(getLog()::warn);
      getLog().info("Checked and compiled into " + output);
    } catch (IOException | URISyntaxException e) {
      throw new MojoExecutionException("Could not run Baton's compiler: " + e.getMessage(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new MojoExecutionException("Interrupted while Baton's compiler ran.", e);
    }
  }

  private List<String> command() throws MojoFailureException, URISyntaxException {
    return List.of(
        Jdks.tool(Jdks.require(javaHome), "java"),
        "-XX:TieredStopAtLevel=1",
        "-Dstderr.encoding=UTF-8",
        "-cp",
        String.join(File.pathSeparator, jarsOfThisPlugin()),
        "baton.compiler.BuildStep",
        String.join(File.pathSeparator, classPath),
        String.join(File.pathSeparator, sourceRootsWithKotlins()),
        output.getPath());
  }

  /** Kotlin's plugin may be given that folder without Maven knowing of it. */
  private List<String> sourceRootsWithKotlins() {
    return sourceRoots.stream()
        .flatMap(root -> Stream.of(root, Path.of(root).resolveSibling("kotlin").toString()))
        .distinct()
        .toList();
  }

  private static List<String> jarsOfThisPlugin() throws URISyntaxException {
    List<String> jars = new ArrayList<>();
    for (URL jar : ((URLClassLoader) CompileMojo.class.getClassLoader()).getURLs()) {
      jars.add(Path.of(jar.toURI()).toString());
    }
    return jars;
  }
}
