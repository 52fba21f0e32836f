package baton.client;

import baton.description.ConstantNames;
import baton.description.ValueWalker;
import java.io.IOException;
import java.lang.reflect.Modifier;
import java.net.URISyntaxException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.CodeSource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the classes of an application: those in the jar or folder of one of them, beneath the first
 * two names of its package, such as {@code com.acme}. It initialises none.
 */
final class ApplicationClasses {
  private static final ClassValue<ValueWalker> WALKERS =
      new ClassValue<>() {
        @Override
        protected ValueWalker computeValue(Class<?> owner) {
          ApplicationClasses holders = new ApplicationClasses(owner);
          return new ValueWalker(new ConstantNames(holders::holdersOf, owner.getClassLoader()));
        }
      };

  private static final ClassValue<Boolean> HAS_SUBCLASS =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return !Modifier.isFinal(type.getModifiers())
              && new ApplicationClasses(type)
                  .application().stream().anyMatch(each -> each.getSuperclass() == type);
        }
      };

  private final Class<?> owner;
  private List<Class<?>> application;

  private ApplicationClasses(Class<?> owner) {
    this.owner = owner;
  }

  /** For the arguments and results of that class's workflows. */
  static ValueWalker walkerFor(Class<?> owner) {
    return WALKERS.get(owner);
  }

  static boolean hasSubclass(Class<?> type) {
    return HAS_SUBCLASS.get(type);
  }

  /** Those that may have a constant of that class. A call of plain records needs no search. */
  private Collection<Class<?>> holdersOf(Class<?> type) {
    Set<Class<?>> holders = new LinkedHashSet<>(List.of(type.getNestMembers()));
    holders.addAll(List.of(owner.getNestMembers()));
    holders.addAll(type.isRecord() ? List.of() : application());
    return holders;
  }

  private synchronized List<Class<?>> application() {
    if (application == null) {
      application = new ArrayList<>();
      CodeSource source = owner.getProtectionDomain().getCodeSource();
      try {
        Path home = Path.of(source.getLocation().toURI());
        try (FileSystem jar = Files.isDirectory(home) ? null : FileSystems.newFileSystem(home)) {
          addClassesIn(jar == null ? home : jar.getPath("/"));
        }
      } catch (IOException | URISyntaxException | RuntimeException unsearchable) {
        // It is no file or folder.
      }
    }
    return application;
  }

  private void addClassesIn(Path root) throws IOException {
    String top = owner.getPackageName().replaceFirst("^([^.]*\\.[^.]*)\\..*", "$1");
    try (Stream<Path> files =
        Files.walk(root.resolve(top.replace('.', '/')), top.isEmpty() ? 1 : Integer.MAX_VALUE)) {
      for (Path file : files.filter(each -> each.toString().endsWith(".class")).sorted().toList()) {
        String name = root.relativize(file).toString().replaceFirst("\\.class$", "");
        try {
          application.add(
              Class.forName(name.replaceAll("[/\\\\]", "."), false, owner.getClassLoader()));
        } catch (ClassNotFoundException | LinkageError unusable) {
          // No code has taken a constant from it either.
        }
      }
    }
  }
}
