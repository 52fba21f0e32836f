package baton.abi.charges;

import baton.abi.meter.Meter;
import baton.abi.values.Context;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Collector;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.Gatherer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A stream is a loop, so each element that its source yields costs a turn. A stream may outlive the
 * visit that made it, so it finds the meter anew each time.
 */
public final class MeteredStreams {
  private static final int BUFFERED_BYTES = 8;
  private static final int BOX_BYTES = 8;
  private static final int COMPARISONS_PER_ELEMENT = 4;
  private static final int TICKS_PER_COPIED_ELEMENT = 4;
  private static final int SMALL_WINDOW_ELEMENTS = 4_096;

  private MeteredStreams() {}

  /**
   * Adds a stage that charges for each element. It uses {@code peek}, which keeps the stream's size
   * known, so that {@code count()} still skips the stages that it would in plain Java.
   */
  public static Object source(Object stream) {
    return switch (stream) {
      case Stream<?> objects -> objects.peek(MeteredStreams::turn);
      case IntStream ints -> ints.peek(_ -> turn());
      case LongStream longs -> longs.peek(_ -> turn());
      case DoubleStream doubles -> doubles.peek(_ -> turn());
      case null, default -> stream;
    };
  }

  /**
   * Adds a stage that charges for the memory of each element, before one that collects them all. It
   * uses {@code filter}, which hides the stream's size, so that the JDK cannot allocate room for
   * all before any is paid for.
   */
  public static Object buffered(Object stream) {
    Object paying = paying(stream);
    Chains.link(paying, stream, Context.current().meter);
    return paying;
  }

  private static Object paying(Object stream) {
    return switch (stream) {
      case Stream<?> objects -> objects.filter(MeteredStreams::keep);
      case IntStream ints -> ints.filter(_ -> keep());
      case LongStream longs -> longs.filter(_ -> keep());
      case DoubleStream doubles -> doubles.filter(_ -> keep());
      case null, default -> stream;
    };
  }

  public static Object joining(Object collector) {
    return joining(collector, "");
  }

  @SuppressWarnings("unchecked")
  public static Object joining(Object collector, Object delimiter) {
    long delimiterLength = LibrarySizes.count(delimiter);
    return Collectors.mapping(
        (CharSequence part) -> {
          Context.current().meter.allocate(LibrarySizes.count(part) + delimiterLength);
          return part;
        },
        (Collector<CharSequence, ?, String>) collector);
  }

  /**
   * Each new group pays as an entry that is put in a map. Only its own code could tell the size of
   * an application's map, so its groups are free.
   */
  @SuppressWarnings("unchecked")
  public static Object grouping(Object collector) {
    var groups = (Collector<Object, Object, Object>) collector;
    BiConsumer<Object, Object> accumulator = groups.accumulator();
    return Collector.of(
        groups.supplier(),
        (map, element) -> {
          long size = Allocation.sizeBefore(map);
          accumulator.accept(map, element);
          if (LibrarySizes.isLibrary(map)) {
            Allocation.grew(map, size, Context.current().meter);
          }
        },
        groups.combiner(),
        groups.finisher(),
        groups.characteristics().toArray(Collector.Characteristics[]::new));
  }

  /** Under {@code groupingBy}, each group gets a copy of the prefix and the suffix. */
  @SuppressWarnings("unchecked")
  public static Object enclosed(Object collector, Object prefix, Object suffix) {
    long length = LibrarySizes.count(prefix) + LibrarySizes.count(suffix);
    return Collectors.collectingAndThen(
        (Collector<CharSequence, ?, String>) collector,
        whole -> {
          Context.current().meter.allocate(length);
          return whole;
        });
  }

  /**
   * Each sliding window is a new copy. Small ones are mostly garbage at once, and pay only for the
   * time, or a moving average over a long series would exceed the limit on memory.
   */
  @SuppressWarnings("unchecked")
  public static Object windows(Object gatherer) {
    return ((Gatherer<Object, ?, List<Object>>) gatherer)
        .andThen(
            Gatherer.ofSequential(
                Gatherer.Integrator.<Void, List<Object>, List<Object>>ofGreedy(
                    (_, window, downstream) -> {
                      Meter meter = Context.current().meter;
                      meter.spendTicks((long) window.size() * TICKS_PER_COPIED_ELEMENT);
                      Allocation.slots(window.size() - SMALL_WINDOW_ELEMENTS, meter);
                      return downstream.push(window);
                    })));
  }

  private static void turn(Object element) {
    Meter meter = Context.current().meter;
    meter.spendTicks(Meter.TICKS_PER_TURN + meter.chainTicks() + JdkLoops.extraTicks(element));
  }

  private static void turn() {
    turn(null);
  }

  /** The stream may go on to compare it, as in sorting. */
  private static boolean keep(Object element) {
    Context.current().meter.spendTicks(JdkLoops.extraTicks(element) * COMPARISONS_PER_ELEMENT);
    Context.current()
        .meter
        .allocate(element instanceof Number ? BOX_BYTES : LibrarySizes.dateBytes(element));
    return keep();
  }

  private static boolean keep() {
    Context.current().meter.allocate(BUFFERED_BYTES);
    return true;
  }
}
