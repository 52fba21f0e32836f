package baton.compiler;

import baton.compiler.application.ApplicationReader;
import baton.compiler.diagnostics.CompileFailed;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** What a build tool runs after javac: {@code BuildStep CLASS_PATH SOURCE_PATH OUT.jar}. */
public final class BuildStep {
  private BuildStep() {}

  public static void main(String[] arguments) {
    Path output = Path.of(arguments[2]).toAbsolutePath();
    try {
      Files.deleteIfExists(output);
      byte[] jar =
          Compiler.compileAloud(
                  () -> ApplicationReader.read(paths(arguments[0]), paths(arguments[1])),
                  System.err)
              .jar();
      Files.createDirectories(output.getParent());
      Files.write(output, jar);
    } catch (CompileFailed report) {
      System.err.println(report.getMessage());
      System.exit(1);
    } catch (IOException problem) {
      System.err.println(output + " cannot be written (" + problem + ").");
      System.exit(1);
    }
  }

  private static List<Path> paths(String joined) {
    return Arrays.stream(joined.split(File.pathSeparator))
        .filter(path -> !path.isEmpty())
        .map(Path::of)
        .filter(Files::exists)
        .toList();
  }
}
