package baton.conformance;

import baton.testkit.Call;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** Reads the file of {@code baton differ --requests}, which has one call on each line. */
final class CallsFile {
  private static final Pattern CALL =
      Pattern.compile("(?s)\\p{javaJavaIdentifierStart}[^ ]*\\.\\p{javaJavaIdentifierPart}+( .*)?");

  /** Its message is a sentence for the user. */
  static final class Unreadable extends IOException {
    private static final long serialVersionUID = 1;

    Unreadable(Path file, String problem) {
      super(file + " " + problem);
    }
  }

  private CallsFile() {}

  static List<Call> read(Path file) throws Unreadable {
    List<String> lines =
        textOf(file).lines().map(String::strip).filter(line -> !line.isEmpty()).toList();
    if (lines.isEmpty()) {
      throw new Unreadable(file, "has no request.");
    }
    for (String line : lines) {
      if (!CALL.matcher(line).matches()) {
        throw new Unreadable(
            file, "has a line that is not like Wallet/w1.pay [\"w2\", 5]: " + line);
      }
    }
    return lines.stream().map(Call::parse).toList();
  }

  private static String textOf(Path file) throws Unreadable {
    try {
      return Files.readString(file).replace("\uFEFF", "");
    } catch (CharacterCodingException _) {
      throw new Unreadable(file, "is not UTF-8 text; save it with that encoding.");
    } catch (IOException _) {
      throw new Unreadable(file, "is not a file that can be read.");
    }
  }
}
