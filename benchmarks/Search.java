import com.github.luben.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.stream.Stream;
import net.jpountz.lz4.LZ4FrameInputStream;

/**
 * Prints the files under a folder that hold some text, plainly or in any Zstandard or LZ4 frame. It
 * knows none of Baton's formats, so it also finds what Baton has lost track of.
 */
final class Search {
  private static final String ZSTD_MAGIC = "\u0028\u00B5\u002F\u00FD";
  private static final String LZ4_MAGIC = "\u0004\"\u004D\u0018";

  public static void main(String[] arguments) throws IOException {
    try (Stream<Path> files = Files.walk(Path.of(arguments[1]))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        try {
          if (holds(Files.readAllBytes(file), arguments[0], true)) {
            System.out.println(file);
          }
        } catch (NoSuchFileException deletedMeanwhile) {
          // Then it holds nothing.
        }
      }
    }
  }

  private static boolean holds(byte[] bytes, String text, boolean looksInFrames) {
    String all = new String(bytes, StandardCharsets.ISO_8859_1);
    if (all.contains(text) || !looksInFrames) {
      return all.contains(text);
    }
    for (String magic : new String[] {ZSTD_MAGIC, LZ4_MAGIC}) {
      for (int at = all.indexOf(magic); at >= 0; at = all.indexOf(magic, at + 1)) {
        InputStream frame = new ByteArrayInputStream(bytes, at, bytes.length - at);
        // Kafka's LZ4 may hold Baton's Zstandard, but never the other way round.
        if (holds(expand(frame, magic), text, magic.equals(LZ4_MAGIC))) {
          return true;
        }
      }
    }
    return false;
  }

  private static byte[] expand(InputStream frame, String magic) {
    ByteArrayOutputStream plain = new ByteArrayOutputStream();
    try (InputStream in =
        magic.equals(ZSTD_MAGIC) ? new ZstdInputStream(frame) : new LZ4FrameInputStream(frame, true)) {
      // A larger read would lose the frame's last bytes to the error that follows them.
      for (int next = in.read(); next >= 0; next = in.read()) {
        plain.write(next);
      }
    } catch (IOException | RuntimeException pastItsEnd) {
      // Whatever follows a frame is not another.
    }
    return plain.toByteArray();
  }
}
