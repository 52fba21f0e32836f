package signup;

import baton.Entity;
import baton.Workflow;

/** Everyone with one mail domain. */
public final class Team extends Entity {
  public record View(Member founder, int size) {}

  private final Member founder;
  private int size;

  Team(String domain, Member founder) {
    super(domain);
    this.founder = founder;
  }

  /** Checks the invitation's check digits, and returns the newcomer's number. */
  int admit(long invitation) {
    if (invitation % 97 != 0) {
      throw new Refused("invalid invitation");
    }
    return ++size;
  }

  @Workflow
  public View view() {
    return new View(founder, size);
  }
}
