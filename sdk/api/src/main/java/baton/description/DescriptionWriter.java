package baton.description;

import baton.Entity;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * Writes a {@link Description}. Equal rows are written once, so a long list of like objects is
 * short.
 */
public final class DescriptionWriter {
  /** JSON nests at most 1,000 deep, and a map takes two levels here. */
  private static final int MAX_DEPTH = 2_010;

  private static final int OPEN = -1;

  private final ValueWalker walker;

  /** The identities that an earlier walk has met twice. */
  private final Set<Object> shared;

  private final Set<Object> repeated = new HashSet<>();
  private final Map<Object, Integer> rowsByIdentity = new HashMap<>();
  private final Map<Class<?>, Integer> rowsOfScalars = new HashMap<>();
  private final Map<String, Integer> rows = new LinkedHashMap<>();
  private long partsLeft;
  private int depth;

  private DescriptionWriter(ValueWalker walker, Set<Object> shared, long maxParts) {
    this.walker = walker;
    this.shared = shared;
    partsLeft = maxParts;
  }

  /** The length of the value's JSON bounds the work. */
  public static String describe(Object value, ValueWalker walker, int jsonLength) {
    long maxParts = 16L * jsonLength + 1_000;
    DescriptionWriter writer = new DescriptionWriter(walker, Set.of(), maxParts);
    try {
      writer.rowOf(value);
      if (!writer.repeated.isEmpty()) {
        writer = new DescriptionWriter(walker, writer.repeated, maxParts);
        writer.rowOf(value);
      }
      return String.join(";", writer.rows.keySet());
    } catch (TooLarge e) {
      return tooLarge();
    }
  }

  /** What stands for a description that there is no room for. */
  public static String tooLarge() {
    return unknown("it is too large to be described");
  }

  private static String unknown(String reason) {
    return "unknown =" + Description.escape(reason);
  }

  private int add(String row) {
    return rows.computeIfAbsent(row, unused -> rows.size());
  }

  private int rowOf(Object value) {
    if (--partsLeft < 0 || depth > MAX_DEPTH) {
      throw new TooLarge();
    }
    Part<Object> part = walker.partOf(value);
    if (part.kind() == PartKind.SCALAR && !needsText(value)) {
      return rowsOfScalars.computeIfAbsent(part.type(), type -> add(headOf(part).toString()));
    }
    Object identity = walker.identityOf(value, part);
    Integer earlier = identity == null ? null : rowsByIdentity.putIfAbsent(identity, OPEN);
    if (earlier != null) {
      repeated.add(identity);
      return earlier == OPEN ? add(unknown("it contains itself")) : earlier;
    }
    StringBuilder row = headOf(part);
    if (identity != null && shared.contains(identity)) {
      row.append(" &").append(rowsByIdentity.size());
    }
    depth++;
    switch (part.kind()) {
      case SCALAR -> word(row, '=', ValueWalker.textOf(value));
      case UNKNOWN -> word(row, '=', (String) part.value());
      case OBJECT -> appendFields(row, value, identity != null);
      default -> appendElements(row, part);
    }
    depth--;
    int number = add(row.toString());
    if (identity != null) {
      rowsByIdentity.put(identity, number);
    }
    return number;
  }

  /** JSON has an entity as its key or as "Class/key", so a key may look like the other form. */
  private boolean needsText(Object scalar) {
    return scalar instanceof Entity entity
        ? entity.key().indexOf('/') >= 0
        : walker.needsText(scalar);
  }

  private StringBuilder headOf(Part<Object> part) {
    StringBuilder row = new StringBuilder(part.kind().name().toLowerCase(Locale.ROOT));
    if (part.type() != null && part.kind() != PartKind.UNKNOWN) {
      word(row, ':', walker.nameOf(part.type()));
    }
    return row;
  }

  private static void word(StringBuilder row, char mark, String text) {
    if (text != null) {
      row.append(' ').append(mark).append(Description.escape(text));
    }
  }

  private void appendElements(StringBuilder row, Part<Object> part) {
    if (part.kind().isSorted()) {
      String name = ContainerKinds.nameOf(part.value());
      word(row, '=', name);
      word(
          row,
          '@',
          name == null && walker.identityOf(part.value()) != null
              ? walker.constants().namesOf(part.value(), walker)
              : null);
    }
    int last = -1;
    int count = 0;
    for (Object element : part.parts()) {
      int number = rowOf(element);
      if (number != last) {
        row.append(count > 1 ? "*" + count : "").append(' ').append(number);
        last = number;
        count = 0;
      }
      count++;
    }
    row.append(count > 1 ? "*" + count : "");
  }

  private void appendFields(StringBuilder row, Object owner, boolean hasIdentity) {
    word(row, '@', hasIdentity ? walker.constants().namesOf(owner, walker) : null);
    Map<String, Field> fields = walker.fieldsOf(owner.getClass());
    fields.forEach(
        (name, field) -> {
          word(row, '.', name);
          row.append('>').append(rowOfField(name, fields, owner));
        });
  }

  /**
   * The description itself holds a scalar that JSON lacks, or that a worker may take for a cache.
   */
  private int rowOfField(String name, Map<String, Field> fields, Object owner) {
    Field field = fields.get(name);
    Object value = ValueWalker.read(field, owner);
    boolean isInJson = ValueWalker.isInJson(name, field);
    boolean isTransient = Modifier.isTransient(field.getModifiers());
    if (isInJson && !isTransient) {
      return rowOf(value);
    } else if (isTransient && field.isSynthetic()) {
      return add(unknown("it is transient, and both filled on first use and assigned"));
    }
    Part<Object> part = walker.partOf(value);
    if (part.kind() == PartKind.SCALAR && walker.identityOf(value, part) == null) {
      StringBuilder row = headOf(part);
      word(row, '=', ValueWalker.textOf(value));
      return add(row.toString());
    } else if (isInJson || part.kind() == PartKind.NULL || part.kind() == PartKind.OMITTED) {
      return rowOf(value);
    } else if (name.startsWith(ValueWalker.HIDDEN)
        && walker.isSame(value, ValueWalker.read(fields.get(field.getName()), owner))) {
      return add("overridden");
    }
    return add(unknown("JSON has no name for an object that is captured, or in a hidden field"));
  }

  private static final class TooLarge extends RuntimeException {
    private static final long serialVersionUID = 1;
  }
}
