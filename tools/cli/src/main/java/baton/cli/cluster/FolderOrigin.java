package baton.cli.cluster;

import baton.server.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Tells a copy of a folder that holds a log, as that of {@code cluster up} or {@code baton dev}
 * does. A copy may be for staging, and must not send effects to the original's receivers.
 */
public final class FolderOrigin {
  private static final String ORIGIN = "cluster-origin";
  private static final String COPIED_AT = "cluster-copied-at";

  private FolderOrigin() {}

  static boolean wasLastStartedElsewhere(Path folder) throws IOException {
    Path file = folder.resolve(ORIGIN);
    return Files.exists(file) && !Files.readString(file).equals(identityOf(folder));
  }

  /** Call it before any node starts in the folder. */
  public static void noteStart(Path folder, boolean isKnownCopy) throws IOException {
    boolean isCopy = isKnownCopy || wasLastStartedElsewhere(folder);
    if (isCopy) {
      DurableFiles.replace(folder.resolve(COPIED_AT), System.currentTimeMillis() + "\n");
    }
    if (isCopy || !Files.exists(folder.resolve(ORIGIN))) {
      DurableFiles.replace(folder.resolve(ORIGIN), identityOf(folder));
    }
  }

  /** When it was first started as a copy, or zero. */
  public static long copiedAtMillis(Path folder) throws IOException {
    Path file = folder.resolve(COPIED_AT);
    try {
      return Files.exists(file) ? Long.parseLong(Files.readString(file).strip()) : 0;
    } catch (NumberFormatException damaged) {
      throw new IOException(
          file + " is damaged. Delete it if this folder may send effects.", damaged);
    }
  }

  /** A host's name and a device's number are left out, since a restart may change them. */
  private static String identityOf(Path folder) throws IOException {
    return Files.getAttribute(folder, "unix:ino") + " " + folder + "\n";
  }
}
