package baton.compiler.library;

import baton.abi.run.LockHolds;

/** Takes the place of the JDK's class of this name. Nothing may ask who holds it. */
public class ReentrantLock extends ErasedLock {
  public ReentrantLock() {
    super(LockHolds.newId());
  }

  public ReentrantLock(boolean isFair) {
    this();
  }
}
