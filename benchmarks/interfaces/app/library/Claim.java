package library;

import baton.Effect;
import baton.Run;
import baton.Workflow;

/** It waits for an effect that has no receiver. */
public class Claim extends Run<Integer> {
  record Quote(String title) implements Effect<Integer> {}

  Claim(String key) {
    super(key);
  }

  @Workflow
  public static Claim file(String key) {
    Claim claim = new Claim(key);
    claim.start();
    return claim;
  }

  @Override
  protected Integer run() {
    return await("quote", ask(new Quote(key())));
  }
}
