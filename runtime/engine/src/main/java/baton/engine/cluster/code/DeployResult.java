package baton.engine.cluster.code;

import java.util.List;
import java.util.Optional;

/**
 * The answer to a {@link DeployRequest}.
 *
 * @param changes what the deploy changes or would have changed, each a sentence
 * @param refusal empty if every worker runs the code, or for a dry run, if they could
 * @param wasRunning whether the cluster ran that very code already
 * @param replacedHash of the code that it was compared with, or empty if it came to no review
 */
public record DeployResult(
    List<String> changes, Optional<String> refusal, boolean wasRunning, String replacedHash) {
  static final DeployResult OVERTAKEN = refused("Another deploy came first.");

  static DeployResult refused(String reason) {
    return new DeployResult(List.of(), Optional.of(reason), false, "");
  }
}
