package baton.engine.batch;

import baton.steps.bytes.Tag;

/**
 * Which request IDs a batch refuses.
 *
 * @param horizonMillis an ID that is dated before it has expired. It never goes back, so such an ID
 *     can never run again, and its record may be dropped. It is zero until expiry is first used.
 * @param requiresDates whether a new ID without a date is refused
 */
public record IdRules(@Tag(1) long horizonMillis, @Tag(2) boolean requiresDates) {
  public static final IdRules NONE = new IdRules(0, false);
}
