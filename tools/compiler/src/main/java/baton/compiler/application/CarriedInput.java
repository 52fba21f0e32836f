package baton.compiler.application;

import baton.abi.jar.JarLoader;
import baton.abi.jar.Jars;
import baton.abi.jar.Loading;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * The class files that a jar was compiled from. Each jar carries them as an inner jar, so that a
 * later Baton can compile it again. Of a dependency it has only the classes that the compiler read,
 * since a class path may be far larger than the application.
 */
public final class CarriedInput {
  public static final String RESOURCE = Jars.INPUT;

  /** Has the digest of the whole class path, and then each class and whether it is the user's. */
  private static final String INDEX = "index";

  private CarriedInput() {}

  public static byte[] of(Application application) {
    return of(application.classPath(), application.namesRead());
  }

  /** An inner jar of the classes with those names. */
  public static byte[] of(ClassPath classPath, Set<String> names) {
    SortedMap<String, byte[]> entries = new TreeMap<>();
    ByteWriter index = new ByteWriter().writeSigned(classPath.digest());
    for (String name : names) {
      entries.put(name + ".class", classPath.classFiles().get(name));
      index.writeString(name).writeBoolean(classPath.own().contains(name));
    }
    entries.put(INDEX, index.toByteArray());
    return Jars.of(entries);
  }

  /** Empty if the jar carries none, as one of 0.2 does. */
  public static Optional<ClassPath> in(byte[] compiledJar) {
    JarLoader jar = new JarLoader(compiledJar);
    return Optional.ofNullable(jar.entry(RESOURCE))
        .map(input -> read(input, name -> Loading.carried(name, jar)));
  }

  public static ClassPath read(byte[] innerJar, Function<String, List<byte[]>> resources) {
    JarLoader input = new JarLoader(innerJar);
    ByteReader index = new ByteReader(input.entry(INDEX));
    int digest = (int) index.readSigned();
    SortedMap<String, byte[]> classFiles = new TreeMap<>();
    Set<String> own = new TreeSet<>();
    while (index.hasMore()) {
      String name = index.readString();
      classFiles.put(name, input.entry(name + ".class"));
      if (index.readBoolean()) {
        own.add(name);
      }
    }
    return new ClassPath(classFiles, own, resources, digest);
  }
}
