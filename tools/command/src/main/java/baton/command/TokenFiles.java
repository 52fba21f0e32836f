package baton.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Reads tokens from a file or the environment. Never from a flag, which any user could see. */
public final class TokenFiles {
  public static final String CALL_VARIABLE = "BATON_CALL_TOKEN";
  public static final String ADMIN_VARIABLE = "BATON_ADMIN_TOKEN";
  public static final String MONITOR_VARIABLE = "BATON_MONITOR_TOKEN";

  public static final String EFFECT_VARIABLE = "BATON_EFFECT_SECRET";

  private TokenFiles() {}

  /** The tokens in the file, or in the variable if the file is null. */
  public static List<String> read(Path file, String variable) {
    String text = file == null ? System.getenv(variable) : contents(file);
    if (text == null) {
      return List.of();
    }
    return parse(text, file == null ? variable : file.toString());
  }

  public static boolean isGiven(Path file, String variable) {
    return file != null || System.getenv(variable) != null;
  }

  /** The source is what a complaint names. */
  public static List<String> parse(String text, String source) {
    List<String> tokens = text.lines().map(String::strip).filter(line -> !line.isEmpty()).toList();
    if (tokens.isEmpty()) {
      throw new UsageException("There is no token in " + source + ".");
    }
    if (!tokens.stream().allMatch(token -> token.matches("[!-~]+"))) {
      throw new UsageException(
          "The tokens in " + source + " must be ASCII with no spaces, one a line.");
    }
    return tokens;
  }

  private static String contents(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new UsageException("Cannot read the token file " + file + ".");
    }
  }
}
