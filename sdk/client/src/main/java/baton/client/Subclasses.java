package baton.client;

import java.io.IOException;
import java.lang.reflect.Modifier;
import java.net.URISyntaxException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystemNotFoundException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.ProviderNotFoundException;
import java.security.CodeSource;
import java.util.stream.Stream;

/** Finds out whether a class has a subclass, in the jar or folder that it came from. */
final class Subclasses {
  private static final ClassValue<Boolean> EXIST =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return type.isSealed() || (!Modifier.isFinal(type.getModifiers()) && search(type));
        }
      };

  private Subclasses() {}

  static boolean exist(Class<?> type) {
    return EXIST.get(type);
  }

  private static boolean search(Class<?> type) {
    CodeSource source = type.getProtectionDomain().getCodeSource();
    if (source == null || source.getLocation() == null) {
      return false;
    }
    try {
      Path home = Path.of(source.getLocation().toURI());
      if (Files.isDirectory(home)) {
        return search(type, home);
      }
      try (FileSystem jar = FileSystems.newFileSystem(home)) {
        return search(type, jar.getPath("/"));
      }
    } catch (IOException
        | URISyntaxException
        | IllegalArgumentException
        | FileSystemNotFoundException
        | ProviderNotFoundException unsearchable) {
      return false;
    }
  }

  /** Only the classes that mention it are loaded. */
  private static boolean search(Class<?> type, Path root) throws IOException {
    String mention = latin1(type.getName().replace('.', '/').getBytes(StandardCharsets.UTF_8));
    try (Stream<Path> files = Files.walk(root)) {
      for (Path file : files.filter(each -> each.toString().endsWith(".class")).toList()) {
        if (latin1(Files.readAllBytes(file)).contains(mention)
            && isSubclass(root.relativize(file), type)) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean isSubclass(Path file, Class<?> type) {
    String name = file.toString().replaceFirst("\\.class$", "").replaceAll("[/\\\\]", ".");
    try {
      return Class.forName(name, false, type.getClassLoader()).getSuperclass() == type;
    } catch (ClassNotFoundException | LinkageError notInUse) {
      return false;
    }
  }

  private static String latin1(byte[] bytes) {
    return new String(bytes, StandardCharsets.ISO_8859_1);
  }
}
