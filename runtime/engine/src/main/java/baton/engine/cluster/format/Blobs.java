package baton.engine.cluster.format;

import baton.engine.cluster.port.Bucket;
import baton.engine.cluster.port.BucketFileLost;
import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.zip.CRC32C;

/**
 * Keeps byte strings of any size in the log or its bucket. Everything here blocks, so it belongs in
 * a job.
 */
public final class Blobs {
  private static final int FULL_READ_BYTES = 2 * Log.MAX_RECORD_BYTES;

  /** Reading this much from a bucket takes less time than another request. */
  private static final int MAX_SKIPPED_BYTES = 512 << 10;

  private Blobs() {}

  public static BlobRef write(Log log, int stream, byte[] blob) {
    return write(log, stream, List.of(blob)).getFirst();
  }

  /** Writes them all in one append. */
  public static List<BlobRef> write(Log log, int stream, List<byte[]> blobs) {
    List<byte[]> fragments = new ArrayList<>();
    blobs.forEach(blob -> fragments.addAll(split(blob)));
    long[] offsets = fragments.isEmpty() ? new long[0] : log.append(stream, fragments);
    List<BlobRef> blobRefs = new ArrayList<>();
    int first = 0;
    for (byte[] blob : blobs) {
      int end = first + Math.ceilDiv(blob.length, Log.MAX_RECORD_BYTES);
      List<Long> own = Arrays.stream(offsets, first, end).boxed().toList();
      blobRefs.add(new BlobRef(stream, own, blob.length, checksum(blob, 0)));
      first = end;
    }
    return blobRefs;
  }

  /**
   * Writes them all to one file of the bucket, whose name begins with the prefix, and reads that
   * back.
   */
  public static List<BlobRef> writeFile(Log log, String prefix, List<byte[]> blobs) {
    if (blobs.isEmpty()) {
      return List.of();
    }
    ByteWriter all = new ByteWriter(blobs.stream().mapToInt(blob -> blob.length).sum());
    blobs.forEach(blob -> all.writeRaw(blob, 0, blob.length));
    String name = bucketOf(log).write(prefix, all.toByteArray());
    List<BlobRef> blobRefs = new ArrayList<>();
    long start = 0;
    for (byte[] blob : blobs) {
      blobRefs.add(new BlobRef(0, List.of(), blob.length, checksum(blob, 0), name, start));
      start += blob.length;
    }
    readStretch(bucketOf(log), blobRefs, new HashMap<>());
    return blobRefs;
  }

  public static Bucket bucketOf(Log log) {
    return log.bucket().orElseThrow(() -> new LogUnavailable(Log.NEEDS_BUCKET));
  }

  public static byte[] read(Log log, BlobRef blobRef) {
    return read(log, List.of(blobRef)).getFirst();
  }

  /** Reads them all with one call for each stream, and for each stretch of a file. */
  public static List<byte[]> read(Log log, List<BlobRef> blobRefs) {
    Map<Integer, TreeSet<Long>> wanted = new TreeMap<>();
    for (BlobRef blobRef : blobRefs) {
      for (long offset : blobRef.offsets()) {
        wanted.computeIfAbsent(blobRef.stream(), _ -> new TreeSet<>()).add(offset);
      }
    }
    Map<Integer, Map<Long, byte[]>> found = new HashMap<>();
    wanted.forEach((stream, offsets) -> found.put(stream, fetch(log, stream, offsets)));
    Map<BlobRef, byte[]> inFiles = new HashMap<>();
    stretchesOf(blobRefs).forEach(stretch -> readStretch(bucketOf(log), stretch, inFiles));
    return blobRefs.stream()
        .map(each -> each.isInBucket() ? inFiles.get(each) : join(each, found.get(each.stream())))
        .toList();
  }

  /** The bytes of each payload, whether it is inline or in the log, in no particular order. */
  public static List<byte[]> readPayloads(Log log, List<Payload> payloads) {
    List<byte[]> blobs = new ArrayList<>();
    List<BlobRef> blobRefs = new ArrayList<>();
    for (Payload payload : payloads) {
      switch (payload) {
        case Payload.InlinePayload(byte[] bytes) -> blobs.add(bytes);
        case BlobRef blobRef -> blobRefs.add(blobRef);
      }
    }
    blobs.addAll(read(log, blobRefs));
    return blobs;
  }

