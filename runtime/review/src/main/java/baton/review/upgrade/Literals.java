package baton.review.upgrade;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.lang.reflect.Field;
import java.util.Map;
import java.util.TreeMap;

/**
 * The instance fields to which one version only ever gives one literal. javac copies the value of a
 * final one to each use, so the code does not read what was stored. A deploy must therefore give it
 * the value that it has had.
 *
 * @param isKnown false for a jar from before 0.4.0
 * @param byClass by the name of the declaring class, and then of the field
 */
public record Literals(boolean isKnown, Map<String, Map<String, Literal>> byClass) {
  public static final String RESOURCE = "META-INF/baton/field-literals";

  /** A value as text, and whether it is copied to each use. */
  public record Literal(String value, boolean isFolded) {}

  /** Whether the next version's code would see another value than a stored object has. */
  boolean isOverriddenBy(Literals next, Field was, Field now) {
    return isOverridden(
        of(was.getDeclaringClass()).get(was.getName()),
        next.of(now.getDeclaringClass()).get(now.getName()));
  }

  boolean isFolded(Field field) {
    return of(field.getDeclaringClass()).get(field.getName()) instanceof Literal literal
        && literal.isFolded;
  }

  /**
   * Whether the next version gives the field only one literal, and a stored object may have
   * another.
   */
  boolean mayDiffer(Literals next, Field was, Field now) {
    return next.of(now.getDeclaringClass()).get(now.getName()) instanceof Literal only
        && !only.isFolded
        && !(of(was.getDeclaringClass()).get(was.getName()) instanceof Literal before
            && before.value.equals(only.value));
  }

  private boolean isOverridden(Literal was, Literal now) {
    return isKnown && now != null && now.isFolded && (was == null || !was.value.equals(now.value));
  }

  private Map<String, Literal> of(Class<?> type) {
    return byClass.getOrDefault(type.getName(), Map.of());
  }

  public byte[] toBytes() {
    ByteWriter out = new ByteWriter();
    for (var type : new TreeMap<>(byClass).entrySet()) {
      for (var field : new TreeMap<>(type.getValue()).entrySet()) {
        out.writeString(type.getKey()).writeString(field.getKey());
        out.writeString(field.getValue().value).writeBoolean(field.getValue().isFolded);
      }
    }
    return out.toByteArray();
  }

  /** Null stands for a jar without the resource. */
  public static Literals fromBytes(byte[] bytes) {
    Literals literals = new Literals(bytes != null, new TreeMap<>());
    ByteReader in = new ByteReader(bytes == null ? new byte[0] : bytes);
    while (in.hasMore()) {
      literals
          .byClass
          .computeIfAbsent(in.readString(), _ -> new TreeMap<>())
          .put(in.readString(), new Literal(in.readString(), in.readBoolean()));
    }
    return literals;
  }
}
