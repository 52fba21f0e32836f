package baton.command;

import baton.server.effects.SecretLines;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Decides when the changed text of a token file counts. A file that is refused lets nobody new in,
 * but still revokes each token that it no longer grants, so that no slip undoes a revocation.
 */
public final class WatchedTokenFile {
  /** A comment, as any of the usual kinds of file would mark it. */
  private static final Pattern NOTE = Pattern.compile("(^|\\h)(#|//|--|;|/\\*|<!--).*");

  /** The file's text, or else why it cannot be read. */
  private record Look(String text, String problem, long modifiedMillis) {}

  private final Path file;
  private final String variable;
  private List<TokenFiles.Line> inForce;
  private List<TokenFiles.Line> lastAccepted;
  private Look previous;
  private boolean isJudged;

  public WatchedTokenFile(Path file, String variable, List<TokenFiles.Line> inForce) {
    this.file = file;
    this.variable = variable;
    this.inForce = inForce;
    lastAccepted = inForce;
  }

  /**
   * Reads the file, and returns its tokens if they differ from those in force. A text counts only
   * when two polls in a row have seen it, since its writer may not have finished.
   *
   * @throws UsageException once for each text that is refused. {@link #inForce} may then have
   *     shrunk.
   */
  public Optional<List<TokenFiles.Line>> poll() {
    Look look = look();
    if (!look.equals(previous)) {
      previous = look;
      isJudged = false;
      return Optional.empty();
    } else if (isJudged) {
      return Optional.empty();
    }
    isJudged = true;
    List<TokenFiles.Line> before = inForce;
    inForce =
        before.stream()
            .filter(old -> look.text.lines().anyMatch(line -> grants(line, old)))
            .toList();
    if (look.problem != null) {
      throw new UsageException(look.problem);
    }
    inForce = parse(look.text);
    lastAccepted = inForce;
    return inForce.equals(before) ? Optional.empty() : Optional.of(inForce);
  }

  public List<TokenFiles.Line> inForce() {
    return inForce;
  }

  /** Whether the line, but for a note, gives that token the rights that it has. */
  private boolean grants(String line, TokenFiles.Line old) {
    try {
      return line.contains(old.token())
          && TokenFiles.split(
                  old.number(),
                  NOTE.matcher(line).replaceFirst("").strip(),
                  variable,
                  file.toString())
              .equals(old);
    } catch (UsageException _) {
      return false;
    }
  }

  private Look look() {
    long modifiedMillis = file.toFile().lastModified();
    try {
      return new Look(TokenFiles.contents(file), null, modifiedMillis);
    } catch (UsageException e) {
      // A worker that is short of file descriptors cannot read a file that nobody has touched.
      boolean isUntouched =
          previous != null && modifiedMillis != 0 && previous.modifiedMillis == modifiedMillis;
      return isUntouched ? previous : new Look(legibleText(), e.getMessage(), modifiedMillis);
    }
  }

  /** Only to see which tokens still have their lines in a file that is refused. */
  private String legibleText() {
    try {
      return TextFiles.withoutByteOrderMarks(
          new String(Files.readAllBytes(file), StandardCharsets.UTF_8));
    } catch (IOException _) {
      return "";
    }
  }

  private List<TokenFiles.Line> parse(String text) {
    if (!text.isBlank() && text.lines().allMatch(SecretLines::isBlankOrComment)) {
      return List.of(); // Whoever comments out the last token means to revoke it.
    }
    List<TokenFiles.Line> lines = TokenFiles.parse(text, variable, file.toString());
    if (text.endsWith(lines.getLast().token()) && mayBeCutShort(lines.getLast().token())) {
      throw TokenFiles.refusal(
          lines.getLast().number(), file.toString(), "may be cut short; end it with a line break");
    }
    return lines;
  }

  /** Many files of secrets lack their last line break, so that alone is no reason to refuse one. */
  private boolean mayBeCutShort(String last) {
    List<String> known = lastAccepted.stream().map(TokenFiles.Line::token).toList();
    return !known.contains(last) && known.stream().anyMatch(token -> token.startsWith(last));
  }
}
