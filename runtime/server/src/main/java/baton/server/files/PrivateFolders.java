package baton.server.files;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Data folders hold every argument and reply in the clear, so only their owner may enter them. */
public final class PrivateFolders {
  private static final Logger LOG = LoggerFactory.getLogger(PrivateFolders.class);
  private static final String MODE = "unix:mode";
  private static final int GROUP_AND_OTHERS = 0077;
  private static final int STICKY = 01000;

  private PrivateFolders() {}

  /** Makes the folder if there is none, and takes away all rights but the owner's. */
  public static Path create(Path folder) throws IOException {
    Files.createDirectories(folder);
    if (folder.getFileSystem().supportedFileAttributeViews().contains("unix")) {
      int mode = (Integer) Files.getAttribute(folder, MODE) & 07777;
      if ((mode & GROUP_AND_OTHERS) != 0 && !restrict(folder, mode)) {
        LOG.warn("Other users can enter {}; use a folder that is this user's alone.", folder);
      }
    }
    return folder;
  }

  private static boolean restrict(Path folder, int mode) throws IOException {
    if ((mode & STICKY) != 0) {
      return false; // It is shared on purpose, like /tmp, and other programs need it to stay so.
    }
    try {
      Files.setAttribute(folder, MODE, mode & ~GROUP_AND_OTHERS);
      return true;
    } catch (FileSystemException notTheOwner) {
      return false;
    }
  }
}
