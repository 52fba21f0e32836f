package baton.benchmarks.drive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.BitSet;

/**
 * Finds the replies in one response, of any form, as its parts arrive. It throws if the response
 * breaks the API.
 */
public final class ResponseParser {
  public interface Listener {
    /** Must read the whole reply, which begins at the parser's current token. */
    void read(int entry, JsonParser json) throws IOException;
  }

  private final int count;
  private final boolean isSingle;
  private final Listener listener;
  private final BitSet seen;

  ResponseParser(int count, boolean isSingle, Listener listener) {
    this.count = count;
    this.isSingle = isSingle;
    this.listener = listener;
    seen = new BitSet(count);
  }

  /** Whether that entry has had a reply, if only one that says to retry. */
  boolean hasSeen(int entry) {
    return seen.get(entry);
  }

  /** A proxy's 502 or 504 counts like a worker's 503. */
  static boolean isRefusal(int status) {
    return status >= 502 && status <= 504;
  }

  /** How much of what has come can be parsed: the whole body, or the lines that have ended. */
  static int wholeBytesIn(CallCarrier.Head head, ByteBuf body, boolean isLast) {
    if (isLast || !head.hasLines()) {
      return isLast ? body.readableBytes() : 0;
    }
    int lastEnd = body.indexOf(body.writerIndex(), body.readerIndex(), (byte) '\n');
    return lastEnd < 0 ? 0 : lastEnd + 1 - body.readerIndex();
  }

  /** Takes what is whole from the body, which is on the heap. */
  void received(CallCarrier.Head head, ByteBuf body, boolean isLast) {
    int start = body.readerIndex();
    int end = start + wholeBytesIn(head, body, isLast);
    if (isRefusal(head.status()) || (end == start && (head.hasLines() || !isLast))) {
      return;
    }
    try (JsonParser json =
        HttpEncoding.JSON.createParser(body.array(), body.arrayOffset() + start, end - start)) {
      if (head.hasLines()) {
        readLines(json);
      } else if (isSingle) {
        read(0, json);
      } else {
        require(head.status() == 200);
        readArray(json);
      }
    } catch (IOException malformed) {
      String text = body.toString(start, Math.min(300, end - start), UTF_8);
      throw new IllegalStateException(
          "A worker answered HTTP " + head.status() + " with " + text, malformed);
    }
    body.readerIndex(end);
  }

  private void readLines(JsonParser json) throws IOException {
    while (json.nextToken() != null) {
      require("entry".equals(json.nextFieldName()));
      int entry = json.nextIntValue(-1);
      require(entry >= 0 && entry < count && "reply".equals(json.nextFieldName()));
      read(entry, json);
      require(json.nextToken() == JsonToken.END_OBJECT);
    }
  }

  private void readArray(JsonParser json) throws IOException {
    require(json.nextToken() == JsonToken.START_ARRAY);
    for (int entry = 0; entry < count; entry++) {
      read(entry, json);
    }
    require(json.nextToken() == JsonToken.END_ARRAY);
  }

  private void read(int entry, JsonParser json) throws IOException {
    require(json.nextToken() == JsonToken.START_OBJECT && !seen.get(entry));
    seen.set(entry);
    listener.read(entry, json);
  }

  private static void require(boolean condition) throws IOException {
    if (!condition) {
      throw new IOException("this is not one reply for each request");
    }
  }
}
