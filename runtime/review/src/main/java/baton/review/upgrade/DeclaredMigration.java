package baton.review.upgrade;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * What the compiler knows of one migration of stored objects.
 *
 * @param className the binary name of the class that declares it
 * @param heading its name, and those of its parameters
 * @param digest of its instructions, without the names of classes
 * @param changesMeaning whether it may give a value another meaning, such as another unit
 * @param fields the names of those that it may read or change
 */
public record DeclaredMigration(
    String className,
    int number,
    String heading,
    long digest,
    boolean changesMeaning,
    Set<String> fields) {
  public static final String RESOURCE = "META-INF/baton/migrations";

  public static byte[] toBytes(List<DeclaredMigration> migrations) {
    ByteWriter out = new ByteWriter();
    for (DeclaredMigration each : migrations) {
      out.writeString(each.className).writeUnsigned(each.number).writeString(each.heading);
      CodeGraph.writeNames(
          out.writeLong(each.digest).writeBoolean(each.changesMeaning), each.fields);
    }
    return out.toByteArray();
  }

  /** Null stands for a jar from before 0.4.1. */
  public static List<DeclaredMigration> fromBytes(byte[] bytes) {
    List<DeclaredMigration> migrations = new ArrayList<>();
    for (ByteReader in = new ByteReader(bytes == null ? new byte[0] : bytes); in.hasMore(); ) {
      migrations.add(
          new DeclaredMigration(
              in.readString(),
              in.readBelow(Integer.MAX_VALUE),
              in.readString(),
              in.readLong(),
              in.readBoolean(),
              CodeGraph.readNames(in)));
    }
    return migrations;
  }
}
