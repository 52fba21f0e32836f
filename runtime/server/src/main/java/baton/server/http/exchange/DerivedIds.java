package baton.server.http.exchange;

import baton.engine.state.DatedIds;
import baton.steps.calls.CallerBytes;
import baton.steps.calls.Catalogue;
import java.time.Instant;
import java.util.regex.Pattern;

/**
 * The request IDs that a worker makes for webhooks and users. Anybody can compute them, so no
 * client may begin a call under an ID of their forms. Stored replies depend on those forms, so they
 * must never change.
 */
public final class DerivedIds {
  public static final Refusal RESERVED =
      Refusal.malformed(
          "a request ID of this form is kept for a webhook or a signed-in user; choose another");

  /** Deliveries share no time, so the ID has a date that every cluster takes and none outlives. */
  private static final long WEBHOOK_MILLIS = Instant.parse("9999-01-01T00:00:00Z").toEpochMilli();

  private static final String WEBHOOK_PREFIX =
      DatedIds.of(WEBHOOK_MILLIS, new byte[16]).substring(0, "tttttttt-tttt-7".length());

  /** No user has this subject, so none can name a webhook's ID. */
  private static final String NO_SUBJECT = "";

  private static final Pattern OF_A_USER = Pattern.compile("user-[0-9a-f]{32}");

  private DerivedIds() {}

  public static String ofWebhook(String name) {
    return DatedIds.of(WEBHOOK_MILLIS, CallerBytes.hashOf(NO_SUBJECT, name));
  }

  /** A dated ID keeps its date, and so still expires. */
  static String ofUser(String subject, String id) {
    byte[] hash = CallerBytes.hashOf(subject, id);
    long millis = DatedIds.millisOf(id);
    return millis == DatedIds.UNDATED ? CallerBytes.undatedId(hash) : DatedIds.of(millis, hash);
  }

  /** An application that has no users may use their form for its own IDs. */
  static boolean isReserved(String id, Catalogue catalogue) {
    return id.startsWith(WEBHOOK_PREFIX)
        || (id.startsWith("user-")
            && OF_A_USER.matcher(id).matches()
            && !catalogue.signedInNames().isEmpty());
  }
}
