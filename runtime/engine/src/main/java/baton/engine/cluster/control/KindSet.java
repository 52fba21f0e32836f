package baton.engine.cluster.control;

import baton.steps.bytes.Tag;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;

/** Some of an application's classes and constants, as {@code Program.storedKinds} numbers them. */
public record KindSet(@Tag(1) List<Long> words) {
  public static final KindSet EMPTY = new KindSet(List.of());

  public static KindSet of(BitSet numbers) {
    return new KindSet(LongStream.of(numbers.toLongArray()).boxed().toList());
  }

  public BitSet toBitSet() {
    return BitSet.valueOf(words.stream().mapToLong(Long::longValue).toArray());
  }

  public KindSet union(KindSet other) {
    BitSet both = toBitSet();
    both.or(other.toBitSet());
    return of(both);
  }

  public int size() {
    return toBitSet().cardinality();
  }
}
