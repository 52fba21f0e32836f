package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.command.TokenFiles;
import baton.command.UsageException;
import baton.command.WatchedTokenFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WatchedTokenFileTest {
  private static final String OLD = "9f86d081884c7d659a2feaa0c55ad015";
  private static final String NEW = "2c26b46b68ffc68ff99b453c1d304134";

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[Shop.buy, runs/Hold] %s\n",
        "\uFEFF[ Shop.buy runs/Hold, ]\t%s \r\n",
        "[Shop.buy,runs/Hold]%s"
      })
  void aChangeCountsOnceItHasBeenSeenTwice(String form) throws IOException {
    WatchedTokenFile watched = watch(OLD);
    write(form.formatted(NEW));

    assertThat(watched.poll()).isEmpty();
    assertThat(watched.poll())
        .contains(List.of(new TokenFiles.Line(1, NEW, Set.of("Shop.buy", "runs/Hold"))));
    assertThat(watched.poll()).isEmpty();
  }

  @Test
  void noPartOfAFileGivesAGuessableTokenOrDropsALimit() throws IOException {
    String whole = OLD + "\n[Shop.buy] " + NEW + "\n";
    int accepted = 0;
    for (int length = 0; length <= whole.length(); length++) {
      WatchedTokenFile watched = watch(OLD + "\n");
      write(whole.substring(0, length));
      for (TokenFiles.Line line : settled(watched)) {
        if (!line.token().equals(OLD)) {
          accepted++;
          assertThat(line.token()).hasSizeGreaterThanOrEqualTo(32);
          assertThat(line.limits()).containsExactly("Shop.buy");
        }
      }
    }
    assertThat(accepted).isPositive();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "\n",
        "[] NEW\n",
        "[,] NEW\n",
        "[Shop] NEW\n",
        "[Shop.*] NEW\n",
        "[Shop.buy]\nNEW\n",
        "[Shop.buy NEW\n",
        "NEW [Shop.buy]\n",
        "NEW Shop.buy\n",
        "[Shop.buy] NEW\nNEW\n",
        "OLD\n\0\0\0"
      })
  void aBadFileIsReportedOnceAndOnlyRevokes(String text) throws IOException {
    WatchedTokenFile watched = watch(OLD);
    write(text.replace("NEW", NEW).replace("OLD", OLD));

    assertThat(watched.poll()).isEmpty();
    assertThatThrownBy(watched::poll)
        .hasMessageContaining("tokens.txt")
        .hasMessageNotContaining(NEW);
    assertThat(watched.poll()).isEmpty();
    assertThat(watched.inForce())
        .map(TokenFiles.Line::token)
        .isEqualTo(text.contains("OLD") ? List.of(OLD) : List.of());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "NEW  # rotated\n",
        "NEW # was OLD\n",
        "// OLD\r\nNEW\r\n",
        "NEW\nOLD revoked\n",
        "NEW\n[Shop.buy] OLD\na note\n"
      })
  void aSlipElsewhereInTheFileDoesNotUndoARevocation(String text) throws IOException {
    WatchedTokenFile watched = watch(OLD + "\n" + NEW + "\n");
    write(text.replace("NEW", NEW).replace("OLD", OLD));

    assertThat(settled(watched)).isEmpty();
    assertThat(watched.inForce()).map(TokenFiles.Line::token).containsExactly(NEW);
  }

  @Test
  void aCommentInAnotherCharsetRevokesNothing() throws IOException {
    WatchedTokenFile watched = watch(OLD);
    Files.writeString(write(""), "# Zoë\n" + OLD + "\n", StandardCharsets.ISO_8859_1);

    assertThat(settled(watched)).isEmpty();
    assertThat(watched.inForce()).map(TokenFiles.Line::token).containsExactly(OLD);
  }

  @Test
  void aFileMayGoAndComeBack() throws IOException {
    WatchedTokenFile watched = watch(OLD);
    Files.delete(write(""));
    assertThat(watched.poll()).isEmpty();
    assertThatThrownBy(watched::poll).hasMessageContaining("Cannot read");

    write(NEW);
    assertThat(settled(watched)).extracting(TokenFiles.Line::token).containsExactly(NEW);
  }

  @Test
  void commentingOutTheLastTokenRevokesIt() throws IOException {
    WatchedTokenFile watched = watch(OLD);
    write("# " + OLD + "\n");

    assertThat(watched.poll()).isEmpty();
    assertThat(watched.poll()).contains(List.of());
  }

  @Test
  void onlyACallTokenCanBeLimited() throws IOException {
    Path file = write("[Shop.buy]" + NEW + "\n");

    assertThat(TokenFiles.read(file, TokenFiles.CALL_VARIABLE)).containsExactly(NEW);
    assertThatThrownBy(() -> TokenFiles.read(file, TokenFiles.ADMIN_VARIABLE))
        .hasMessageContaining("Line 1");
  }

  private static List<TokenFiles.Line> settled(WatchedTokenFile watched) {
    try {
      return watched.poll().or(watched::poll).orElse(List.of());
    } catch (UsageException refused) {
      return List.of();
    }
  }

  private WatchedTokenFile watch(String text) throws IOException {
    Path file = write(text);
    return new WatchedTokenFile(
        file, TokenFiles.CALL_VARIABLE, TokenFiles.readLines(file, TokenFiles.CALL_VARIABLE));
  }

  private Path write(String text) throws IOException {
    return Files.writeString(folder.resolve("tokens.txt"), text);
  }
}
