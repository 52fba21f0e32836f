package baton.command;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Decides when the changed text of a token file counts. Until then the tokens in force stay, so a
 * file that is half written, broken or missing neither locks clients out nor lets anyone in.
 */
public final class WatchedTokenFile {
  /** The first part of a random token is too long to guess if it has this many characters. */
  private static final int SAFE_FRAGMENT_CHARS = 20;

  /** The file's text, or else why it cannot be read. */
  private record Look(String text, String problem) {}

  private final Path file;
  private final String variable;
  private List<TokenFiles.Line> inForce;
  private Look previous;
  private boolean isJudged;

  public WatchedTokenFile(Path file, String variable, List<TokenFiles.Line> inForce) {
    this.file = file;
    this.variable = variable;
    this.inForce = inForce;
  }

  /**
   * Reads the file, and returns its tokens if they differ from those in force. A text counts only
   * when two polls in a row have seen it, since its writer may not have finished.
   *
   * @throws UsageException once for each text that is refused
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
    if (look.problem != null) {
      throw new UsageException(look.problem);
    }
    List<TokenFiles.Line> before = inForce;
    inForce = parse(look.text);
    return inForce.equals(before) ? Optional.empty() : Optional.of(inForce);
  }

  private Look look() {
    try {
      return new Look(TokenFiles.contents(file), null);
    } catch (UsageException e) {
      return new Look(null, e.getMessage());
    }
  }

  private List<TokenFiles.Line> parse(String text) {
    if (!text.isBlank() && text.lines().allMatch(TokenFiles::isBlankOrComment)) {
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
    List<String> known = inForce.stream().map(TokenFiles.Line::token).toList();
    return !known.contains(last)
        && (last.length() < SAFE_FRAGMENT_CHARS
            || known.stream().anyMatch(token -> token.startsWith(last)));
  }
}
