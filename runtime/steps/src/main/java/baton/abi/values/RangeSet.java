package baton.abi.values;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** A set of numbers, kept as ranges of consecutive ones so that it is small in a message. */
final class RangeSet {
  /** Maps the start of each range to its exclusive end. */
  private final TreeMap<Long, Long> ends = new TreeMap<>();

  int runCount() {
    return ends.size();
  }

  boolean contains(long number) {
    return !ends.isEmpty()
        && ends.floorEntry(number) instanceof Map.Entry<Long, Long> run
        && number < run.getValue();
  }

  boolean hasSameNumbers(RangeSet other) {
    return ends.equals(other.ends);
  }

  void add(long number) {
    if (!contains(number)) {
      Long end = ends.remove(number + 1);
      ends.put(
          contains(number - 1) ? ends.floorKey(number) : number, end == null ? number + 1 : end);
    }
  }

  void addAll(RangeSet other) {
    other.ends.forEach((start, end) -> LongStream.range(start, end).forEach(this::add));
  }

  void clear() {
    ends.clear();
  }

  void write(ByteWriter out) {
    out.writeUnsigned(ends.size());
    ends.forEach((start, end) -> out.writeUnsigned(start).writeUnsigned(end - start));
  }

  void read(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      long start = in.readUnsigned();
      ends.put(start, start + in.readUnsigned());
    }
  }
}
