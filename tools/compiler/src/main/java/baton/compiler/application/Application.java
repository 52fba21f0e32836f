package baton.compiler.application;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.objectweb.asm.tree.ClassNode;

/**
 * Every class of one application. Names are internal names ({@code shop/Cart$Line}), and classes
 * are always listed in name order, so that compiling gives the same bytes everywhere.
 */
public final class Application {
  private final ClassPath classPath;
  private final SortedMap<String, ClassNode> classes = new TreeMap<>();
  private final Map<String, String> sources;
  private final Map<String, List<String>> sourceLines = new HashMap<>();
  private final Hierarchy hierarchy = new Hierarchy(this);

  /**
   * The classes of dependencies that have been read, each with its place in the order of reading.
   */
  private final Map<String, Integer> dependencies = new HashMap<>();

  /** The class files that this pass or an earlier one has read. */
  private final Set<String> namesRead = new TreeSet<>();

  private boolean isPruned;

  public Application(Collection<byte[]> classFiles, Map<String, String> sources) {
    this(ClassPath.of(classFiles), sources);
  }

  /** {@code sources} maps a path such as {@code shop/Cart.java} to its text, and may be empty. */
  public Application(ClassPath classPath, Map<String, String> sources) {
    this.classPath = classPath;
    this.sources = Map.copyOf(sources);
    namesRead.addAll(classPath.own());
    for (String name : classPath.own()) {
      if (!name.endsWith("-info")) {
        classes.put(name, Substitutes.read(classPath.classFiles().get(name), true));
      }
    }
    classes.values().forEach(hierarchy::noteRead);
  }

  /** The classes as they are now, without stack map frames. Passes change them in place. */
  public List<ClassNode> classes() {
    return List.copyOf(classes.values());
  }

  public List<ClassNode> classesStartingWith(String prefix) {
    return List.copyOf(classes.subMap(prefix, prefix + Character.MAX_VALUE).values());
  }

  /** The application's class of this name, or null. */
  public ClassNode find(String name) {
    ClassNode type = classes.get(name);
    if (type == null && !isPruned) {
      byte[] classFile = classPath.classFiles().get(name);
      if (classFile != null) {
        namesRead.add(name);
      }
      type = classFile != null ? Substitutes.read(classFile, false) : Substitutes.find(name, this);
      if (type != null) {
        classes.put(name, type);
        dependencies.put(name, dependencies.size());
        hierarchy.noteRead(type);
      }
    }
    return type;
  }

  public boolean contains(String name) {
    return find(name) != null;
  }

  /** Whether the class is neither the user's own, nor generated. */
  public boolean isDependency(ClassNode type) {
    return dependencies.containsKey(type.name);
  }

  /** The user's classes come first, and the others much as a plain run would first use them. */
  public List<ClassNode> classesInOrderOfUse() {
    return classes.values().stream()
        .sorted(Comparator.comparing(type -> dependencies.getOrDefault(type.name, -1)))
        .toList();
  }

  /**
   * Drops all other classes. Until this is called, a dependency's are read as they are asked for.
   */
  public void retain(Set<String> names) {
    isPruned = true;
    classes.keySet().retainAll(names);
    hierarchy.forgetAnswers();
  }

  public ClassPath classPath() {
    return classPath;
  }

  /** Adds a generated class. */
  public void add(ClassNode generated) {
    if (classes.putIfAbsent(generated.name, generated) != null) {
      throw new IllegalStateException("two classes are named " + generated.name);
    }
    hierarchy.noteGenerated(generated);
  }

  /** The class files as javac wrote them, by name. */
  public SortedMap<String, byte[]> originalBytes() {
    return Collections.unmodifiableSortedMap(classPath.classFiles());
  }

  /** The application as it was before any pass changed it. */
  public Application original() {
    Application original = new Application(classPath, sources);
    original.namesRead.addAll(namesRead);
    return original;
  }

  Set<String> namesRead() {
    return Collections.unmodifiableSet(namesRead);
  }

  public Hierarchy hierarchy() {
    return hierarchy;
  }

  public List<Method> methods() {
    List<Method> methods = new ArrayList<>();
    classes.values().forEach(type -> type.methods.forEach(m -> methods.add(new Method(type, m))));
    return methods;
  }

  public List<Method> workflows() {
    return methods().stream().filter(Method::isWorkflow).toList();
  }

  /** The text of a line, counted from 1, if the sources are known. */
  public Optional<String> sourceLine(String sourcePath, int line) {
    List<String> lines =
        sourceLines.computeIfAbsent(
            sourcePath, _ -> source(sourcePath).orElse("").lines().toList());
    return line < 1 || line > lines.size() ? Optional.empty() : Optional.of(lines.get(line - 1));
  }

  public Optional<String> source(String sourcePath) {
    return Optional.ofNullable(sources.get(sourcePath));
  }

  /** The path of a class's source below the source root, such as {@code shop/Cart.java}. */
  public static String sourcePath(ClassNode type) {
    int nameStart = type.name.lastIndexOf('/') + 1;
    String file =
        type.sourceFile != null
            ? type.sourceFile
            : type.name.substring(nameStart).replaceFirst("(?<=.)\\$.*", "") + ".java";
    return type.name.substring(0, nameStart) + file;
  }

  /** What {@link Class#getSimpleName} would answer. */
  public static String simpleName(ClassNode type) {
    return type.innerClasses.stream()
        .filter(inner -> inner.name.equals(type.name))
        .map(inner -> inner.innerName == null ? "" : inner.innerName)
        .findFirst()
        .orElse(type.name.substring(type.name.lastIndexOf('/') + 1));
  }
}
