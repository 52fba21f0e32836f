package baton.abi.codec;

import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/**
 * The codecs that every program has, for the JDK's classes and their stand-ins. Their tags are in
 * stored state, so they never change.
 */
final class BuiltInCodecs {
  private static final int FIRST_STAND_IN = 72;
  private static final int SPARE_STAND_IN = 70;
  private static final BuiltInCodecs ALL = new BuiltInCodecs();

  private final List<TypeCodec> byTag = new ArrayList<>(Collections.nCopies(Tags.FIRST_OWN, null));
  private final Map<Class<?>, TypeCodec> byClass = new IdentityHashMap<>();
  private final Map<Object, TypeCodec> constants = new IdentityHashMap<>();
  private final TypeCodec referenceArrays = add(8, new ArrayCodecs.OfReferences());
  private final TypeCodec primitiveArrays = add(9, new ArrayCodecs.OfPrimitives());
  private final TypeCodec throwables = add(10, new ThrowableCodec());
  private final TypeCodec enums =
      add(11, new SimpleCodec<>(BuiltInCodecs::writeEnum, BuiltInCodecs::readEnum));
  private final TypeCodec charsets =
      add(
          12,
          new SimpleCodec<Charset>(
              (out, charset) -> out.writeString(charset.name()), in -> Charset.forName(in.read())));
  private TypeCodec mapEntries;

  private BuiltInCodecs() {
    ScalarCodecs.addTo(this);
    ContainerCodecs.addTo(this);
    byClass.put(Pattern.class, add(40, new PatternCodec()));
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
    for (Supplier<? extends Encodable> blank : standIns().blanks()) {
      Class<?> type = blank.get().getClass();
      byClass.put(type, add(tag, new StandIn(blank)));
      tag = tag + 1 < Tags.FIRST_OWN ? tag + 1 : SPARE_STAND_IN;
      if (type.getSuperclass() == MapEntry.class) {
        mapEntries = byClass.get(type);
      }
    }
  }

  private static StandInProvider standIns() {
    return ServiceLoader.load(StandInProvider.class, BuiltInCodecs.class.getClassLoader())
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("META-INF/services lacks the stand-ins"));
  }

  /** Serves the entries of every map, whichever subclass that map uses for them. */
  static TypeCodec mapEntries() {
    return ALL.mapEntries;
  }

  static List<TypeCodec> byTag() {
    return ALL.byTag;
  }

  static Map<Class<?>, TypeCodec> byClass() {
    return ALL.byClass;
  }

  static Map<Object, TypeCodec> constants() {
    return ALL.constants;
  }

  /**
   * The codec of a value that is an array, an enum constant, an exception or a charset, whose
   * classes are too many to list. Otherwise null.
   */
  static TypeCodec familyOf(Object value) {
    return switch (value) {
      case Object[] _ -> ALL.referenceArrays;
      case Enum<?> _ -> ALL.enums;
      case Throwable thrown -> thrown instanceof Encodable ? null : ALL.throwables;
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
    byClass.put(type, add(tag, new SimpleCodec<>(writer, reader)));
  }

  /** Writes another class with the codec that has this tag. */
  void alias(int tag, Class<?> type) {
    byClass.put(type, byTag.get(tag));
  }

  private void addConstants(int firstTag, Object... values) {
    for (int i = 0; i < values.length; i++) {
      constants.put(values[i], add(firstTag + i, SimpleCodec.constant(values[i])));
    }
  }

  private TypeCodec add(int tag, TypeCodec codec) {
    if (tag < Tags.FIRST_BUILT_IN || tag == Tags.LOST_IDENTITY || byTag.set(tag, codec) != null) {
      throw new IllegalStateException("tag " + tag + " is taken");
    }
    codec.tag = tag;
    codec.storedTag = tag;
    return codec;
  }

  private static void writeEnum(ValueWriter out, Enum<?> constant) {
    out.writeClass(constant.getDeclaringClass());
    out.writeString(constant.name());
  }

  @SuppressWarnings({"unchecked", "rawtypes"})
  private static Enum<?> readEnum(ValueReader in) {
    return Enum.valueOf((Class) in.readClass(), in.read());
  }

  private static final class StandIn extends TypeCodec {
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
      if (value instanceof Encodable coded) {
        coded.writeContents(out);
      }
    }

    @Override
    void readBody(ValueReader in, Object value) {
      if (value instanceof Encodable coded) {
        coded.readContents(in);
      }
    }
  }
}
