package baton.lognode;

import java.util.Map;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.server.policy.AlterConfigPolicy;

/**
 * Refuses a change of a topic's or a broker's settings by which Kafka would drop records. Workers
 * stop appending under unsafe settings, but that cannot save what is already in the log. Removing a
 * setting is allowed, since a log node's own are safe.
 */
public final class RetentionPolicy implements AlterConfigPolicy {
  /** A broker's name for each has the prefix {@code log.}, if any. */
  private static final Map<String, String> SAFE =
      Map.of(
          "retention.ms", "-1",
          "retention.bytes", "-1",
          "cleanup.policy", "delete",
          "unclean.leader.election.enable", "false");

  @Override
  public void validate(RequestMetadata request) {
    request
        .configs()
        .forEach(
            (name, value) -> {
              String safe = SAFE.get(name.replaceFirst("^log\\.", ""));
              if (safe != null && value != null && !safe.equals(value.strip())) {
                throw new PolicyViolationException(
                    "%s must be %s on Baton's log nodes, or acknowledged requests would be lost."
                        .formatted(name, safe));
              }
            });
  }

  @Override
  public void configure(Map<String, ?> settings) {}

  @Override
  public void close() {}
}
