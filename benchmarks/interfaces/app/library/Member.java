package library;

import baton.Entity;
import baton.Workflow;

public class Member extends Entity {
  private long visits;

  Member(String key) {
    super(key);
  }

  @Workflow
  public static Member join(String key) {
    return new Member(key);
  }

  @Workflow
  public long visit() {
    return ++visits;
  }

  @Workflow(readOnly = true)
  public long visits() {
    return visits;
  }

  @Workflow
  public void expel() {
    throw new IllegalStateException("nobody is expelled");
  }
}
