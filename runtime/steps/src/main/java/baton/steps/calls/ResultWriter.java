package baton.steps.calls;

import baton.Entity;
import baton.abi.CompiledRecord;
import baton.abi.JdkNames;
import baton.abi.charges.Numbers;
import baton.abi.codec.Sizes;
import baton.abi.codec.ValueRecord;
import baton.abi.values.Barriers;
import baton.abi.values.Context;
import baton.description.DescriptionWriter;
import baton.description.Part;
import baton.description.ValueWalker;
import baton.steps.release.CompilerRelease;
import java.lang.reflect.Array;
import java.math.BigInteger;
import java.math.MathContext;
import java.net.URI;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.time.chrono.ChronoLocalDate;
import java.time.temporal.ValueRange;
import java.time.temporal.WeekFields;
import java.util.BitSet;
import java.util.Collection;
import java.util.Currency;
import java.util.Date;
import java.util.DoubleSummaryStatistics;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;

/**
 * Writes one result as JSON. A value's own class picks its form. The declared type only says
 * whether an entity or a record needs its class name, and whether a map is an array.
 */
final class ResultWriter implements CompiledRecord.Sink<Member> {
  /** Counted, so that a cycle fails alike on every worker, and before any stack overflows. */
  private static final int MAX_DEPTH = 1_000;

  private static final JsonWriter.Fragment NULL =
      new JsonWriter.Fragment("null".getBytes(StandardCharsets.US_ASCII));

  private final JsonWriter out;

  /** Null if none are needed. */
  private final ResultDetails details;

  /** Whether a record of a sealed interface is named where the declared type is open, too. */
  private boolean namesOpenVariants;

  /**
   * Null unless the result is plain so far. That means that its JSON and its declared type say all
   * about it, so that it needs no description.
   */
  private ValueWalker walker;

  /** The identities of the parts of a plain result. Most have one at most, and need no set. */
  private Object firstIdentity;

  private Set<Object> identities;
  private int depth;

  private ResultWriter(byte[] scratch, int maxBytes, ResultDetails details) {
    out = new JsonWriter(scratch, maxBytes);
    this.details = details;
  }

  /** The JSON, and then its {@link ResultDetails} if it needs any. */
  static byte[] toReplyBody(
      Object result, Shape declared, boolean mayBeDescribed, int maxBytes, byte[] scratch) {
    ResultDetails details = declared.mayNeedDetails() ? new ResultDetails(maxBytes) : null;
    ResultWriter writer = new ResultWriter(scratch, maxBytes, details);
    writer.walker = mayBeDescribed ? declared.shapes.walker : null;
    writer.write(result, declared);
    byte[] json = writer.out.toByteArray();
    byte[] body = details == null ? json : details.after(json);
    boolean isPlain = writer.walker != null && (details == null || !details.hasDoubt());
    if (isPlain || !mayBeDescribed || declared.shapes.walker == null) {
      return body;
    }
    String description = DescriptionWriter.describe(result, declared.shapes.walker, json.length);
    return ResultDetails.withDescription(body, body != json, description, maxBytes);
  }

  /** An effect's type arguments are erased, and one may have been a sealed interface. */
  static byte[] toEffectBody(Object effect, Shapes shapes, int maxBytes) {
    ResultWriter writer = new ResultWriter(new byte[160], maxBytes, null);
    writer.namesOpenVariants =
        shapes.compiler.isAtLeast(CompilerRelease.V0_3_1)
            && effect.getClass().getTypeParameters().length > 0;
    writer.write(effect, shapes.of(effect.getClass()));
    return writer.out.toByteArray();
  }

  static byte[] toJsonOfAnyType(Object value, Shapes shapes, int maxBytes) {
    ResultWriter writer = new ResultWriter(new byte[160], maxBytes, null);
    writer.write(value, shapes.of(Object.class));
    return writer.out.toByteArray();
  }

