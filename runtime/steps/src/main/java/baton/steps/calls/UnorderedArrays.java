package baton.steps.calls;

import com.fasterxml.jackson.core.JsonParser;
import java.util.List;
import java.util.Set;

/**
 * Says which arrays of a call stand for sets, where the workflow declares only a Collection or an
 * Iterable. JSON does not show that, and only a set may have another order in a retry.
 */
@FunctionalInterface
public interface UnorderedArrays {
  UnorderedArrays NONE = _ -> false;
  UnorderedArrays ALL = _ -> true;

  /**
   * What else the first call under an ID may have said, if it came from another kind of client. A
   * call that conflicts as it was sent is still a retry if it matches with one of these.
   */
  List<UnorderedArrays> OF_OTHER_CLIENTS = List.of(NONE, ALL);

  /** The parser must have begun at the arguments, and be at the start of the array. */
  boolean includes(JsonParser array);

  /** Those at these JSON pointers into the arguments. */
  static UnorderedArrays at(Set<String> pointers) {
    return array -> pointers.contains(array.getParsingContext().pathAsPointer().toString());
  }
}
