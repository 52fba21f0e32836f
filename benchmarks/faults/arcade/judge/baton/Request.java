package baton;

import java.time.Instant;
import java.util.random.RandomGenerator;

public final class Request {
  private static String id;
  private static long millis;
  private static long draw;

  private Request() {}

  public static void begin(String requestId, long epochMillis, long reportedDraw) {
    id = requestId;
    millis = epochMillis;
    draw = reportedDraw;
  }

  public static String id() {
    return id;
  }

  public static Instant time() {
    return Instant.ofEpochMilli(millis);
  }

  public static RandomGenerator random() {
    return () -> draw;
  }
}
