package baton.benchmarks.compiler;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Makes a large application of a small one, by numbering the packages and classes of each copy. */
public final class RenamedCopies {
  private static final Pattern DECLARED_NAME =
      Pattern.compile(
          "(?<=\\bpackage )\\w+(?=[.;])|(?<=\\b(class|record|enum|interface) )[A-Z]\\w*");

  private RenamedCopies() {}

  /** The sources as they are, by their paths. */
  public static Map<String, String> read(Path sourceRoot) throws IOException {
    Map<String, String> originals = new TreeMap<>();
    try (Stream<Path> files = Files.walk(sourceRoot)) {
      for (Path file : files.filter(each -> each.toString().endsWith(".java")).toList()) {
        originals.put(sourceRoot.relativize(file).toString(), Files.readString(file));
      }
    }
    return originals;
  }

  /** The sources of enough copies to have so many lines, by their paths. */
  public static Map<String, String> of(Path sourceRoot, int lines) throws IOException {
    Map<String, String> originals = read(sourceRoot);
    String all = String.join("", originals.values());
    if (all.isEmpty()) {
      throw new IOException(sourceRoot + " has no Java sources.");
    }
    Pattern names =
        Pattern.compile(
            DECLARED_NAME
                .matcher(all)
                .results()
                .map(name -> name.group())
                .collect(Collectors.joining("|", "\\b(?<name>", ")\\b")));
    Map<String, String> copies = new TreeMap<>();
    for (long copy = Math.ceilDiv(lines, all.lines().count()); copy > 0; copy--) {
      String numbered = "${name}" + copy;
      originals.forEach(
          (path, text) ->
              copies.put(
                  names.matcher(path).replaceAll(numbered),
                  names.matcher(text).replaceAll(numbered)));
    }
    return copies;
  }
}
