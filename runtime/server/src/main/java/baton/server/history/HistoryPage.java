package baton.server.history;

import baton.engine.state.StateKey;
import baton.server.archive.Past;
import baton.steps.calls.JsonWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Queue;

/** The end of an entity's history, as one JSON object of bounded size. */
public final class HistoryPage {
  private static final int MAX_REQUESTS = 100;
  private static final int MAX_CHARACTERS = 1 << 20;

  private final Queue<String> lines = new ArrayDeque<>();
  private long characterCount;
  private long omittedCount;

  private HistoryPage() {}

  /** It needs a {@code RunnerThread}. */
  public static byte[] of(Past past, StateKey entity, Allowance allowance) {
    HistoryPage page = new HistoryPage();
    try {
      return page.toJson(EntityHistory.write(past, entity, allowance, page::add));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void add(String line) {
    lines.add(line);
    characterCount += line.length();
    while (lines.size() > MAX_REQUESTS || (characterCount > MAX_CHARACTERS && lines.size() > 1)) {
      characterCount -= lines.remove().length();
      omittedCount++;
    }
  }

  private byte[] toJson(Reach reach) {
    JsonWriter out = new JsonWriter().ascii("{\"reach\":").string(reach.describe());
    out.ascii(",\"fromPosition\":").number(reach.position());
    out.ascii(",\"toPosition\":").number(reach.endPosition() - 1);
    out.ascii(",\"omitted\":").number(omittedCount).ascii(",\"requests\":[");
    return out.raw(String.join(",", lines).getBytes(StandardCharsets.UTF_8))
        .ascii("]}")
        .toByteArray();
  }
}
