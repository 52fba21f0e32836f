package baton.server.rehearsal;

import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/** Draws items at random, each as often as its weight says. */
final class Lottery<T> {
  private final Random random;
  private final NavigableMap<Double, T> byStart = new TreeMap<>();
  private double total;

  Lottery(Random random) {
    this.random = random;
  }

  /** The items of these sources divide that share by their weights, which must be positive. */
  <S> void addAll(List<S> sources, double share, ToIntFunction<S> weight, Function<S, T> item) {
    double sum = sources.stream().mapToInt(weight).sum();
    for (S source : sources) {
      byStart.put(total, item.apply(source));
      total += share * weight.applyAsInt(source) / sum;
    }
  }

  boolean isEmpty() {
    return byStart.isEmpty();
  }

  T draw() {
    return byStart.floorEntry(random.nextDouble(total)).getValue();
  }
}
