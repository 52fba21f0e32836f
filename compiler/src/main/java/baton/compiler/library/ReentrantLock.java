package baton.compiler.library;

/** Takes the place of the JDK's class of this name. Nothing may ask who holds it. */
public class ReentrantLock extends ErasedLock {
  public ReentrantLock() {}

  public ReentrantLock(boolean isFair) {}
}
