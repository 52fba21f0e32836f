package baton.client;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * Chooses the calls that take their trace to the cluster. Headers belong to a whole HTTP request,
 * so a traced call cannot share a batch with calls of other spans. Only sampled calls pay that
 * price, and only so many of them, so that tracing never takes a busy client's batching away.
 */
final class TraceHeaders {
  static final int MAX_CALLS_A_SECOND = 200;

  private static final Pattern SAMPLED =
      Pattern.compile("\\p{XDigit}{2}-\\p{XDigit}{32}-\\p{XDigit}{16}-\\p{XDigit}[13579bdf]");
  private static final Pattern FIT_TO_SEND = Pattern.compile("[ -~]{1,512}");

  private final Consumer<BiConsumer<String, String>> injector;
  private long second;
  private int callsInSecond;

  TraceHeaders(Consumer<BiConsumer<String, String>> injector) {
    this.injector = injector;
  }

  /** The headers for a call that this thread makes now, which are usually none. */
  Map<String, String> current(long nowNanos) {
    Map<String, String> given = new HashMap<>();
    injector.accept((name, value) -> given.put(name.toLowerCase(Locale.ROOT), value));
    String parent = given.get("traceparent");
    if (parent == null || !SAMPLED.matcher(parent).matches() || !hasRoom(nowNanos)) {
      return Map.of();
    }
    String state = given.get("tracestate");
    return state != null && FIT_TO_SEND.matcher(state).matches()
        ? Map.of("traceparent", parent, "tracestate", state)
        : Map.of("traceparent", parent);
  }

  private synchronized boolean hasRoom(long nowNanos) {
    if (nowNanos / 1_000_000_000 != second) {
      second = nowNanos / 1_000_000_000;
      callsInSecond = 0;
    }
    return ++callsInSecond <= MAX_CALLS_A_SECOND;
  }
}
