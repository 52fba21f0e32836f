package baton.compiler.application;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.ClassNode;

/**
 * The declarations of the JDK's and Baton's classes. They are shared, so nobody may change them.
 */
final class LibraryClasses {
  private static final Map<String, Optional<ClassNode>> READ = new ConcurrentHashMap<>();

  private LibraryClasses() {}

  static ClassNode find(String name) {
    return name.startsWith("[")
        ? null
        : READ.computeIfAbsent(name, LibraryClasses::read).orElse(null);
  }

  private static Optional<ClassNode> read(String name) {
    ClassLoader loader =
        name.startsWith("baton/")
            ? LibraryClasses.class.getClassLoader()
            : ClassLoader.getPlatformClassLoader();
    try (InputStream in = loader.getResourceAsStream(name + ".class")) {
      if (in == null) {
        return Optional.empty();
      }
      ClassNode node = new ClassNode();
      new ClassReader(in).accept(node, ClassReader.SKIP_CODE);
      return Optional.of(node);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
