package baton.steps.meter;

import baton.steps.Context;
import baton.steps.util.HashSet;
import java.util.Collections;
import java.util.Set;
import java.util.SortedSet;
import java.util.WeakHashMap;
import java.util.stream.Stream;

/**
 * {@code Stream.distinct} on Baton's own hash table. The JDK's does not charge for collisions, and
 * arranges colliding keys by their addresses, so each worker would count other calls of {@code
 * equals}.
 *
 * <p>The JDK uses no table for a stream that it knows to be sorted or distinct, and may then let
 * equal elements through. It does not say which streams those are, so they are noted here, and left
 * to it. A stream cannot be stored or sent, so only the runner that saw it made needs to know.
 */
public final class Distinct {
  private final Set<Object> needNoTable = Collections.newSetFromMap(new WeakHashMap<>());

  Distinct() {}

  public static void sorted(Object stream, Meter meter) {
    if (Chains.isOfTheJdk(stream)) {
      meter.distinct.needNoTable.add(stream);
    }
  }

  public static void streamed(Object collection, Object stream, Meter meter) {
    if (collection instanceof SortedSet) {
      sorted(stream, meter);
    }
  }

  /** After a stage that neither changes nor reorders the elements. */
  public static void filtered(Object before, Object after, Meter meter) {
    if (meter.distinct.needsNoTable(before)) {
      sorted(after, meter);
    }
  }

  public static Stream<?> distinct(Stream<?> stream) {
    Meter meter = Context.current().meter;
    Stream<?> paying = (Stream<?>) MeteredStreams.buffered(stream);
    if (meter.distinct.needsNoTable(stream)) {
      Stream<?> result = ((Stream<?>) Copies.distinct(paying)).distinct();
      sorted(result, meter);
      return result;
    }
    Set<Object> seen = new HashSet<>();
    return paying.filter(
        element -> {
          Nesting.deep(element, Context.current().meter);
          return seen.add(element);
        });
  }

  private boolean needsNoTable(Object stream) {
    return !needNoTable.isEmpty() && Chains.isOfTheJdk(stream) && needNoTable.contains(stream);
  }
}
