package baton.engine.cluster.code;

import java.util.List;
import java.util.Optional;

/**
 * The answer to a {@link DeployRequest}.
 *
 * @param changes what the deploy changes or would have changed, each a sentence
 * @param refusal empty if every worker runs the code, or for a dry run, if they could
 * @param wasRunning whether the cluster ran that very code already
 */
public record DeployResult(List<String> changes, Optional<String> refusal, boolean wasRunning) {
  static DeployResult refused(String reason) {
    return new DeployResult(List.of(), Optional.of(reason), false);
  }
}