  /** Does not block. Groups the blobs, so that each group is one short read of one stream. */
  public static List<List<BlobRef>> inReads(List<BlobRef> blobRefs) {
    List<BlobRef> inOrder = new ArrayList<>(BlobRef.among(blobRefs.stream()));
    inOrder.sort(Comparator.comparingInt(BlobRef::stream).thenComparingLong(BlobRef::endOffset));
    List<List<BlobRef>> groups = new ArrayList<>();
    long bytes = FULL_READ_BYTES;
    for (BlobRef next : inOrder) {
      if (bytes >= FULL_READ_BYTES || groups.getLast().getFirst().stream() != next.stream()) {
        groups.add(new ArrayList<>());
        bytes = 0;
      }
      groups.getLast().add(next);
      bytes += next.length();
    }
    return groups;
  }

  /** Reads one such group back, and throws {@link FatalException} if the log has lost any of it. */
  public static void requireKept(Log log, List<BlobRef> group) {
    int stream = group.getFirst().stream();
    log.expect(stream, group.getLast().toSample());
    log.requireEnd(stream, group.getLast().endOffset());
    try {
      read(log, group);
    } catch (LogUnavailable _) {
      // Only the log can tell a loss from a trim, or from damage on the way.
      group.forEach(blobRef -> log.requireUnchanged(stream, blobRef.toSample()));
    }
  }

  /** The checksum of everything from that index on. */
  public static int checksum(byte[] bytes, int from) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, from, bytes.length - from);
    return (int) checksum.getValue();
  }

  private static List<byte[]> split(byte[] blob) {
    List<byte[]> fragments = new ArrayList<>();
    for (int start = 0; start < blob.length; start += Log.MAX_RECORD_BYTES) {
      int end = Math.min(blob.length, start + Log.MAX_RECORD_BYTES);
      fragments.add(end - start == blob.length ? blob : Arrays.copyOfRange(blob, start, end));
    }
    return fragments;
  }

  private static Map<Long, byte[]> fetch(Log log, int stream, TreeSet<Long> offsets) {
    long[] ascending = offsets.stream().mapToLong(Long::longValue).toArray();
    List<byte[]> records = log.read(stream, ascending);
    Map<Long, byte[]> byOffset = new HashMap<>();
    for (int i = 0; i < ascending.length; i++) {
      byOffset.put(ascending[i], records.get(i));
    }
    return byOffset;
  }

  /** Groups the blobs that lie close together in a file of the bucket, each in order. */
  private static List<List<BlobRef>> stretchesOf(List<BlobRef> blobRefs) {
    List<List<BlobRef>> stretches = new ArrayList<>();
    BlobRef last = BlobRef.NONE;
    for (BlobRef next :
        blobRefs.stream()
            .filter(BlobRef::isInBucket)
            .sorted(Comparator.comparing(BlobRef::file).thenComparingLong(BlobRef::start))
            .toList()) {
      if (!next.file().equals(last.file())
          || next.start() > last.start() + last.length() + MAX_SKIPPED_BYTES) {
        stretches.add(new ArrayList<>());
      }
      stretches.getLast().add(next);
      last = next;
    }
    return stretches;
  }

  private static void readStretch(Bucket bucket, List<BlobRef> stretch, Map<BlobRef, byte[]> into) {
    String file = stretch.getFirst().file();
    long first = stretch.getFirst().start();
    int length = Math.toIntExact(stretch.getLast().start() + stretch.getLast().length() - first);
    byte[] bytes = bucket.read(file, first, length);
    for (BlobRef blobRef : stretch) {
      int from = (int) Math.min(bytes.length, blobRef.start() - first);
      byte[] blob =
          Arrays.copyOfRange(bytes, from, Math.min(bytes.length, from + blobRef.length()));
      if (!isIntact(blob, blobRef)) {
        throw new BucketFileLost(
            "the bucket's file %s is damaged at byte %d".formatted(file, blobRef.start()));
      }
      into.put(blobRef, blob);
    }
  }

  private static boolean isIntact(byte[] blob, BlobRef blobRef) {
    return blob.length == blobRef.length() && checksum(blob, 0) == blobRef.checksum();
  }

  private static byte[] join(BlobRef blobRef, Map<Long, byte[]> fragments) {
    byte[] blob;
    if (blobRef.offsets().size() == 1) {
      blob = fragments.get(blobRef.offsets().getFirst());
    } else {
      ByteWriter joined = new ByteWriter();
      for (long offset : blobRef.offsets()) {
        joined.writeRaw(fragments.get(offset), 0, fragments.get(offset).length);
      }
      blob = joined.toByteArray();
    }
    if (!isIntact(blob, blobRef)) {
      throw new LogUnavailable(
          "the log's stream %d is damaged at offsets %s"
              .formatted(blobRef.stream(), blobRef.offsets()));
    }
    return blob;
  }
}
