package baton.server.effects;

import baton.engine.cluster.port.EffectReceivers;
import io.netty.handler.codec.DateFormatter;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Says what a receiver's response means, by the customs of HTTP and of Standard Webhooks. */
final class ReceiverResponses {
  private static final int GONE = 410;
  private static final int TOO_MANY_REQUESTS = 429;
  private static final int UNAVAILABLE = 503;

  private static final long LONGEST_WAIT_MILLIS = Duration.ofDays(1).toMillis();

  /** An effect is never given up, so a receiver that is gone is only asked seldom. */
  private static final long WAIT_WHEN_GONE_MILLIS = Duration.ofMinutes(5).toMillis();

  /** Markup or prose. Outside 2xx no answer takes anything from it, so it need not be legible. */
  private static final Pattern ERROR_PAGE = Pattern.compile("\\s*[<\\p{Alnum}]");

  private ReceiverResponses() {}

  static EffectReceivers.Response read(
      Destination destination,
      int status,
      Function<String, Optional<String>> header,
      ResponseText decoded) {
    long waitMillis = retryAfterMillis(header);
    String body = decoded.text();
    if (status / 100 == 2 || destination.answerStatuses().contains(status)) {
      boolean isIgnored = status / 100 != 2 && ERROR_PAGE.matcher(body).lookingAt();
      return decoded.fault() != null && isIgnored
          ? new EffectReceivers.Accepted(status, "", null, false, waitMillis)
          : new EffectReceivers.Accepted(
              status, body, decoded.fault(), decoded.isFaultInValues(), waitMillis);
    }
    String reason = "status " + status;
    // Following it would hand the secret headers to whatever the response names.
    if (status / 100 == 3 && header.apply("Location").orElse(null) instanceof String location) {
      reason += ", a redirect, which is not followed. Point the receiver at " + location;
    }
    if (waitMillis > 0) {
      reason += " (retry after " + Math.ceilDiv(waitMillis, 1_000) + " s)";
    }
    return new EffectReceivers.Failed(
        (reason + " " + body).strip(),
        status,
        status == GONE ? Math.max(waitMillis, WAIT_WHEN_GONE_MILLIS) : waitMillis,
        waitMillis > 0 && (status == TOO_MANY_REQUESTS || status == UNAVAILABLE));
  }

  /** A date is measured against the receiver's own clock, if the response shows that. */
  private static long retryAfterMillis(Function<String, Optional<String>> header) {
    String value = header.apply("Retry-After").orElse("").strip();
    long millis;
    if (value.matches("\\d+(\\.\\d+)?")) {
      millis = (long) (Double.parseDouble(value) * 1_000);
    } else {
      Instant now = header.apply("Date").flatMap(ReceiverResponses::date).orElseGet(Instant::now);
      millis = date(value).map(until -> Duration.between(now, until).toMillis()).orElse(0L);
    }
    return Math.clamp(millis, 0, LONGEST_WAIT_MILLIS);
  }

  private static Optional<Instant> date(String text) {
    return Optional.ofNullable(DateFormatter.parseHttpDate(text)).map(Date::toInstant);
  }
}
