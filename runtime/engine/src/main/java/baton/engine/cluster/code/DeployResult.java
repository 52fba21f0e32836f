package baton.engine.cluster.code;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The answer to a {@link DeployRequest}.
 *
 * @param changes what the deploy changes or would have changed, each a sentence
 * @param refusal empty if every worker runs the code, or for a dry run, if they could
 * @param wasRunning whether the cluster ran that very code already
 * @param replacedHash of the code that it was compared with, or empty if it came to no review
 * @param effectNames the classes of effects that the new code has, if it came to a review
 */
public record DeployResult(
    List<String> changes,
    Optional<String> refusal,
    boolean wasRunning,
    String replacedHash,
    List<String> effectNames) {
  static final DeployResult OVERTAKEN = refused("Another deploy came first.");

  public DeployResult(
      List<String> changes, Optional<String> refusal, boolean wasRunning, String replacedHash) {
    this(changes, refusal, wasRunning, replacedHash, List.of());
  }

  /** With those sentences after its own. */
  public DeployResult with(List<String> remarks) {
    List<String> all = Stream.concat(changes.stream(), remarks.stream()).toList();
    return new DeployResult(all, refusal, wasRunning, replacedHash, effectNames);
  }

  static DeployResult refused(String reason) {
    return new DeployResult(List.of(), Optional.of(reason), false, "");
  }
}
