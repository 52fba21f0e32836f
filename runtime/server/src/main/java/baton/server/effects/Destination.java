package baton.server.effects;

import baton.engine.cluster.port.EffectReceivers.Allowance;
import java.net.URI;
import java.util.Map;
import java.util.Set;

/**
 * Where and how one class of effect is posted.
 *
 * @param headers their values are secrets
 * @param isPlainJson whether the body is the record's JSON, with no CloudEvent around it
 * @param answerStatuses those that are answers, besides every 2xx
 */
public record Destination(
    URI url,
    Map<String, String> headers,
    boolean isPlainJson,
    Set<Integer> answerStatuses,
    Allowance allowance) {

  /** Stands for each effect's idempotency key, anywhere in a header's value. */
  public static final String KEY_PLACEHOLDER = "{idempotencyKey}";

  public Destination withHeaders(Map<String, String> others) {
    return new Destination(url, others, isPlainJson, answerStatuses, allowance);
  }

  /** It leaves out whatever may be a secret. */
  @Override
  public String toString() {
    return url.getScheme() + "://" + url.getHost();
  }
}
