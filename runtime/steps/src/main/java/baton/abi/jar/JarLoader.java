package baton.abi.jar;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** Loads classes from a jar in memory, in preference to uncompiled ones on the class path. */
public final class JarLoader extends ResourceLoader {
  public static final String NAME = "baton-program";

  /** A few megabytes of jar can unpack to gigabytes, so more than this needs a heap to match. */
  private static final int ALWAYS_UNPACKED_BYTES = 32 << 20;

  static final int HEAP_PER_BYTE_TO_LOAD = 4;

  /** A review loads both versions several times, beside the one that is running. */
  static final int HEAP_PER_BYTE_TO_DEPLOY = 16;

  private static final int ENTRY_OVERHEAD_BYTES = 128;

  private final Map<String, byte[]> entries = new HashMap<>();

  /** Only the static initialisers add to it, before any other thread runs the application. */
  private final Map<Object, Object> readLocksByWriteLock = new IdentityHashMap<>();

  public JarLoader(byte[] jar) {
    this(jar, Runtime.getRuntime().maxMemory(), HEAP_PER_BYTE_TO_LOAD);
  }

  /**
   * @throws IllegalArgumentException if this process's heap is too small to review the jar
   */
  public static void requireRoomToDeploy(byte[] jar) {
    var _ = new JarLoader(jar, Runtime.getRuntime().maxMemory(), HEAP_PER_BYTE_TO_DEPLOY);
  }

  JarLoader(byte[] jar, long heapBytes, int heapPerByte) {
    super(NAME, JarLoader.class.getClassLoader());
    try (ZipInputStream zip = new ZipInputStream(new ByteArrayInputStream(jar))) {
      long share = heapBytes / heapPerByte;
      int maxBytes = Math.clamp(share, ALWAYS_UNPACKED_BYTES, Integer.MAX_VALUE);
      int bytesLeft = maxBytes;
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        byte[] content = zip.readNBytes(bytesLeft);
        bytesLeft -= ENTRY_OVERHEAD_BYTES + entry.getName().length() + content.length;
        if (bytesLeft < 0) {
          throw new IllegalArgumentException(
              "The jar unpacks to over %d MB, and needs a heap of %d times its unpacked size."
                  .formatted(maxBytes >> 20, heapPerByte));
        }
        entries.put(entry.getName(), content);
      }
    } catch (IOException e) {
      throw new IllegalArgumentException("The jar is damaged: " + e.getMessage(), e);
    }
    // Whether assertions run must not depend on a worker's flags.
    clearAssertionStatus();
  }

  /** Loads the classes anew, from a jar that is like the original's but for those entries. */
  public JarLoader(JarLoader original, Map<String, byte[]> replacements) {
    super(NAME, JarLoader.class.getClassLoader());
    entries.putAll(original.entries);
    entries.putAll(replacements);
    clearAssertionStatus();
  }

  /** Null if there is no such entry. */
  public byte[] entry(String name) {
    return entries.get(name);
  }

  /** A jar like this one, but for those entries. */
  public byte[] with(Map<String, byte[]> replacements) {
    SortedMap<String, byte[]> all = new TreeMap<>(entries);
    all.putAll(replacements);
    return Jars.of(all);
  }

  /** Notes the halves of a read-write lock that a static initialiser has made. */
  public void pairLocks(Object readLock, Object writeLock) {
    readLocksByWriteLock.put(writeLock, readLock);
  }

  /** Null unless a static initialiser made that lock. */
  public Object readLockOf(Object writeLock) {
    return readLocksByWriteLock.get(writeLock);
  }

  Set<String> entryNames() {
    return entries.keySet();
  }

  @Override
  protected List<byte[]> contentsOf(String name) {
    return Loading.resources(name, this);
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    byte[] classFile = entries.get(name.replace('.', '/') + ".class");
    if (classFile == null) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      return loaded != null ? loaded : defineClass(name, classFile, 0, classFile.length);
    }
  }
}
