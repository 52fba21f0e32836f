package baton.server.disk;

import baton.server.files.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.rocksdb.RocksDB;
import org.rocksdb.util.Environment;

/**
 * Unpacks RocksDB's native library once for the installation. Left to itself, RocksDB unpacks 15 MB
 * at every start, shares it with no other worker, and leaves it behind when it is killed.
 */
final class NativeLibrary {
  private NativeLibrary() {}

  static void load() throws IOException {
    String home = System.getProperty("baton.home");
    try {
      if (home != null) {
        RocksDB.loadLibrary(List.of(unpack(Path.of(home, "target", "native")).toString()));
      }
    } catch (IOException | UnsatisfiedLinkError readOnlyInstallation) {
      // RocksDB's own way still works.
    }
    try {
      RocksDB.loadLibrary();
    } catch (RuntimeException | UnsatisfiedLinkError failure) {
      throw new IOException("Cannot load RocksDB's native library; is the disk full?", failure);
    }
  }

  private static Path unpack(Path cache) throws IOException {
    String jar = RocksDB.class.getProtectionDomain().getCodeSource().getLocation().getPath();
    Path folder = cache.resolve(jar.substring(jar.lastIndexOf('/') + 1).replace(".jar", ""));
    Path library = folder.resolve(Environment.getJniLibraryFileName("rocksdbjni"));
    if (Files.exists(library)) {
      return folder;
    }
    String resource = "/" + Environment.getJniLibraryFileName("rocksdb");
    try (InputStream packed = RocksDB.class.getResourceAsStream(resource)) {
      if (packed == null) {
        throw new IOException("RocksDB has no " + resource);
      }
      Path draft = Files.createTempFile(Files.createDirectories(folder), "draft", null);
      Files.copy(packed, draft, StandardCopyOption.REPLACE_EXISTING);
      DurableFiles.publish(draft, library);
    }
    return folder;
  }
}
