package baton.abi.jar;

import baton.abi.Replaces;
import baton.abi.values.Context;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What a dependency's static initialisers may learn while the application is loaded. They see the
 * application's own class path and nothing of the machine, so every worker gives the same answers.
 */
public final class Loading {
  /** Where a compiled jar keeps the files that its initialisers read. */
  private static final String RESOURCES = "META-INF/baton/resources/";

  private static final ScopedValue<JarLoader> LOADER = ScopedValue.newInstance();
  private static final ScopedValue<Observer> OBSERVER = ScopedValue.newInstance();
  private static final Pattern PROPERTY_OF_THE_MACHINE =
      Pattern.compile("(java|jdk|sun|os|user|file|path|native|std(in|out|err))\\..*");
  private static final Map<String, String> FIXED_PROPERTIES =
      Map.of(
          "line.separator",
          "\n",
          "file.encoding",
          "UTF-8",
          "java.specification.version",
          "25",
          "java.version",
          "25",
          "java.vm.name",
          "OpenJDK 64-Bit Server VM",
          "java.runtime.name",
          "OpenJDK Runtime Environment");

  /** The compiler, which runs the initialisers once to learn what the jar must hold for them. */
  public interface Observer {
    List<byte[]> resources(String name);

    /** A class is looked up by name, or instantiated by reflection. */
    void reflects(String className);
  }

  private Loading() {}

  public static <T> T of(JarLoader loader, Supplier<T> work) {
    return ScopedValue.where(LOADER, loader).call(work::get);
  }

  public static <T> T observed(Observer observer, Supplier<T> work) {
    return ScopedValue.where(OBSERVER, observer).call(work::get);
  }

  public static boolean isUnderWay() {
    return LOADER.isBound();
  }

  /** The jar's entry for one of the files that have this name. */
  public static String entryName(String resource, int index) {
    return RESOURCES + index + "/" + resource;
  }

  static List<byte[]> resources(String name, JarLoader loader) {
    return OBSERVER.isBound() ? OBSERVER.get().resources(name) : carried(name, loader);
  }

  /** The files of that name which the compiler copied into the jar. */
  public static List<byte[]> carried(String name, JarLoader loader) {
    return Stream.iterate(0, index -> index + 1)
        .map(index -> loader.entry(entryName(name, index)))
        .takeWhile(Objects::nonNull)
        .toList();
  }

  @Replaces(Class.class)
  public static Class<?> forName(String name) throws ClassNotFoundException {
    return forName(name, true, null);
  }

  @Replaces(Class.class)
  public static Class<?> forName(String name, boolean initialises, ClassLoader ignored)
      throws ClassNotFoundException {
    reflects(name);
    boolean isOwn = LOADER.get().entry(name.replace('.', '/') + ".class") != null;
    return isOwn
        ? Class.forName(name, initialises, LOADER.get())
        : Class.forName(name, false, ClassLoader.getPlatformClassLoader());
  }

  @Replaces(ClassLoader.class)
  public static Class<?> loadClass(ClassLoader ignored, String name) throws ClassNotFoundException {
    return forName(name, false, null);
  }

  @Replaces(ClassLoader.class)
  public static ClassLoader getSystemClassLoader() {
    return LOADER.get();
  }

  @Replaces(Thread.class)
  public static ClassLoader getContextClassLoader(Thread ignored) {
    return LOADER.get();
  }

  @Replaces(Class.class)
  public static ClassLoader getClassLoader(Class<?> type) {
    return type.getClassLoader() == LOADER.get() ? LOADER.get() : null;
  }

  /** The JDK's classes are left out, since nothing would check what their constructors do. */
  @Replaces(Class.class)
  public static Constructor<?> getDeclaredConstructor(Class<?> type, Class<?>[] parameters) {
    reflects(type.getName());
    for (Constructor<?> constructor : type.getDeclaredConstructors()) {
      if (constructor.getParameterCount() == 0
          && (parameters == null || parameters.length == 0)
          && type.getClassLoader() == LOADER.get()) {
        constructor.setAccessible(true);
        return constructor;
      }
    }
    throw Context.current().meter.unsupported("reflection on a constructor of " + type.getName());
  }

  @Replaces(Class.class)
  public static Constructor<?> getConstructor(Class<?> type, Class<?>[] parameters) {
    return getDeclaredConstructor(type, parameters);
  }

  @Replaces(Class.class)
  public static Object newInstance(Class<?> type) throws Throwable {
    try {
      return getDeclaredConstructor(type, null).newInstance();
    } catch (InvocationTargetException thrown) {
      throw thrown.getCause();
    }
  }

  @Replaces(ServiceLoader.class)
  public static <S> ServiceLoader<S> load(Class<S> service) {
    if (service.getClassLoader() != LOADER.get()) {
      throw Context.current().meter.unsupported("loading the JDK's service " + service.getName());
    }
    for (byte[] file : resources("META-INF/services/" + service.getName(), LOADER.get())) {
      new String(file, StandardCharsets.UTF_8)
          .lines()
          .map(line -> line.replaceFirst("#.*", "").strip())
          .forEach(Loading::reflects);
    }
    return ServiceLoader.load(service, LOADER.get());
  }

  @Replaces(ServiceLoader.class)
  public static <S> ServiceLoader<S> load(Class<S> service, ClassLoader ignored) {
    return load(service);
  }

  /** A library's own properties are unset, as in a plain run with no options. */
  @Replaces(System.class)
  public static String getProperty(String key) {
    if (!FIXED_PROPERTIES.containsKey(key) && PROPERTY_OF_THE_MACHINE.matcher(key).matches()) {
      throw Context.current().meter.unsupported("the property " + key + " depends on the machine");
    }
    return FIXED_PROPERTIES.get(key);
  }

  @Replaces(System.class)
  public static String getProperty(String key, String fallback) {
    return getProperty(key) instanceof String value ? value : fallback;
  }

  @Replaces(Boolean.class)
  public static boolean getBoolean(String key) {
    return Boolean.parseBoolean(getProperty(key));
  }

  private static void reflects(String className) {
    if (OBSERVER.isBound()) {
      OBSERVER.get().reflects(className);
    }
  }
}
