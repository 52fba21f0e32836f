package baton.abi.codec;

/**
 * A record whose identity the application never observes, as the compiler has proved. If the same
 * is true of its components, it is a plain value like a string, and passes between entities without
 * being copied or frozen.
 */
public interface ValueRecord extends Encodable {
  /** The sum of {@link Sizes#ofPlainValue} over the components, and the primitive ones' bytes. */
  long batonSize(int depth);
}
