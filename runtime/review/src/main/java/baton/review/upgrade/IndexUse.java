package baton.review.upgrade;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * A class that some code takes for the values of an index which it names.
 *
 * @param index the name, with {@code *} for each part that is computed
 * @param isRead whether the code expects the stored values to be of that class. Otherwise it only
 *     puts one.
 */
public record IndexUse(String index, String className, boolean isRead) {
  public static final String RESOURCE = "META-INF/baton/index-uses";

  public static byte[] toBytes(Collection<IndexUse> uses) {
    ByteWriter out = new ByteWriter();
    uses.forEach(
        use -> out.writeString(use.index).writeString(use.className).writeBoolean(use.isRead));
    return out.toByteArray();
  }

  /** Null stands for a jar of 0.2, which had no indexes. */
  public static List<IndexUse> fromBytes(byte[] bytes) {
    List<IndexUse> uses = new ArrayList<>();
    for (ByteReader in = new ByteReader(bytes == null ? new byte[0] : bytes); in.hasMore(); ) {
      uses.add(new IndexUse(in.readString(), in.readString(), in.readBoolean()));
    }
    return uses;
  }
}
