package baton.compiler.application;

import baton.compiler.diagnostics.CompileFailed;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.ProviderNotFoundException;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * An application's files as they were given.
 *
 * @param classFiles by internal name, those of its dependencies included
 * @param own the names of the classes that the user wrote
 * @param resources gives every file of a name, in the order of the class path
 * @param digest of all the class files. Stored state holds it, so it is computed as it always was.
 */
public record ClassPath(
    SortedMap<String, byte[]> classFiles,
    Set<String> own,
    Function<String, List<byte[]>> resources,
    int digest) {
  private static final List<String> API =
      List.of("baton/Entity", "baton/Workflow", "baton/Request", "baton/Run", "baton/Index");

  private ClassPath(
      SortedMap<String, byte[]> classFiles,
      Set<String> own,
      Function<String, List<byte[]>> resources) {
    this(classFiles, own, resources, digestOf(classFiles.values()));
  }

  private static int digestOf(Collection<byte[]> classFiles) {
    CRC32C digest = new CRC32C();
    classFiles.forEach(digest::update);
    return (int) digest.getValue();
  }

  /** For classes that have no dependencies. */
  public static ClassPath of(Collection<byte[]> classFiles) {
    SortedMap<String, byte[]> byName = new TreeMap<>();
    classFiles.forEach(bytes -> byName.put(ClassFiles.nameOf("A file", bytes), bytes));
    return new ClassPath(byName, byName.keySet(), _ -> List.of());
  }

  /** This class path, followed by the other's dependencies. The digest stays. */
  public ClassPath withDependenciesOf(ClassPath other) {
    SortedMap<String, byte[]> all = new TreeMap<>(other.classFiles);
    all.keySet().removeAll(other.own);
    all.putAll(classFiles);
    return new ClassPath(
        all,
        own,
        name ->
            resources.apply(name).isEmpty() ? other.resources.apply(name) : resources.apply(name),
        digest);
  }

  /**
   * Reads jars and folders. The user's classes are those that were just compiled, or else those of
   * the first entry, and also any in the packages around a class that uses Baton's API. If the only
   * entry has a manifest, it may be a bundle with its dependencies, so only the packages count.
   */
  static ClassPath read(Collection<byte[]> compiled, List<Path> entries) {
    SortedMap<String, byte[]> all = new TreeMap<>(of(compiled).classFiles);
    Set<String> own = new TreeSet<>(all.keySet());
    for (Path entry : entries) {
      Map<String, byte[]> found = classesIn(entry);
      boolean mayBeBundle = entries.size() == 1 && fileIn(entry, "META-INF/MANIFEST.MF") != null;
      if (all.isEmpty() && !mayBeBundle) {
        own.addAll(found.keySet());
      }
      found.forEach(all::putIfAbsent);
    }
    Set<String> families = new HashSet<>();
    all.forEach(
        (name, bytes) -> {
          if (API.stream().anyMatch(new String(bytes, StandardCharsets.ISO_8859_1)::contains)) {
            families.add(familyOf(name));
          }
        });
    all.keySet().stream().filter(name -> families.contains(familyOf(name))).forEach(own::add);
    return new ClassPath(
        all,
        own.isEmpty() ? all.keySet() : own,
        name ->
            entries.stream().map(entry -> fileIn(entry, name)).filter(Objects::nonNull).toList());
  }

  /** The start of a package's name that says whose it is: {@code com/acme}, or {@code shop}. */
  private static String familyOf(String name) {
    String[] parts = name.split("/");
    int length = name.matches("(io|com)/git(hub|lab)/.*") ? 3 : parts[0].length() <= 3 ? 2 : 1;
    return String.join("/", Arrays.copyOf(parts, Math.min(length, parts.length - 1)));
  }

  private static Map<String, byte[]> classesIn(Path entry) {
    Map<String, byte[]> classFiles = new TreeMap<>();
    try (FileSystem jar = Files.isDirectory(entry) ? null : FileSystems.newFileSystem(entry)) {
      Path root = jar == null ? entry : jar.getPath("/");
      for (Path file : filesIn(root, ".class")) {
        if (!root.relativize(file).startsWith("META-INF")) {
          byte[] bytes = Files.readAllBytes(file);
          classFiles.put(ClassFiles.nameOf(file.toString(), bytes), bytes);
        }
      }
    } catch (IOException | UncheckedIOException | ProviderNotFoundException _) {
      throw new CompileFailed(entry + " is not a readable folder or jar.");
    }
    classFiles.keySet().removeIf(ClassPath::isProvided);
    return classFiles;
  }

  /** A class path may have Baton's own classes, and old copies of the JDK's. */
  private static boolean isProvided(String name) {
    return name.endsWith("-info")
        || (name.matches("(baton|javax?|org/w3c|org/xml)/.*") && LibraryClasses.find(name) != null);
  }

  /** Null if there is none. */
  private static byte[] fileIn(Path entry, String name) {
    try (FileSystem jar = Files.isDirectory(entry) ? null : FileSystems.newFileSystem(entry)) {
      Path root = jar == null ? entry.toAbsolutePath().normalize() : jar.getPath("/");
      Path file = root.resolve(name).normalize();
      return file.startsWith(root) && Files.isRegularFile(file) ? Files.readAllBytes(file) : null;
    } catch (IOException e) {
      throw new CompileFailed(entry + " is not a readable folder or jar.");
    }
  }

  static List<Path> filesIn(Path root, String ending) throws IOException {
    try (Stream<Path> files = Files.walk(root, FileVisitOption.FOLLOW_LINKS)) {
      return files
          .filter(file -> file.toString().endsWith(ending) && Files.isRegularFile(file))
          .sorted()
          .toList();
    }
  }
}
