package baton.abi.run;

import baton.steps.LogLine;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The lines that a transaction has logged so far. They are carried in each of its messages, so
 * their number and length are bounded.
 */
final class LogBuffer {
  private static final int MOST_LINES = 64;
  private static final int MOST_CHARACTERS = 8_000;
  private static final int LONGEST_TEXT = 2_000;

  private final List<LogLine> lines = new ArrayList<>();
  private int characters;
  private long dropped;

  void clear() {
    if (!isEmpty()) {
      lines.clear();
      characters = 0;
      dropped = 0;
    }
  }

  boolean isEmpty() {
    return lines.isEmpty() && dropped == 0;
  }

  void add(LogLine line) {
    String text = String.valueOf(line.text());
    text = text.length() > LONGEST_TEXT ? text.substring(0, LONGEST_TEXT) + "…" : text;
    int length = text.length() + line.logger().length();
    if (dropped > 0 || lines.size() == MOST_LINES || length > MOST_CHARACTERS - characters) {
      dropped++;
    } else {
      lines.add(new LogLine(line.level(), line.logger(), text));
      characters += length;
    }
  }

  /** The last line says how many did not fit. */
  List<LogLine> lines() {
    if (dropped == 0) {
      return lines.isEmpty() ? List.of() : List.copyOf(lines);
    }
    LogLine last =
        new LogLine("WARN", "baton", dropped + " more lines of this request were dropped");
    return Stream.concat(lines.stream(), Stream.of(last)).toList();
  }

  void write(ByteWriter out) {
    out.writeUnsigned(lines.size());
    lines.forEach(line -> line.writeTo(out));
    out.writeUnsigned(dropped);
  }

  void read(ByteReader in) {
    for (long left = in.readUnsigned(); left > 0; left--) {
      LogLine line = LogLine.readFrom(in);
      lines.add(line);
      characters += line.text().length() + line.logger().length();
    }
    dropped = in.readUnsigned();
  }
}