  @Override
  public void putLong(Member member, long value) {
    if (value < 0 && member.shape().isUnsigned) {
      putObject(
          member, UnsignedNumbers.bitsOf(BigInteger.valueOf(value), member.shape().raw, true));
      return;
    }
    requireRoomToNest();
    out.raw(member.label).number(value);
  }

  @Override
  public void putObject(Member member, Object value) {
    out.raw(member.label);
    writePart(member.name(), value, member.shape());
  }

  private void writePart(String name, Object value, Shape declared) {
    enter(name);
    write(value, declared);
    leave();
  }

  private void writeElement(int index, Object value, Shape declared) {
    enter(index);
    write(value, declared);
    leave();
  }

  private void enter(String name) {
    if (details != null) {
      details.enter(name);
    }
  }

  private void enter(int index) {
    if (details != null) {
      details.enter(index);
    }
  }

  private void leave() {
    if (details != null) {
      details.leave();
    }
  }

  /** Takes the commonest values itself, which need no {@link Shape} of their own. */
  private void write(Object value, Shape declared) {
    if (value == null) {
      if (declared.form == JsonKind.OPTIONAL) {
        walker = null;
      }
      out.raw(NULL);
      return;
    }
    requireRoomToNest();
    if (details != null) {
      details.noteValue(value, declared);
      if (declared.isOpen && hasForm(value, declared)) {
        details.classes.noteValue(value);
      }
    }
    if (value instanceof String text) {
      out.string(text);
    } else if (declared.isUnsigned) {
      out.ascii(UnsignedNumbers.valueOf((Number) value).toString());
    } else if (value instanceof Integer number) {
      out.number(number);
    } else if (value instanceof Entity entity && declared.form == JsonKind.ENTITY) {
      out.string(entity.key());
    } else {
      writeByShape(value, declared);
    }
  }

  /** The rest is written as null or as an error, and a lambda's class has no lasting name. */
  private static boolean hasForm(Object value, Shape declared) {
    return shapeOf(value, declared).form != JsonKind.OTHER
        || isText(value)
        || value instanceof Number
        || value instanceof BitSet
        || value instanceof Map.Entry;
  }

  private void requireRoomToNest() {
    if (depth >= MAX_DEPTH) {
      throw new ResultTooLarge("the result has a cycle, or is nested over " + MAX_DEPTH + " deep");
    }
  }

  private void writeByShape(Object value, Shape declared) {
    depth++;
    Shape actual = shapeOf(value, declared);
    if (walker != null && !isPlain(value, actual, declared)) {
      walker = null;
    }
    // An entry's own fields may be those of its whole map, as with Kotlin's buildMap.
    boolean isEntry =
        declared.raw == Map.Entry.class
            && declared.shapes.compiler.isAtLeast(CompilerRelease.V0_3_1);
    switch (isEntry ? JsonKind.OTHER : actual.form) {
      case BYTE, SHORT, INT, LONG -> out.number(((Number) value).longValue());
      case BOOLEAN, BIG_INTEGER, BIG_DECIMAL -> out.ascii(text(value, declared));
      case FLOAT, DOUBLE -> fraction((Number) value);
      case CHAR, STRING, UUID, TIME, ENUM, ENTITY -> out.string(text(value, declared));
      case OPTIONAL -> write(Optionals.valueIn(value), declared.element());
      case ARRAY -> array(value, declared.element());
      case COLLECTION -> collection((Collection<?>) value, declared);
      case MAP -> map((Map<?, ?>) value, declared);
      case RECORD, PLAIN -> object(value, membersOf(actual, declared), namesType(actual, declared));
      case VOID, SEALED, SOME_ENTITY, OTHER -> other(value, declared.shapes.of(Object.class));
    }
    depth--;
  }

