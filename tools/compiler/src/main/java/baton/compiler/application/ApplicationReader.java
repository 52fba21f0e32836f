package baton.compiler.application;

import baton.compiler.diagnostics.CompileFailed;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads an application in any of its forms. Every failure is a {@link CompileFailed}. */
public final class ApplicationReader {
  private static final Pattern PACKAGE = Pattern.compile("(?m)^\\s*package\\s+([\\w.]+)\\s*;");
  private static final Pattern PUBLIC_TYPE =
      Pattern.compile("\\bpublic\\s+(?:[a-z-]+\\s+)*?(?:class|interface|enum|record)\\s+(\\w+)");
  private static final Pattern ANY_TYPE =
      Pattern.compile("\\b(?:class|interface|enum|record)\\s+(\\w+)");
  private static final Pattern COMMENT_OR_LITERAL =
      Pattern.compile(
          "(?s)/\\*.*?\\*/|//[^\n]*|\"\"\".*?\"\"\"|'\\\\?.'|\"(?:[^\"\\\\]|\\\\.)*+\"");

  private ApplicationReader() {}

  /**
   * Reads a folder of sources, one source file, a folder of classes, a jar or a Maven project. It
   * may also be a class path, whose first entry is the application and may be sources.
   */
  public static Application read(Path app) {
    return CompileFailed.guarding(() -> readAnyForm(entriesOf(app)));
  }

  /** The path itself if it exists, or else the entries of the class path that it spells. */
  public static List<Path> entriesOf(Path app) {
    List<Path> entries = new ArrayList<>();
    String[] parts = app.toString().split(File.pathSeparator);
    for (Path entry : Files.exists(app) ? List.of(app) : Stream.of(parts).map(Path::of).toList()) {
      if (entry.endsWith("*")) {
        entries.addAll(jarsIn(entry.toAbsolutePath().getParent()));
      } else if (Files.exists(entry)) {
        entries.add(entry);
      } else {
        throw new CompileFailed(entry + " does not exist.");
      }
    }
    if (entries.isEmpty()) {
      throw new CompileFailed(app + " does not exist.");
    }
    return entries;
  }

  private static List<Path> jarsIn(Path folder) {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(file -> file.toString().endsWith(".jar")).sorted().toList();
    } catch (IOException _) {
      throw new CompileFailed(folder + " is not a readable folder.");
    }
  }

  private static Application readAnyForm(List<Path> entries) {
    Path app = entries.getFirst();
    List<Path> dependencies = entries.subList(1, entries.size());
    boolean isJar = Files.isRegularFile(app) && !app.toString().endsWith(".java");
    Path mavenSources = app.resolve("src/main/java");
    Path sourceRoot = Files.isDirectory(mavenSources) ? mavenSources : app;
    if (dependencies.isEmpty() && MavenProject.needsMaven(app)) {
      List<Path> roots =
          Stream.of(sourceRoot, app.resolve("src/main/kotlin")).filter(Files::exists).toList();
      return readClasses(MavenProject.build(app), roots);
    }
    Map<String, String> sources = isJar ? Map.of() : SourceFiles.java(sourceRoot);
    if (sources.isEmpty()) {
      return readClasses(entries, List.of());
    }
    ClassPath classPath = ClassPath.read(Javac.compile(sources, dependencies), dependencies);
    return new Application(classPath, byPackagePath(sources));
  }

  /**
   * Reads jars and folders of classes. The sources lend their lines to errors, and must be UTF-8,
   * since Maven builds classes from others with only a warning.
   */
  public static Application read(List<Path> classPath, List<Path> sourceRoots) {
    return CompileFailed.guarding(() -> readClasses(classPath, sourceRoots));
  }

  private static Application readClasses(List<Path> classPath, List<Path> sourceRoots) {
    ClassPath files = ClassPath.read(List.of(), classPath);
    if (files.classFiles().isEmpty()) {
      String where = classPath.isEmpty() ? "The project" : classPath.getFirst().toString();
      throw new CompileFailed(where + " holds no Java sources or classes.");
    }
    Map<String, String> sources = new TreeMap<>();
    for (Path root : sourceRoots) {
      sources.putAll(SourceFiles.java(root));
      SourceFiles.checkKotlin(root);
    }
    return new Application(files, byPackagePath(sources));
  }

  /** Compiles sources that are given by file name, such as {@code shop/Cart.java}. */
  public static Application fromSources(Map<String, String> sources) {
    return new Application(Javac.compile(sources, List.of()), byPackagePath(sources));
  }

  /** Compiles sources, each in a file named after its public type, or else its first. */
  public static Application fromSources(String... texts) {
    Map<String, String> sources = new TreeMap<>();
    for (String text : texts) {
      sources.put(folderOf(text) + typeNamedBy(text) + ".java", text);
    }
    return fromSources(sources);
  }

  private static String typeNamedBy(String text) {
    String code = COMMENT_OR_LITERAL.matcher(text).replaceAll(" ");
    StringBuilder topLevel = new StringBuilder();
    int depth = 0;
    for (char c : code.toCharArray()) {
      depth += c == '{' ? 1 : c == '}' ? -1 : 0;
      topLevel.append(depth == 0 ? c : ' ');
    }
    return Stream.of(PUBLIC_TYPE, ANY_TYPE)
        .map(pattern -> pattern.matcher(topLevel))
        .filter(Matcher::find)
        .map(matcher -> matcher.group(1))
        .findFirst()
        .orElse("Main");
  }

  /** Class files know their package and file name, but not the folder that the source was in. */
  private static Map<String, String> byPackagePath(Map<String, String> sources) {
    Map<String, String> moved = new TreeMap<>();
    sources.forEach((name, text) -> moved.put(folderOf(text) + Path.of(name).getFileName(), text));
    return moved;
  }

  private static String folderOf(String text) {
    Matcher declared = PACKAGE.matcher(text);
    return declared.find() ? declared.group(1).replace('.', '/') + "/" : "";
  }
}
