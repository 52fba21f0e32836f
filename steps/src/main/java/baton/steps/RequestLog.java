package baton.steps;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * What one run of a request has logged. It must be written only if that run is the one that counts.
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
