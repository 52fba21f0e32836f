package baton.cli.remote;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.state.DatedIds;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JobFileTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ann\nb \"o\", é\n",
        "\uFEFFann\r\nb \"o\", é",
        "ann\rb \"o\", é\r\r",
        "\n ann\u00A0\t\n\nb \"o\", é \nann\n",
        "\"ann\"\n\"b \"\"o\"\", é\"\n",
        "ann\n\"b \\\"o\\\", \\u00e9\"\n"
      })
  void keysAreTheSameHoweverTheyWereSaved(String text) throws IOException {
    assertThat(file("keys.txt", text).keys("[]"))
        .map(BulkJob.Item::key)
        .containsExactly("ann", "b \"o\", é");
  }

  @Test
  void whateverListPrintsIsReadBack() throws IOException {
    List<String> keys =
        List.of(
            "",
            " a",
            "a\u00A0",
            "\uFEFFa",
            "\"a\"",
            "a\tb",
            "a,b",
            "a\\n",
            "a\nb",
            "a\tb, c;",
            "\uD800");
    String printed = keys.stream().map(PrintedText::ofKey).collect(Collectors.joining("\n"));

    assertThat(file("keys", printed).keys("[]")).map(BulkJob.Item::key).isEqualTo(keys);
  }

  @Test
  void aByteOrderMarkIsDataExceptAtTheStartOfALine() throws IOException {
    assertThat(file("calls", "\uFEFF[1]\n\uFEFF[\"a\uFEFFb\"]").arguments())
        .map(BulkJob.Item::argumentsJson)
        .containsExactly("[1]", "[\"a\uFEFFb\"]");
  }

  @Test
  void argumentsKeepTheNumbersOfTheirLines() throws IOException {
    assertThat(file("calls.csv", "\uFEFF[1]\r\n\r\n\"[\"\"a\"\",2]\"\r\n {\"n\": 3}").arguments())
        .containsExactly(
            new BulkJob.Item(1, null, "[1]"),
            new BulkJob.Item(3, null, "[\"a\",2]"),
            new BulkJob.Item(4, null, "{\"n\": 3}"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '¦',
      quoteCharacter = '`',
      textBlock =
          """
          ann,5                ¦ it is not JSON arguments
          ["ann",              ¦ its JSON does not end on that line
          ["ann", 5            ¦ its JSON does not end on that line
          [“ann”]              ¦ its JSON is broken at column 2
          ["ann"],             ¦ its JSON is broken
          {"n": 1, "n": 2}     ¦ its JSON is broken
          ["ann", 007]         ¦ its JSON is broken at column 10 (Invalid numeric value: Leading zeroes
          [1e9999999999]       ¦ it has a number that is out of range
          """)
  void aLineThatIsNoArgumentsIsRefused(String line, String cause) throws IOException {
    assertThatThrownBy(file("calls", "[1]\n" + line)::arguments)
        .hasMessageContaining("line 2: " + cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '¦',
      quoteCharacter = '`',
      value = {
        "keys.txt ¦ ann\tAnn ¦ it has several columns",
        "keys.CSV ¦ ann;Ann ¦ it has several columns",
        "keys.csv ¦ sep=; ¦ it is a spreadsheet's sep= hint",
        "keys.csv ¦ \"two ¦ its quote is not closed on that line",
        "keys.csv ¦ ann, ¦ it has several columns",
        "keys.csv ¦ \"ann\",\"Ann\" ¦ it begins with a quote",
        "keys.csv ¦ \"a,\\n\" ¦ its backslash",
        "keys.tsv ¦ \"SALES\\tom\" ¦ its backslash",
        "keys.txt ¦ \"SALES\\tom, jr\" ¦ its backslash",
        "keys.txt ¦ a\u0007b ¦ it has a control character"
      })
  void aLineThatIsNoKeyIsRefused(String name, String line, String cause) throws IOException {
    JobFile file = file(name, "bo\n" + line);

    assertThatThrownBy(() -> file.keys("[]")).hasMessageContaining("line 2: " + cause);
  }

  @Test
  void anotherEncodingIsRefusedAtItsLine() throws IOException {
    Path path = folder.resolve("keys");

    Files.writeString(path, "ann\r\n\r\némile\r\n", ISO_8859_1);
    assertThatThrownBy(() -> new JobFile(path).keys("[]"))
        .hasMessageContainingAll("UTF-8", "line 3");
    Files.writeString(path, "ann", UTF_16);
    assertThatThrownBy(() -> new JobFile(path).keys("[]"))
        .hasMessageContainingAll("UTF-8", "line 1");
    Files.writeString(path, "ann", UTF_16LE);
    assertThatThrownBy(() -> new JobFile(path).keys("[]"))
        .hasMessageContainingAll("UTF-16", "line 1");
  }

  @Test
  void aJobsRequestIdsNeverChangeAndAreDatedAWeekAfterIt() {
    String dated = "01890a5d-ac96-774b-bcce-b302099a8057";
    BulkJob.Item line = new BulkJob.Item(7, null, "[]");

    assertThat(idOf("import", line)).isEqualTo("each-5f591bd1f90a5c76341106bb888a3917");
    assertThat(idOf("import", new BulkJob.Item(7, "ann", "[]")))
        .isEqualTo("each-6eaad745dd1217045e60bd5ce06089c5");
    assertThat(idOf(dated.toUpperCase(Locale.ROOT), line)).isEqualTo(idOf(dated, line));
    assertThat(DatedIds.millisOf(idOf(dated, line)) - DatedIds.millisOf(dated))
        .isEqualTo(Duration.ofDays(7).toMillis());
  }

  private static String idOf(String job, BulkJob.Item item) {
    return new BulkJob(job, "Member", "join", Collections.nCopies(item.line(), item))
        .idAt(item.line() - 1);
  }

  private JobFile file(String name, String text) throws IOException {
    return new JobFile(Files.writeString(folder.resolve(name), text));
  }
}
