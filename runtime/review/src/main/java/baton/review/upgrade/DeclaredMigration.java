package baton.review.upgrade;

import baton.abi.codec.CompiledMigration;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What the compiler knows of one migration of stored objects.
 *
 * @param className the binary name of the class that declares it
 * @param heading its name, and those of its parameters
 * @param digest of its instructions, without the names of classes
 * @param outline its steps, without the widths of numbers and with each field's first name
 * @param changesMeaning whether it may give a value another meaning, such as another unit
 * @param fields the names of those that it may read or change
 */
public record DeclaredMigration(
    String className,
    int number,
    String heading,
    long digest,
    List<String> outline,
    boolean changesMeaning,
    Set<String> fields) {
  public static final String RESOURCE = "META-INF/baton/migrations";

  /** Begins each step of an outline that gives a value which depends on nothing stored. */
  public static final String CONSTANT = "CONSTANT ";

  /** Whether it takes the other's steps. A constructor may pass on more constants besides. */
  boolean doesTheSameAs(DeclaredMigration earlier) {
    int matched = 0;
    for (String step : outline) {
      if (matched < earlier.outline.size() && step.equals(earlier.outline.get(matched))) {
        matched++;
      } else if (!isConstructor() || !step.startsWith(CONSTANT)) {
        return false;
      }
    }
    return matched == earlier.outline.size();
  }

  boolean isConstructor() {
    return heading.startsWith(CompiledMigration.CONSTRUCTOR);
  }

  public static byte[] toBytes(List<DeclaredMigration> migrations) {
    ByteWriter out = new ByteWriter();
    for (DeclaredMigration each : migrations) {
      out.writeString(each.className).writeUnsigned(each.number).writeString(each.heading);
      out.writeLong(each.digest).writeUnsigned(each.outline.size());
      each.outline.forEach(out::writeString);
      CodeGraph.writeNames(out.writeBoolean(each.changesMeaning), each.fields);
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
              Stream.generate(in::readString).limit(in.readCount()).toList(),
              in.readBoolean(),
              CodeGraph.readNames(in)));
    }
    return migrations;
  }
}
