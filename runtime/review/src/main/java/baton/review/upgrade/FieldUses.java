package baton.review.upgrade;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.lang.reflect.Field;
import java.util.Set;
import java.util.TreeSet;

/**
 * What one version's code does with some fields, each named like {@code shop.Plan.FREE}.
 *
 * @param unreadOuters the fields for an inner class's enclosing object that no code reads
 * @param comparedStatics those that the application's own code may compare with {@code ==}, or
 *     whose elements it may
 */
public record FieldUses(Set<String> unreadOuters, Set<String> comparedStatics) {
  public static final String RESOURCE = "META-INF/baton/field-uses";

  /** Whether javac gives that name to the field for an enclosing object. */
  public static boolean isOuter(String fieldName) {
    return fieldName.startsWith("this$");
  }

  /** Whether it is the field for an enclosing object that the code needs. */
  boolean isNeededOuter(Field field) {
    return isOuter(field.getName()) && !isUnreadOuter(field);
  }

  boolean isUnreadOuter(Field field) {
    return unreadOuters.contains(nameOf(field));
  }

  static String nameOf(Field field) {
    return field.getDeclaringClass().getName() + "." + field.getName();
  }

  public byte[] toBytes() {
    ByteWriter out = new ByteWriter().writeUnsigned(unreadOuters.size());
    new TreeSet<>(unreadOuters).forEach(out::writeString);
    new TreeSet<>(comparedStatics).forEach(out::writeString);
    return out.toByteArray();
  }

  /** Null stands for a jar from before 0.3.1, which notes none. */
  public static FieldUses fromBytes(byte[] bytes) {
    FieldUses uses = new FieldUses(new TreeSet<>(), new TreeSet<>());
    if (bytes != null) {
      ByteReader in = new ByteReader(bytes);
      for (int left = in.readCount(); in.hasMore(); left--) {
        (left > 0 ? uses.unreadOuters : uses.comparedStatics).add(in.readString());
      }
    }
    return uses;
  }
}
