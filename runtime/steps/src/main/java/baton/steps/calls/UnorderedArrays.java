package baton.steps.calls;

import com.fasterxml.jackson.core.JsonParser;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Says which arrays of a call stand for sets, where the workflow declares only a Collection or an
 * Iterable. JSON does not show that, and only a set may have another order in a retry.
 */
@FunctionalInterface
public interface UnorderedArrays {
  UnorderedArrays NONE = _ -> false;

  /** The number of {@linkplain #guess guesses}, which cover every choice among four arrays. */
  int GUESSES = 16;

  /** The parser must have begun at the arguments, and be at the start of the array. */
  boolean includes(JsonParser array);

  /** Those at these JSON pointers into the arguments. */
  static UnorderedArrays at(Set<String> pointers) {
    return array -> pointers.contains(array.getParsingContext().pathAsPointer().toString());
  }

  /**
   * What the first call under an ID may have said, if it came from another kind of client and its
   * jar, being older than 0.4.1, stored no {@link RetryTerms}. A call that conflicts as it was sent
   * is still a retry if it matches with some guess. Each bit of the number stands for the next
   * array, and the last for all the rest. It serves for one reading.
   */
  static UnorderedArrays guess(int number) {
    var bits = IntStream.iterate(1, bit -> Math.min(2 * bit, GUESSES / 2)).iterator();
    return _ -> (number & bits.nextInt()) != 0;
  }
}
