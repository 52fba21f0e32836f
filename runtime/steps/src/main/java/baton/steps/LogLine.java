package baton.steps;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;

/**
 * One line that a workflow has logged.
 *
 * @param level INFO, WARN or ERROR
 */
public record LogLine(String level, String logger, String text) {
  public void writeTo(ByteWriter out) {
    out.writeString(level).writeString(logger).writeString(text);
  }

  public static LogLine readFrom(ByteReader in) {
    return new LogLine(in.readString(), in.readString(), in.readString());
  }
}
