package baton.abi.charges;

import baton.abi.meter.Meter;
import java.util.SortedSet;

/**
 * Notes the streams that the JDK knows to be sorted or distinct. Its {@code distinct} uses no hash
 * table for those, and may let equal elements through, so Baton's replacement must leave them to
 * it. The JDK does not say which they are. A stream cannot be stored or sent, so only the runner
 * that saw it made needs to know.
 */
public final class SortedStreams {
  private SortedStreams() {}

  public static void sorted(Object stream, Meter meter) {
    if (Chains.isOfTheJdk(stream)) {
      meter.sortedStreams.add(stream);
    }
  }

  public static void streamed(Object collection, Object stream, Meter meter) {
    if (collection instanceof SortedSet) {
      sorted(stream, meter);
    }
  }

  /** After a stage that neither changes nor reorders the elements. */
  public static void filtered(Object before, Object after, Meter meter) {
    if (needsNoTable(before, meter)) {
      sorted(after, meter);
    }
  }

  public static boolean needsNoTable(Object stream, Meter meter) {
    return !meter.sortedStreams.isEmpty()
        && Chains.isOfTheJdk(stream)
        && meter.sortedStreams.contains(stream);
  }
}
