package baton.conformance.schedule;

import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Constructor;
import java.util.function.BiFunction;

/** Loads its own copy of the engine and of all that uses it, with some classes changed. */
final class ReplacingLoader extends ClassLoader {
  private final BiFunction<String, byte[], byte[]> change;

  /** The function is given each class's name and bytes. */
  ReplacingLoader(BiFunction<String, byte[], byte[]> change) {
    super(ReplacingLoader.class.getClassLoader());
    this.change = change;
  }

  /** Makes this loader's copy of that class, which must implement an interface of the JDK. */
  Object newInstanceOf(Class<?> type) throws ReflectiveOperationException {
    Constructor<?> constructor = loadClass(type.getName()).getDeclaredConstructor();
    constructor.setAccessible(true);
    return constructor.newInstance();
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!name.matches("baton\\.(engine|simulator|conformance)\\..*")) {
      return super.loadClass(name, resolve);
    }
    if (findLoadedClass(name) instanceof Class<?> loaded) {
      return loaded;
    }
    try (InputStream in = getResourceAsStream(name.replace('.', '/') + ".class")) {
      byte[] bytes = change.apply(name, in.readAllBytes());
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }
}
