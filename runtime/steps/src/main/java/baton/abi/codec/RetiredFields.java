package baton.abi.codec;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/**
 * Counts how often a cluster's deploys have removed a field of each name. Stored objects are not
 * rewritten by a deploy, so they may still hold the removed value. If a field of that name comes
 * back, it is stored under another name, so that the old value does not reappear.
 *
 * @param counts by the class's binary name, and then by the field's
 */
public record RetiredFields(SortedMap<String, SortedMap<String, Integer>> counts) {
  /** A deploy adds this to the jar that it logs. The compiler's jars have none. */
  public static final String RESOURCE = "META-INF/baton/retired";

  public static final RetiredFields NONE = new RetiredFields(Collections.emptySortedMap());

  public SortedMap<String, Integer> of(Class<?> type) {
    return counts.getOrDefault(type.getName(), Collections.emptySortedMap());
  }

  public String storedName(Class<?> type, String field) {
    return of(type).get(field) instanceof Integer count ? field + "/" + count : field;
  }

  /** Zero if there are none. */
  int digest() {
    CRC32C digest = new CRC32C();
    digest.update(toBytes());
    return (int) digest.getValue();
  }

  public byte[] toBytes() {
    ByteWriter out = new ByteWriter();
    for (Map.Entry<String, SortedMap<String, Integer>> type : counts.entrySet()) {
      type.getValue()
          .forEach(
              (field, count) ->
                  out.writeString(type.getKey()).writeString(field).writeUnsigned(count));
    }
    return out.toByteArray();
  }

  /** Null stands for none. */
  public static RetiredFields fromBytes(byte[] bytes) {
    SortedMap<String, SortedMap<String, Integer>> counts = new TreeMap<>();
    for (ByteReader in = new ByteReader(bytes == null ? new byte[0] : bytes); in.hasMore(); ) {
      counts
          .computeIfAbsent(in.readString(), _ -> new TreeMap<>())
          .put(in.readString(), Math.toIntExact(in.readUnsigned()));
    }
    return new RetiredFields(counts);
  }
}
