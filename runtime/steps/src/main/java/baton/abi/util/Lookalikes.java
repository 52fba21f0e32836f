package baton.abi.util;

import baton.Entity;
import baton.abi.charges.IdentitySearches;
import baton.abi.codec.HasInitialiser;
import baton.abi.codec.StoredClasses;
import baton.abi.codec.ValueRecord;
import baton.abi.journal.LostIdentities;
import baton.abi.journal.MarkWord;
import baton.abi.meter.Meter;
import baton.abi.values.Barriers;
import baton.abi.values.Context;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Decides whether one of the {@link LostIdentities} may, in Java, be another object. It was a
 * record when it was copied, so that other is alike in every component, and is as old: it has lost
 * its identity too, or is a constant. None of the application's code runs here.
 */
public final class Lookalikes {
  /** Objects that agree in so many parts count as alike. That bounds the work, and ends a cycle. */
  private static final int MOST_PARTS = 4_096;

  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          return List.copyOf(StoredClasses.fieldsOf(type).values());
        }
      };

  private Lookalikes() {}

  /** Whether {@link #requireDistinct} can ever abort for this object. */
  static boolean concerns(Object value) {
    return LostIdentities.includes(value) || isConstant(value);
  }

  /** Aborts if two objects that are distinct here may be one in Java. */
  static void requireDistinct(Object first, Object second) {
    if (second == null
        || first.getClass() != second.getClass()
        || !(LostIdentities.includes(first)
            ? concerns(second)
            : LostIdentities.includes(second) && isConstant(first))) {
      return;
    }
    Meter meter = Context.current().meter;
    List<Object> content = contentOf(first, Lookalikes::isConstant);
    List<Object> otherContent = contentOf(second, Lookalikes::isConstant);
    meter.spendTicks((long) Meter.TICKS_PER_TURN * (content.size() + otherContent.size()));
    if (content.equals(otherContent)) {
      throw meter.unsupported(
          "== between two alike objects of "
              + first.getClass().getSimpleName()
              + ", which an earlier version stored as copies, and which may be one. Compare their contents");
    }
  }

  private static boolean isConstant(Object value) {
    return MarkWord.isFrozen(MarkWord.of(value))
        && Context.current() instanceof Context context
        && context.values.isConstant(value);
  }

  /** A list that is equal for any two objects that may be copies of one record. */
  public static List<Object> contentOf(Object value, Predicate<Object> isConstant) {
    List<Object> content = new ArrayList<>(List.of(value));
    for (int i = 0; i < content.size(); i++) {
      Object each = content.get(i);
      if (each != null && copiedPartsOf(each, isConstant) instanceof Collection<?> parts) {
        // The JDK has several classes of immutable list, and a copy may get another.
        content.set(i, List.of(each instanceof List ? List.class : each.getClass(), parts.size()));
        for (Iterator<?> left = parts.iterator(); left.hasNext() && content.size() < MOST_PARTS; ) {
          content.add(left.next());
        }
      } else if (each != null) {
        content.set(i, tokenFor(each));
      }
    }
    return content;
  }

  /** Null unless the value holds others, and was copied along with its holder. */
  private static Collection<?> copiedPartsOf(Object value, Predicate<Object> isConstant) {
    if (value instanceof Enum || value instanceof Entity) {
      return null;
    } else if (StoredClasses.isOwn(value.getClass())) {
      return value instanceof ValueRecord
              || LostIdentities.includes(value)
              || isConstant.test(value)
          ? FIELDS.get(value.getClass()).stream().map(field -> partIn(field, value)).toList()
          : null;
    } else if (!value.getClass().getModule().isNamed()) {
      return null;
    }
    return switch (value) {
      case Collection<?> collection -> collection;
      case Map<?, ?> map -> map.entrySet();
      case Map.Entry<?, ?> entry -> Arrays.asList(entry.getKey(), entry.getValue());
      case Optional<?> optional -> optional.stream().toList();
      default -> null;
    };
  }

  /**
   * A deploy or a migration gives each copy its own value, whose identity therefore shows nothing.
   */
  private static Object partIn(Field field, Object owner) {
    Object part = StoredClasses.read(field, owner);
    return part != null
            && IdentitySearches.hasIdentity(part)
            && (field.isAnnotationPresent(HasInitialiser.class)
                || StoredClasses.versionOf(owner.getClass()) > 1)
        ? null
        : part;
  }

  private static Object tokenFor(Object part) {
    if (part instanceof Entity entity) {
      return List.of(entity.getClass(), entity.key());
    } else if (!IdentitySearches.hasIdentity(part)) {
      return part;
    }
    Barriers.beforeReadingField(part); // An outdated copy no longer has its original's name.
    long mark = MarkWord.of(part);
    return MarkWord.isFrozen(mark) ? List.of(mark) : new MarkWord.Key(part, null);
  }
}
