package freight;

import baton.*;

/** The hot counter that other keys depend on. */
public class Counter extends Entity {
  private int issued;

  Counter(String key) {
    super(key);
  }

  int next() {
    return issued++;
  }

  @Workflow
  public int issued() {
    return issued;
  }
}
