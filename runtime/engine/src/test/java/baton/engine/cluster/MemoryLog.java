package baton.engine.cluster;

import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.Streams;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A log that never fails. */
public class MemoryLog implements Log {
  final List<List<byte[]>> streams =
      Stream.<List<byte[]>>generate(ArrayList::new).limit(Streams.COUNT).toList();
  private final long[] starts = new long[Streams.COUNT];

  @Override
  public long[] append(int stream, List<byte[]> records) {
    int first = streams.get(stream).size();
    streams.get(stream).addAll(records);
    return LongStream.range(first, first + records.size()).toArray();
  }

  @Override
  public List<byte[]> read(int stream, long[] offsets) {
    return Arrays.stream(offsets)
        .mapToObj(offset -> streams.get(stream).get((int) offset))
        .toList();
  }

  @Override
  public List<Entry> readFrom(int stream, long offset) {
    return LongStream.range(Math.max(offset, starts[stream]), streams.get(stream).size())
        .mapToObj(at -> new Entry(at, streams.get(stream).get((int) at)))
        .toList();
  }

  @Override
  public void trim(int stream, long beforeOffset) {
    starts[stream] = beforeOffset;
  }
}
