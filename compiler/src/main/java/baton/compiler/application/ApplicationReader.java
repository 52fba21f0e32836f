package baton.compiler.application;

import baton.compiler.diagnostics.CompileFailed;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.ProviderNotFoundException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;

/** Reads an application in any of its forms. Every failure is a {@link CompileFailed}. */
public final class ApplicationReader {
  private static final int NEWEST_JAVA = 25;
  private static final int CLASS_VERSION_OF_JAVA_0 = 44;
  private static final Pattern PACKAGE = Pattern.compile("(?m)^\\s*package\\s+([\\w.]+)\\s*;");
  private static final Pattern PUBLIC_TYPE =
      Pattern.compile("\\bpublic\\s+(?:[a-z-]+\\s+)*?(?:class|interface|enum|record)\\s+(\\w+)");
  private static final Pattern ANY_TYPE =
      Pattern.compile("\\b(?:class|interface|enum|record)\\s+(\\w+)");
  private static final Pattern COMMENT_OR_LITERAL =
      Pattern.compile(
          "(?s)/\\*.*?\\*/|//[^\n]*|\"\"\".*?\"\"\"|'\\\\?.'|\"(?:[^\"\\\\]|\\\\.)*+\"");

  private ApplicationReader() {}

  /** Reads a folder of sources, a Maven project, one source file, a folder of classes, or a jar. */
  public static Application read(Path app) {
    return CompileFailed.guarding(() -> readAnyForm(app));
  }

  private static Application readAnyForm(Path app) {
    if (!Files.exists(app)) {
      throw new CompileFailed(app + " does not exist.");
    }
    boolean isJar = Files.isRegularFile(app) && !app.toString().endsWith(".java");
    Path mavenSources = app.resolve("src/main/java");
    Map<String, String> sources =
        isJar ? Map.of() : sourcesIn(Files.isDirectory(mavenSources) ? mavenSources : app);
    return sources.isEmpty() ? read(List.of(app), List.of()) : fromSources(sources);
  }

  /** Reads jars and folders of classes. The sources only lend their lines to errors. */
  public static Application read(List<Path> classPath, List<Path> sourceRoots) {
    return CompileFailed.guarding(() -> readClasses(classPath, sourceRoots));
  }

  private static Application readClasses(List<Path> classPath, List<Path> sourceRoots) {
    Map<String, byte[]> classFiles = new TreeMap<>();
    classPath.forEach(entry -> classesIn(entry).forEach(classFiles::putIfAbsent));
    if (classFiles.isEmpty()) {
      String where = classPath.isEmpty() ? "The project" : classPath.getFirst().toString();
      throw new CompileFailed(where + " holds no Java sources or classes.");
    }
    Map<String, String> sources = new TreeMap<>();
    sourceRoots.forEach(root -> sources.putAll(sourcesIn(root)));
    return new Application(classFiles.values(), byPackagePath(sources));
  }

  /** Compiles sources that are given by file name, such as {@code shop/Cart.java}. */
  public static Application fromSources(Map<String, String> sources) {
    return new Application(Javac.compile(sources), byPackagePath(sources));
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

  private static Map<String, byte[]> classesIn(Path entry) {
    Map<String, byte[]> classFiles = new TreeMap<>();
    try (FileSystem jar = Files.isDirectory(entry) ? null : FileSystems.newFileSystem(entry)) {
      Path root = jar == null ? entry : jar.getPath("/");
      for (Path file : filesIn(root, ".class")) {
        if (!root.relativize(file).startsWith("META-INF")) {
          byte[] bytes = Files.readAllBytes(file);
          classFiles.put(nameOf(file, bytes), bytes);
        }
      }
    } catch (IOException | UncheckedIOException | ProviderNotFoundException _) {
      throw new CompileFailed(entry + " is not a readable folder or jar.");
    }
    classFiles.keySet().removeIf(ApplicationReader::isBatonsOwn);
    return classFiles;
  }

  /** A jar that bundles its dependencies has a copy of the API. */
  private static boolean isBatonsOwn(String name) {
    return name.matches("baton/[^/]+") && LibraryClasses.find(name) != null;
  }

  private static String nameOf(Path file, byte[] bytes) {
    if (bytes.length < 10 || ByteBuffer.wrap(bytes).getInt() != 0xCAFEBABE) {
      throw new CompileFailed(file + " is not a class file.");
    }
    int java = ByteBuffer.wrap(bytes).getChar(6) - CLASS_VERSION_OF_JAVA_0;
    if (java > NEWEST_JAVA) {
      throw new CompileFailed(
          "%s is for Java %d; compile it with --release %d.".formatted(file, java, NEWEST_JAVA));
    }
    try {
      return new ClassReader(bytes).getClassName();
    } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
      throw new CompileFailed(file + " is a damaged class file.");
    }
  }

  private static Map<String, String> sourcesIn(Path root) {
    Map<String, String> sources = new TreeMap<>();
    try {
      for (Path file : filesIn(root, ".java")) {
        if (!file.endsWith("module-info.java")) {
          Path name = file.equals(root) ? file.getFileName() : root.relativize(file);
          sources.put(
              name.toString(), new String(Files.readAllBytes(file), StandardCharsets.UTF_8));
        }
      }
    } catch (IOException | UncheckedIOException e) {
      throw new CompileFailed(root + " cannot be read (" + e.getMessage() + ").");
    }
    return sources;
  }

  private static List<Path> filesIn(Path root, String ending) throws IOException {
    try (Stream<Path> files = Files.walk(root, FileVisitOption.FOLLOW_LINKS)) {
      return files
          .filter(file -> file.toString().endsWith(ending) && Files.isRegularFile(file))
          .sorted()
          .toList();
    }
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
