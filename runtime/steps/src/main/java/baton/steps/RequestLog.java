package baton.steps;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The lines that one run of a request has logged. A request may be run several times, and only the
 * lines of the run that takes effect must be written out.
 */
public record RequestLog(String requestId, List<LogLine> lines) {
  public static final RequestLog NONE = new RequestLog("", List.of());

  public void writeTo(ByteWriter out) {
    out.writeUnsigned(lines.size());
    if (!lines.isEmpty()) {
      lines.forEach(line -> line.writeTo(out));
      out.writeString(requestId);
    }
  }

  public static RequestLog readFrom(ByteReader in) {
    List<LogLine> lines = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      lines.add(LogLine.readFrom(in));
    }
    return lines.isEmpty() ? NONE : new RequestLog(in.readString(), lines);
  }
}
