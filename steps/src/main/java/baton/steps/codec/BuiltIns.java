package baton.steps.codec;

import baton.steps.util.StandIns;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** The kinds that every program has. Their tags are in stored state, so they never change. */
final class BuiltIns {
  private static final int FIRST_STAND_IN = 72;
  private static final BuiltIns ALL = new BuiltIns();

  private final List<Kind> byTag = new ArrayList<>(Collections.nCopies(Tags.FIRST_OWN, null));
  private final Map<Class<?>, Kind> byClass = new IdentityHashMap<>();
  private final Map<Object, Kind> constants = new IdentityHashMap<>();
  private final Kind referenceArrays = add(8, new ArrayKinds.OfReferences());
  private final Kind primitiveArrays = add(9, new ArrayKinds.OfPrimitives());
  private final Kind throwables = add(10, new ThrowableKind());
  private final Kind enums = add(11, new SimpleKind<>(BuiltIns::writeEnum, BuiltIns::readEnum));
  private final Kind charsets =
      add(
          12,
          new SimpleKind<Charset>(
              (out, charset) -> out.writeString(charset.name()), in -> Charset.forName(in.read())));

  private BuiltIns() {
    ScalarKinds.addTo(this);
    ContainerKinds.addTo(this);
    byClass.put(Pattern.class, add(40, new PatternKind()));
    addConstants(
        60,
        Collections.emptyList(),
        Collections.emptySet(),
        Collections.emptyMap(),
        Comparator.reverseOrder(),
        String.CASE_INSENSITIVE_ORDER,
        Function.identity(),
        UnaryOperator.identity());
    byClass.put(Object.class, add(71, new StandIn(Object::new)));
    int tag = FIRST_STAND_IN;
    for (Supplier<? extends Coded> blank : StandIns.blanks()) {
      byClass.put(blank.get().getClass(), add(tag++, new StandIn(blank)));
    }
  }

  static List<Kind> byTag() {
    return ALL.byTag;
  }

  static Map<Class<?>, Kind> byClass() {
    return ALL.byClass;
  }

  static Map<Object, Kind> constants() {
    return ALL.constants;
  }

  /** The kind of a value that belongs to an open family of classes, or null. */
  static Kind familyOf(Object value) {
    return switch (value) {
      case Object[] _ -> ALL.referenceArrays;
      case Enum<?> _ -> ALL.enums;
      case Throwable thrown -> thrown instanceof Coded ? null : ALL.throwables;
      case Charset _ -> ALL.charsets;
      default -> value.getClass().isArray() ? ALL.primitiveArrays : null;
    };
  }

  /** The tag of the stand-in that an application's class extends, or 0. */
  static int baseTagOf(Class<?> type) {
    for (Class<?> each = type; each != Object.class; each = each.getSuperclass()) {
      if (ALL.byClass.get(each) instanceof StandIn base) {
        return base.tag;
      }
    }
    return 0;
  }

  <T> void add(
      int tag,
      Class<? extends T> type,
      BiConsumer<ValueWriter, T> writer,
      Function<ValueReader, T> reader) {
    byClass.put(type, add(tag, new SimpleKind<>(writer, reader)));
  }

  /** Writes another class as the kind that has this tag. */
  void alias(int tag, Class<?> type) {
    byClass.put(type, byTag.get(tag));
  }

  private void addConstants(int firstTag, Object... values) {
    for (int i = 0; i < values.length; i++) {
      constants.put(values[i], add(firstTag + i, SimpleKind.constant(values[i])));
    }
  }

  private Kind add(int tag, Kind kind) {
    if (tag < Tags.FIRST_BUILT_IN || byTag.set(tag, kind) != null) {
      throw new IllegalStateException("tag " + tag + " is taken");
    }
    kind.tag = tag;
    kind.storedTag = tag;
    return kind;
  }

  private static void writeEnum(ValueWriter out, Enum<?> constant) {
    out.writeClass(constant.getDeclaringClass());
    out.writeString(constant.name());
  }

  @SuppressWarnings({"unchecked", "rawtypes"})
  private static Enum<?> readEnum(ValueReader in) {
    return Enum.valueOf((Class) in.readClass(), in.read());
  }

  private static final class StandIn extends Kind {
    private final Supplier<?> blank;

    StandIn(Supplier<?> blank) {
      super(true, true);
      this.blank = blank;
    }

    @Override
    void writeHead(ValueWriter out, Object value) {}

    @Override
    Object readHead(ValueReader in) {
      return blank.get();
    }

    @Override
    void writeBody(ValueWriter out, Object value) {
      if (value instanceof Coded coded) {
        coded.writeContents(out);
      }
    }

    @Override
    void readBody(ValueReader in, Object value) {
      if (value instanceof Coded coded) {
        coded.readContents(in);
      }
    }
  }
}
