package baton.cli.remote;

import baton.command.TextFiles;
import baton.command.UsageException;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * Reads the whole file of {@code baton each --from}, so that a mistake in it is found before
 * anything runs. Blank lines are skipped, but they count in the lines' numbers.
 */
final class JobFile {
  private static final Pattern SEPARATOR = Pattern.compile("[,;]");
  private static final Pattern SEPARATOR_HINT = Pattern.compile("sep=.?");
  private static final String IS_A_HINT = "it is a spreadsheet's sep= hint; delete that line";

  private final Path file;
  private int number;

  JobFile(Path file) {
    this.file = file;
  }

  /** Each line is a key, as {@code baton list} prints it. A key that comes again is left out. */
  List<BulkJob.Item> keys(String argumentsJson) throws IOException {
    boolean isCsv = hasSuffix(".csv");
    List<BulkJob.Item> items =
        read(line -> new BulkJob.Item(number, keyIn(line, isCsv), argumentsJson));
    Set<String> seen = new HashSet<>();
    items.removeIf(item -> !seen.add(item.key()));
    return items;
  }

  /** Each line is a JSON array of arguments, or an object that names them. */
  List<BulkJob.Item> arguments() throws IOException {
    return read(line -> new BulkJob.Item(number, null, argumentsIn(line)));
  }

  private List<BulkJob.Item> read(Function<String, BulkJob.Item> parser) throws IOException {
    List<BulkJob.Item> items = new ArrayList<>();
    for (Iterator<String> lines = TextFiles.read(file).lines().iterator(); lines.hasNext(); ) {
      number++;
      String line = PrintedText.withoutBlanksAround(lines.next());
      if (line.indexOf('\0') >= 0) {
        throw refusal("it has a NUL, as UTF-16 does; save the file as UTF-8 text");
      } else if (!line.isEmpty()) {
        items.add(parser.apply(line));
      }
    }
    return items;
  }

  private boolean hasSuffix(String suffix) {
    return file.toString().toLowerCase(Locale.ROOT).endsWith(suffix);
  }

  private String keyIn(String line, boolean isCsv) {
    if (line.startsWith("\"")) {
      Optional<String> json = jsonString(line);
      Optional<String> cell = quotedCell(line);
      boolean mayBeACell = isCsv || hasSuffix(".tsv") || SEPARATOR.matcher(line).find();
      if (mayBeACell && json.isPresent() && cell.isPresent() && !json.equals(cell)) {
        throw refusal(
            "its backslash may be an escape or not; give the file a name without .csv or .tsv, and write the key as a JSON string, with \\u002C for a comma and \\u003B for a semicolon");
      }
      return json.or(() -> cell)
          .orElseThrow(
              () ->
                  refusal(
                      isQuoteOpen(line)
                          ? "its quote is not closed on that line; write a key that has a line break as a JSON string, with \\n"
                          : "it begins with a quote, but is not one quoted key"));
    } else if (isCsv && SEPARATOR_HINT.matcher(line).matches()) {
      throw refusal(IS_A_HINT);
    } else if (line.indexOf('\t') >= 0 || (isCsv && SEPARATOR.matcher(line).find())) {
      throw refusal(
          "it has several columns; keep only the keys, and quote one that has a separator");
    } else if (line.chars().anyMatch(Character::isISOControl)) {
      throw refusal("it has a control character; write such a key as a JSON string");
    }
    return line;
  }

  private String argumentsIn(String line) {
    String json = quotedCell(line).orElse(line);
    if (SEPARATOR_HINT.matcher(json).matches()) {
      throw refusal(IS_A_HINT);
    } else if (!json.startsWith("[") && !json.startsWith("{")) {
      throw refusal(
          "it is not JSON arguments, such as [\"ada\", 5] or {\"name\": \"ada\", \"age\": 5}");
    }
    try {
      ArgumentText.JSON.readTree(json);
      return json;
    } catch (JacksonException e) {
      if (e.getOriginalMessage().contains("end-of-input")) {
        throw refusal("its JSON does not end on that line; put each call's arguments on one");
      }
      String reason = e.getOriginalMessage().split("\n| \\(for |: enable `", 2)[0].strip();
      String place = e.getLocation() == null ? "" : " at column " + e.getLocation().getColumnNr();
      throw refusal("its JSON is broken" + place + " (" + reason + ")");
    } catch (NumberFormatException e) {
      throw refusal("it has a number that is out of range");
    }
  }

  private static boolean isQuoteOpen(String line) {
    return !line.substring(1).replace("\"\"", "").contains("\"");
  }

  private static Optional<String> jsonString(String line) {
    try {
      return Optional.of(ArgumentText.JSON.readTree(line)).map(JsonNode::textValue);
    } catch (JacksonException notJson) {
      return Optional.empty();
    }
  }

  /** A spreadsheet quotes a cell that has a quote or a separator, and doubles the quotes within. */
  private static Optional<String> quotedCell(String line) {
    if (line.length() < 2 || !line.startsWith("\"") || !line.endsWith("\"")) {
      return Optional.empty();
    }
    String inside = line.substring(1, line.length() - 1);
    return inside.replace("\"\"", "").contains("\"")
        ? Optional.empty()
        : Optional.of(inside.replace("\"\"", "\""));
  }

  private UsageException refusal(String cause) {
    return new UsageException("Nothing was run. %s, line %d: %s.".formatted(file, number, cause));
  }
}