  /** Whether a client makes just this of the JSON. The parts beneath are asked in their turn. */
  private boolean isPlain(Object value, Shape actual, Shape declared) {
    if (actual.isScalar) {
      return actual.form == declared.form;
    } else if (value instanceof ValueRecord) {
      return declared.form == JsonKind.RECORD || declared.form == JsonKind.SEALED;
    } else if (declared.raw == List.class && Sizes.isImmutableList(value)) {
      return true;
    }
    Part<Object> part = walker.partOf(value);
    boolean isImplied =
        switch (part.kind()) {
          case OPTIONAL -> actual == declared && declared.element().form != JsonKind.OPTIONAL;
          case ARRAY -> actual == declared;
          case OBJECT ->
              actual.form == JsonKind.RECORD
                  && (actual == declared || declared.form == JsonKind.SEALED)
                  && walker.constants().namesOf(value, walker) == null;
          default -> !part.kind().isSorted() && walker.containers().isImplied(part, declared.raw);
        };
    return isImplied && isNew(walker.identityOf(value, part));
  }

  private boolean isNew(Object identity) {
    if (identity == null || firstIdentity == null) {
      firstIdentity = firstIdentity == null ? identity : firstIdentity;
      return true;
    } else if (identities == null) {
      identities = new HashSet<>(List.of(firstIdentity));
    }
    return identities.add(identity);
  }

  private boolean namesType(Shape actual, Shape declared) {
    return declared.form == JsonKind.SEALED
        || (namesOpenVariants && JsonKind.isVariantBeneath(declared.raw, actual.raw));
  }

  private static Member[] membersOf(Shape actual, Shape declared) {
    return (declared.form == JsonKind.SEALED
            ? declared.shapes.subtype(declared, actual.raw)
            : actual)
        .members();
  }

  private static Shape shapeOf(Object value, Shape declared) {
    return value.getClass() == declared.boxed ? declared : declared.ofInstance(value.getClass());
  }

  private static String text(Object value, Shape declared) {
    if (value instanceof Entity entity && declared.form == JsonKind.ENTITY) {
      return entity.key();
    }
    // The digits of a large number take as long here as in the application's own toString.
    if (value instanceof Number && Context.current() instanceof Context running) {
      Numbers.converted(value, running.meter);
    }
    if (value instanceof Enum<?> constant) {
      return constant.name();
    }
    return declared.shapes.isOutdated ? value.toString() : TextForms.write(value);
  }

  private void fraction(Number number) {
    if (Double.isFinite(number.doubleValue())) {
      out.ascii(number.toString());
    } else {
      out.string(number.toString());
    }
  }

  private void array(Object array, Shape element) {
    out.mark('[');
    for (int i = 0, length = Array.getLength(array); i < length; i++) {
      separate(i);
      writeElement(i, Array.get(array, i), element);
    }
    out.mark(']');
  }

  /** One at a time, since an array of them could take 32 times the memory of the set. */
  private void indices(BitSet bits, Shape element) {
    out.mark('[');
    PrimitiveIterator.OfInt indices = bits.stream().iterator();
    for (int i = 0; indices.hasNext(); i++) {
      separate(i);
      writeElement(i, indices.next(), element);
    }
    out.mark(']');
  }

  private void collection(Collection<?> values, Shape declared) {
    Shape element = declared.element();
    if (details != null) {
      details.noteOrder(values, declared);
    }
    out.mark('[');
    if (Sizes.isImmutableList(values)) {
      List<?> list = (List<?>) values;
      for (int i = 0, size = list.size(); i < size; i++) {
        separate(i);
        writeElement(i, list.get(i), element);
      }
    } else {
      int index = 0;
      for (Object value : values) {
        separate(index);
        writeElement(index++, value, element);
      }
    }
    out.mark(']');
  }

