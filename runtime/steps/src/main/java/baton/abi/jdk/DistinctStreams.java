package baton.abi.jdk;

import baton.abi.charges.IdentitySearches;
import baton.abi.charges.MeteredStreams;
import baton.abi.charges.Nesting;
import baton.abi.charges.SortedStreams;
import baton.abi.meter.Meter;
import baton.abi.util.HashSet;
import baton.abi.util.Identity;
import baton.abi.values.Context;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * {@code Stream.distinct} on Baton's own hash table. The JDK's does not charge for collisions, and
 * arranges colliding keys by their addresses, so each worker would count other calls of {@code
 * equals}.
 */
public final class DistinctStreams {
  private DistinctStreams() {}

  public static Stream<?> distinct(Stream<?> stream) {
    Meter meter = Context.current().meter;
    Stream<?> paying = (Stream<?>) MeteredStreams.buffered(stream);
    if (SortedStreams.needsNoTable(stream, meter)) {
      Stream<?> result = withoutCopies(paying).distinct();
      SortedStreams.sorted(result, meter);
      return result;
    }
    Set<Object> seen = new HashSet<>();
    return paying.filter(
        element -> {
          Nesting.deep(element, Context.current().meter);
          return seen.add(element);
        });
  }

  /** Drops the copies of earlier elements, which the JDK would take for new ones. */
  private static Stream<?> withoutCopies(Stream<?> stream) {
    List<Object> earlier = new ArrayList<>();
    return stream.filter(
        each -> IdentitySearches.bareIn(each, false).isEmpty() || isNew(each, earlier));
  }

  private static boolean isNew(Object element, List<Object> earlier) {
    if (IdentitySearches.bareIn(element, false).stream().anyMatch(IdentitySearches::hasPassed)) {
      for (Object other : earlier) {
        Context.current().meter.spendTicks(1);
        if (Identity.equal(element, other)) {
          return false;
        }
      }
    }
    return earlier.add(element);
  }
}
