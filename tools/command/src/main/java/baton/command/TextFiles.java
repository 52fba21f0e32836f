package baton.command;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the files that people write by hand, such as those of tokens and settings. */
public final class TextFiles {
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private TextFiles() {}

  /**
   * The file must be UTF-8. A byte-order mark is left out wherever it stands, since files that are
   * joined keep one each.
   */
  public static String read(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new UsageException(file + " is a folder, and must be a file.");
    }
    try {
      return Files.readString(file).replace(BYTE_ORDER_MARK, "");
    } catch (CharacterCodingException e) {
      throw new UsageException(file + " is not UTF-8 text; save it with that encoding.", e);
    }
  }
}
