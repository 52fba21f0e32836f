package baton.engine.scheduler.wire;

import baton.steps.bytes.ByteReader;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import java.util.function.Consumer;

/**
 * The luggage of a join, which is decoded when it is first used. A request leaves the processor's
 * cache while it waits for its turn, and bytes come back in a fifth of the misses that objects do.
 */
public final class PackedLoans extends AbstractList<Loan> implements RandomAccess {
  private final ActorCodec codec;
  private final int length;

  // One of them is null.
  private byte[] bytes;
  private List<Loan> loans;

  PackedLoans(ActorCodec codec, byte[] bytes, int length) {
    this.codec = codec;
    this.length = length;
    this.bytes = bytes;
  }

  /** It may have room to spare at its end, and is null once it has been decoded. */
  public byte[] bytes() {
    return bytes;
  }

  @Override
  public Loan get(int index) {
    return loans().get(index);
  }

  @Override
  public int size() {
    return loans().size();
  }

  /** It keeps none of them, since most luggage is looked at only once. */
  @Override
  public void forEach(Consumer<? super Loan> action) {
    if (loans != null) {
      loans.forEach(action);
      return;
    }
    for (ByteReader in = new ByteReader(bytes, 0, length); in.hasMore(); ) {
      action.accept(codec.readLoan(in));
    }
  }

  private List<Loan> loans() {
    if (loans == null) {
      loans = codec.readLuggage(new ByteReader(bytes, 0, length));
      bytes = null;
    }
    return loans;
  }
}