  private void map(Map<?, ?> map, Shape declared) {
    boolean isObject = !declared.isAlwaysEntries();
    for (Object key : map.keySet()) {
      isObject &= key != null && (canBeName(shapeOf(key, declared.key()).form) || isText(key));
    }
    isObject = isObject && !haveOneNameTwice(map.keySet(), declared.key());
    if (details != null
        && !(isObject
            && declared.key().hasSubclass
            && details.noteKeys(map.keySet(), declared.key()))) {
      details.noteOrder(map, declared);
    }
    if (details != null && isObject && declared.key().isOpen) {
      details.classes.noteKeys(map.keySet());
    }
    if (isObject && !declared.key().isScalar && declared.key().form != JsonKind.ENTITY) {
      walker = null; // A name does not say what class its key has.
    }
    out.mark(isObject ? '{' : '[');
    int index = 0;
    for (Map.Entry<?, ?> entry : map.entrySet()) {
      separate(index);
      if (isObject) {
        String name = text(entry.getKey(), declared.key());
        out.string(name).mark(':');
        writePart(name, entry.getValue(), declared.element());
      } else {
        enter(index);
        entry(entry, declared.key(), declared.element());
        leave();
      }
      index++;
    }
    out.mark(isObject ? '}' : ']');
  }

  private static boolean canBeName(JsonKind form) {
    return !form.isComposite() && form != JsonKind.OTHER;
  }

  /** Keys of different classes may have one text, as 7 and "7" do, or two entities with one key. */
  private static boolean haveOneNameTwice(Set<?> keys, Shape declared) {
    boolean mayDifferInClass =
        declared.form == JsonKind.OTHER
            || declared.form == JsonKind.SOME_ENTITY
            || declared.hasSubclass;
    return mayDifferInClass
        && declared.shapes.compiler.isAtLeast(CompilerRelease.V0_3_1)
        && namesOf(keys, declared).size() < keys.size();
  }

  private static Set<String> namesOf(Set<?> keys, Shape declared) {
    Set<String> names = new HashSet<>();
    for (Object key : keys) {
      names.add(text(key, declared));
    }
    return names;
  }

  private void entry(Map.Entry<?, ?> entry, Shape key, Shape value) {
    out.ascii("{\"key\":");
    writePart("key", entry.getKey(), key);
    out.ascii(",\"value\":");
    writePart("value", entry.getValue(), value);
    out.mark('}');
  }

  private void object(Object value, Member[] members, boolean namesType) {
    Barriers.beforeReadingField(value);
    out.mark('{');
    if (namesType) {
      out.string(Shape.TYPE_MEMBER).mark(':').string(value.getClass().getSimpleName());
      separate(members.length);
    }
    if (value instanceof CompiledRecord compiled) {
      compiled.batonComponents(this, members);
    } else {
      for (Member member : members) {
        putObject(member, member.valueIn(value));
      }
    }
    out.mark('}');
  }

  /** The contract gives these no form. Those with no obvious one, such as lambdas, are null. */
  private void other(Object value, Shape any) {
    switch (value) {
      case Object text when isText(text) -> out.string(text(text, any));
      case Number number -> fraction(number);
      case BitSet bits -> indices(bits, any);
      case Map.Entry<?, ?> entry -> entry(entry, any, any);
      case Throwable error -> Errors.write(out, error);
      default -> {
        if (details != null && ResultDetails.mayHoldData(value)) {
          details.noteLeftOut(any);
        }
        out.ascii("null");
      }
    }
  }

  /** Of the JDK's other classes, those whose text says all, and is the same on every worker. */
  private static boolean isText(Object value) {
    return switch (value) {
      case CharSequence _, Currency _, Locale _, URI _, Charset _, Pattern _, MathContext _ -> true;
      case ChronoLocalDate _, WeekFields _, ValueRange _, Date _, AtomicBoolean _ -> true;
      case IntSummaryStatistics _, LongSummaryStatistics _, DoubleSummaryStatistics _ -> true;
      default -> JdkNames.nameForPeople(value.getClass()).equals(AtomicBoolean.class.getName());
    };
  }

  private void separate(int index) {
    if (index > 0) {
      out.mark(',');
    }
  }
}
