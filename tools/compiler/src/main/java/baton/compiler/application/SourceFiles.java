package baton.compiler.application;

import baton.compiler.diagnostics.CompileFailed;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/**
 * Reads sources, which must be UTF-8. A lenient decoder turns every other letter into the same
 * replacement character, so two texts that differ, such as two keys, would become one.
 */
final class SourceFiles {
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private SourceFiles() {}

  /** The Java sources in a folder, or the one that the path names, by their paths from there. */
  static Map<String, String> java(Path root) {
    return read(root, ".java");
  }

  /**
   * Refuses the same Kotlin sources as {@link #java} would Java's. Kotlin's compiler is lenient, so
   * its classes may hold such texts.
   */
  static void checkKotlin(Path root) {
    var _ = read(root, ".kt");
  }

  private static Map<String, String> read(Path root, String ending) {
    Map<String, String> sources = new TreeMap<>();
    try {
      for (Path file : ClassPath.filesIn(root, ending)) {
        if (!file.endsWith("module-info.java")) {
          Path name = file.equals(root) ? file.getFileName() : root.relativize(file);
          sources.put(name.toString(), textOf(file));
        }
      }
    } catch (IOException | UncheckedIOException e) {
      throw new CompileFailed(root + " cannot be read (" + e.getMessage() + ").");
    }
    return sources;
  }

  private static String textOf(Path file) throws IOException {
    try {
      String text = Files.readString(file);
      return text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
    } catch (CharacterCodingException _) {
      throw new CompileFailed(file + " is not UTF-8 text; save it with that encoding.");
    }
  }
}
