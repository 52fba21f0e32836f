package baton.server.filelog;

import baton.engine.cluster.port.Streams;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.bytes.MalformedBytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Where each untrimmed entry lies, and the bodies of the records that say so. A segment begins with
 * every stream's bounds, so that a segment which went missing cannot pass for a trimmed one.
 */
final class FileLogIndex {
  private static final int BOUNDS = Streams.COUNT;

  record Place(long segment, int position, int length, int checksum) {}

  private final List<NavigableMap<Long, Place>> places = new ArrayList<>();
  private final long[] firsts = new long[Streams.COUNT];
  private final long[] ends = new long[Streams.COUNT];

  FileLogIndex() {
    for (int stream = 0; stream < Streams.COUNT; stream++) {
      places.add(new TreeMap<>());
    }
  }

  ByteWriter boundsRecord() {
    ByteWriter body = new ByteWriter().writeByte(BOUNDS);
    for (int stream = 0; stream < Streams.COUNT; stream++) {
      body.writeUnsigned(firsts[stream]).writeUnsigned(ends[stream]);
    }
    return body;
  }

  ByteWriter appendRecord(int stream, List<byte[]> entries) {
    ByteWriter body = new ByteWriter().writeByte(stream).writeUnsigned(ends[stream]);
    entries.forEach(body::writeBytes);
    return body;
  }

  /** Takes in a record whose reader's positions, plus {@code shift}, are those in the segment. */
  void add(long segment, int shift, ByteReader body) {
    int stream = body.readBelow(BOUNDS + 1);
    if (stream == BOUNDS) {
      for (int each = 0; each < Streams.COUNT; each++) {
        long first = body.readUnsigned();
        ends[each] = body.readUnsigned();
        trim(each, first);
      }
      return;
    }
    if (body.readUnsigned() != ends[stream]) {
      throw new MalformedBytes("a record is out of order");
    }
    while (body.hasMore()) {
      int length = body.readCount();
      int start = body.skip(length);
      int checksum = RecordFraming.checksum(body.array(), start, length);
      places.get(stream).put(ends[stream]++, new Place(segment, shift + start, length, checksum));
    }
  }

  /** Overwrites the trimmed entries of a record with zeros, in the reader's array. */
  void blankTrimmed(ByteReader body) {
    int stream = body.readBelow(BOUNDS + 1);
    if (stream == BOUNDS) {
      return;
    }
    for (long offset = body.readUnsigned(); offset < firsts[stream] && body.hasMore(); offset++) {
      int length = body.readCount();
      int start = body.skip(length);
      Arrays.fill(body.array(), start, start + length, (byte) 0);
    }
  }

  boolean isComplete() {
    for (int stream = 0; stream < Streams.COUNT; stream++) {
      if (places.get(stream).size() != ends[stream] - firsts[stream]) {
        return false;
      }
    }
    return true;
  }

  long end(int stream) {
    return ends[stream];
  }

  NavigableMap<Long, Place> places(int stream) {
    return places.get(stream);
  }

  void trim(int stream, long beforeOffset) {
    firsts[stream] = Math.max(firsts[stream], Math.min(beforeOffset, ends[stream]));
    places.get(stream).headMap(firsts[stream]).clear();
  }

  Set<Long> segmentsInUse() {
    return places.stream()
        .flatMap(stream -> stream.values().stream())
        .map(Place::segment)
        .collect(Collectors.toSet());
  }
}
