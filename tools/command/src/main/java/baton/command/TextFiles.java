package baton.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Reads the files that people write by hand, such as those of tokens and settings. */
public final class TextFiles {
  private static final Pattern BYTE_ORDER_MARKS = Pattern.compile("(?<![^\\r\\n])\uFEFF+");

  private TextFiles() {}

  /**
   * The file must be UTF-8. A byte-order mark is left out at the start of any line, since files
   * that are joined keep one each. Elsewhere that character is data.
   */
  public static String read(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new UsageException(file + " is a folder, and must be a file.");
    }
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
    try {
      return withoutByteOrderMarks(UTF_8.newDecoder().decode(bytes).toString());
    } catch (CharacterCodingException e) {
      long line = new String(bytes.array(), 0, bytes.position() + 1, UTF_8).lines().count();
      throw new UsageException(
          "%s is not UTF-8 text, as line %d shows; save it with that encoding."
              .formatted(file, line),
          e);
    }
  }

  /** For the lines of a file that is too large to {@link #read} whole. */
  public static String withoutByteOrderMarks(String text) {
    return BYTE_ORDER_MARKS.matcher(text).replaceAll("");
  }
}
