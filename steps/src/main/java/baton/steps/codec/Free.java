package baton.steps.codec;

/**
 * A record whose identity the application never observes. If its components are as free, then it
 * passes between entities as it is.
 */
public interface Free extends Coded {
  /** The sum of {@link Sizes#ofFree} over the components, and the primitive ones' bytes. */
  long batonSize(int depth);
}
