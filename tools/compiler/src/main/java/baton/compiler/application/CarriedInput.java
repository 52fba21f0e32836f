package baton.compiler.application;

import baton.abi.jar.JarLoader;
import baton.abi.jar.Jars;
import baton.abi.jar.Loading;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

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
    ClassPath classPath = application.classPath();
    SortedMap<String, byte[]> entries = new TreeMap<>();
    ByteWriter index = new ByteWriter().writeSigned(classPath.digest());
    for (String name : application.namesRead()) {
      entries.put(name + ".class", classPath.classFiles().get(name));
      index.writeString(name).writeBoolean(classPath.own().contains(name));
    }
    entries.put(INDEX, index.toByteArray());
    return Jars.of(entries);
  }

  /** Empty if the jar carries none, as one of 0.2 does. */
  public static Optional<ClassPath> in(byte[] compiledJar) {
    JarLoader jar = new JarLoader(compiledJar);
    if (jar.entry(RESOURCE) == null) {
      return Optional.empty();
    }
    JarLoader input = new JarLoader(jar.entry(RESOURCE));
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
    return Optional.of(new ClassPath(classFiles, own, name -> Loading.carried(name, jar), digest));
  }
}
