package baton.testkit;

import java.util.List;

/** A cluster with the testkit's entities would refuse that deploy. The message says why. */
public final class DeployRefused extends RuntimeException {
  DeployRefused(List<String> obstacles) {
    super(String.join("\n", obstacles));
  }
}
