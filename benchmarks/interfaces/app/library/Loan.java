package library;

import baton.Entity;
import baton.Workflow;

/** It is written once, so a store keeps it in a compressed block. */
public class Loan extends Entity {
  private final Member member;
  private final String title;

  Loan(String key, Member member, String title) {
    super(key);
    this.member = member;
    this.title = title;
  }

  @Workflow
  public static long lend(String key, Member member, String title) {
    new Loan(key, member, title);
    return member.visit();
  }

  @Workflow(readOnly = true)
  public String title() {
    return title;
  }
}
