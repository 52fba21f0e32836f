package baton.steps.calls;

import baton.Entity;
import baton.RunStatus;
import baton.abi.OwnSerialForm;
import baton.abi.Unsigned;
import baton.abi.codec.EncodableThrowable;
import baton.abi.codec.StoredClasses;
import baton.steps.PendingEffect;
import baton.steps.PendingSummary;
import baton.steps.release.CompilerRelease;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.Serializable;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.GenericArrayType;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.WildcardType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.ConcurrentModificationException;
import java.util.Date;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An entity's fields as JSON, cut short with "…" where they lead back to themselves or pass a
 * {@link Length}. It calls no method of the application's, except through a view or a library's
 * container.
 */
public final class StateJson {
  /** How much is written. */
  public enum Length {
    /** For people to read. */
    SHORT(20_000, 1_000, 32),
    /**
     * For programs, without transient fields. It still has bounds, since a shared object is written
     * wherever it appears.
     */
    WHOLE(Integer.MAX_VALUE, Integer.MAX_VALUE, 400);

    private final int mostValues;
    private final int mostElements;
    private final int deepest;

    Length(int mostValues, int mostElements, int deepest) {
      this.mostValues = mostValues;
      this.mostElements = mostElements;
      this.deepest = deepest;
    }
  }

  private static final int MOST_CHARS = 32 << 20;
  private static final int MOST_SHORT_BITS = 1 << 14;
  private static final int MOST_LISTED_BITS = 3_000_000;
  private static final JsonFactory FACTORY = new JsonFactory();
  static final ClassValue<Map<String, Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected Map<String, Field> computeValue(Class<?> type) {
          return StoredClasses.fieldsOf(type);
        }
      };
  private static final String CUT = "…";
  private static final String STALE = "$stale";

  /** Stands for a declared type that could not be worked out. No value is of it. */
  private static final Type UNKNOWN = Void.class;

  private final JsonGenerator json;
  private final Set<Object> path = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Length length;
  private final StringWriter text;
  private final Entity root;
  private final CompilerRelease compiler;
  private int valuesLeft;

  private StateJson(
      JsonGenerator json, StringWriter text, Length length, Entity root, CompilerRelease compiler) {
    this.root = root;
    this.compiler = compiler;
    this.text = text;
    this.length = length;
    valuesLeft = length.mostValues;
    this.json = json;
  }

  /** Takes the compiler of the entity's jar. */
  public static String of(Entity entity, Length length, CompilerRelease compiler) {
    StringWriter text = new StringWriter();
    try (JsonGenerator json = FACTORY.createGenerator(text)) {
      new StateJson(json, text, length, entity, compiler).writeFields(entity, entity.getClass());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (OutOfMemoryError e) {
      throw e;
    } catch (Error e) {
      // A view runs the application's collection behind it, which may throw anything, or abort.
      throw new IllegalStateException(e);
    }
    return escapeLoneSurrogates(text.toString());
  }

  /** The fields of an entity or a record that {@link Length#WHOLE} shows, by their members. */
  public static Map<String, Field> exportedFieldsOf(Class<?> type) {
    Map<String, Field> fields = StoredClasses.fieldsOf(type);
    fields.keySet().removeIf(name -> HiddenMembers.isField(name) || HiddenMembers.isLockId(name));
    fields.values().removeIf(field -> Modifier.isTransient(field.getModifiers()));
    return fields;
  }

  /** UTF-8 has no form for them. */
  private static String escapeLoneSurrogates(String json) {
    if (json.chars().noneMatch(c -> Character.isSurrogate((char) c))) {
      return json;
    }
    StringBuilder escaped = new StringBuilder();
    json.codePoints()
        .forEach(
            c ->
                escaped.append(
                    Character.getType(c) == Character.SURROGATE
                        ? "\\u%04X".formatted(c)
                        : Character.toString(c)));
    return escaped.toString();
  }

  private void write(Object value, Type declared) throws IOException {
    valuesLeft = text.getBuffer().length() > MOST_CHARS ? -1 : valuesLeft - 1;
    switch (value) {
      case null -> json.writeNull();
      case Boolean flag -> json.writeBoolean(flag);
      case Enum<?> constant when leavesEnumOpen(declared) -> {
        json.writeStartObject();
        json.writeStringField(Shape.TYPE_MEMBER, nameOf(constant.getDeclaringClass()));
        json.writeStringField("name", constant.name());
        json.writeEndObject();
      }
      case Enum<?> constant -> json.writeString(constant.name());
      case Entity entity -> json.writeString(entity.toString());
      case Date date when !StoredClasses.isOwn(date.getClass()) ->
          json.writeString(TextForms.write(date));
      case Optional<?> _, OptionalInt _, OptionalLong _, OptionalDouble _ ->
          write(Optionals.valueIn(value), argumentOf(declared, 0));
      case Number number when hasTooManyDigits(number) -> json.writeString(CUT);
      case Number number when !StoredClasses.isOwn(number.getClass()) && isFinite(number) ->
          json.writeNumber(number.toString());
      default -> {
        if (valuesLeft < 0 || path.size() > length.deepest || !path.add(value)) {
          json.writeString(CUT);
        } else {
          writeComposite(value, declared);
          path.remove(value);
        }
      }
    }
  }

  /** A {@code BigInteger} or a {@code BigDecimal} always is, though it may exceed every double. */
  private static boolean isFinite(Number number) {
    return number instanceof BigInteger
        || number instanceof BigDecimal
        || Double.isFinite(number.doubleValue());
  }

  /** Whether it may stand for several enums. A type variable is mostly given one. */
  private static boolean leavesEnumOpen(Type declared) {
    return switch (declared) {
      case Class<?> type -> type.isInterface() || type == Object.class || type == Enum.class;
      case ParameterizedType generic -> leavesEnumOpen(generic.getRawType());
      case WildcardType wildcard -> leavesEnumOpen(wildcard.getUpperBounds()[0]);
      default -> false;
    };
  }

  /** The digits of a number of megabytes take minutes, on a thread that also serves calls. */
  private boolean hasTooManyDigits(Object value) {
    Object whole = value instanceof BigDecimal decimal ? decimal.unscaledValue() : value;
    return length == Length.SHORT
        && whole instanceof BigInteger number
        && number.bitLength() > MOST_SHORT_BITS;
  }

  private void writeComposite(Object value, Type declared) throws IOException {
    if (compiler.isAtLeast(CompilerRelease.V0_3_1)
        && LibraryCollections.contentsOf(value) instanceof Object contents) {
      write(contents, declared);
    } else if (value instanceof LibraryCollections.Entries entries) {
      writeMap(entries.all(), declared);
    } else if (value.getClass().isAnnotationPresent(OwnSerialForm.class)
        && libraryContentsOf(value) instanceof Object contents) {
      writeLibraryContents(contents, contents == value ? declared : UNKNOWN);
    } else if (StoredClasses.isOwn(value.getClass()) || value instanceof Throwable) {
      writeFields(value, declared);
    } else if (value.getClass().isArray()) {

      writeElements(
          IntStream.range(0, Array.getLength(value)).mapToObj(i -> Array.get(value, i)).iterator(),
          argumentOf(declared, 0));
    } else if (value instanceof Collection<?> elements && isStale(elements)) {
      json.writeString(STALE);
    } else if (value instanceof Collection<?> elements) {
      writeElements(elements.iterator(), argumentOf(declared, 0));
    } else if (value instanceof Map<?, ?> map) {
      writeMap(map.entrySet(), declared);
    } else if (value instanceof Map.Entry<?, ?> entry) {
      json.writeStartArray();
      write(entry.getKey(), argumentOf(declared, 0));
      write(entry.getValue(), argumentOf(declared, 1));
      json.writeEndArray();
    } else if (value instanceof BitSet) {
      writeBits(value, value.getClass());
    } else {
      json.writeString(TextForms.write(value));
    }
  }

  /** Whether it is a view of a list that has since changed, so that Java lets nobody read it. */
  public static boolean isStale(Collection<?> elements) {
    try {
      var _ = elements.iterator().hasNext();
      return false;
    } catch (ConcurrentModificationException _) {
      return true;
    }
  }

  /** A list of a dense set's bits takes up to eighty times the memory of the set. */
  private void writeBits(Object owner, Class<?> base) throws IOException {
    byte[] bytes = (byte[]) inherited(owner, base, "toByteArray", byte[].class);
    BitSet bits = BitSet.valueOf(bytes);
    if (bits.cardinality() <= Math.min(length.mostValues, MOST_LISTED_BITS)) {
      json.writeString(bits.toString());
    } else {
      json.writeString(
          length == Length.SHORT ? CUT : "base64:" + Base64.getEncoder().encodeToString(bytes));
    }
  }

  private void writeFields(Object owner, Type declared) throws IOException {
    json.writeStartObject();
    if (owner.getClass()
        != (declared instanceof ParameterizedType generic ? generic.getRawType() : declared)) {
      json.writeStringField(Shape.TYPE_MEMBER, nameOf(owner.getClass()));
    }
    for (Map.Entry<String, Field> field : FIELDS.get(owner.getClass()).entrySet()) {
      if (!HiddenMembers.isField(field.getKey())
          && !HiddenMembers.isLockId(field.getKey())
          && (length == Length.SHORT || isExported(field.getValue(), owner))) {
        json.writeFieldName(field.getKey());
        writeValueOf(field.getValue(), owner);
      }
    }
    if (StoredClasses.standInBeneath(owner.getClass()) instanceof Class<?> base) {
      json.writeFieldName("$contents");
      writeContents(owner, base);
    } else if (libraryContentsOf(owner) instanceof Object contents) {
      json.writeFieldName("$contents");
      writeLibraryContents(contents, UNKNOWN);
    } else if (omitsSerialFields(owner)) {
      json.writeBooleanField("$partial", true);
    }
    if (owner instanceof Throwable thrown) {
      writeMessageAndCause(thrown);
    }
    if (owner instanceof Entity entity) {
      writePending(entity);
      if (HiddenRun.of(entity).orElse(null) instanceof HiddenRun run) {
        writeRun(run);
      }
    }
    json.writeEndObject();
  }

  private void writeValueOf(Field field, Object owner) throws IOException {
    Object value = StoredClasses.read(field, owner);
    if (value == null || !field.isAnnotationPresent(Unsigned.class)) {
      write(value, field.getGenericType());
    } else if (value instanceof Number bits) {
      write(UnsignedNumbers.valueOf(bits), BigInteger.class);
    } else {
      writeElements(
          IntStream.range(0, Array.getLength(value))
              .mapToObj(i -> UnsignedNumbers.valueOf((Number) Array.get(value, i)))
              .iterator(),
          BigInteger.class);
    }
  }

  /**
   * A transient field stays out of feeds and exports. Jars before 0.4.0 show those of a dependency
   * that serialises itself, so that workers of two releases give the same lines. An outdated jar
   * does not mark such classes, so there any other package's may be one.
   */
  private boolean isExported(Field field, Object owner) {
    Class<?> declaring = field.getDeclaringClass();
    if (!Modifier.isTransient(field.getModifiers())) {
      return true;
    } else if (compiler.isAtLeast(CompilerRelease.V0_4_0)) {
      return false;
    } else if (compiler == CompilerRelease.V0_2) {
      return owner instanceof Serializable
          && !(owner instanceof Entity)
          && !declaring.getPackageName().equals(root.getClass().getPackageName());
    }
    return isInOwnSerialForm(owner, declaring);
  }

  /** Whether a dependency's class that serialises itself has that part of the object. */
  private static boolean isInOwnSerialForm(Object owner, Class<?> part) {
    return Stream.<Class<?>>iterate(
            owner.getClass(),
            type -> type != null && part.isAssignableFrom(type),
            Class::getSuperclass)
        .anyMatch(type -> type.isAnnotationPresent(OwnSerialForm.class));
  }

  private boolean hidesSerialFields() {
    return length == Length.WHOLE && compiler.isAtLeast(CompilerRelease.V0_4_0);
  }

  /** Null unless it is a container whose contents would be left out with its transient fields. */
  private Object libraryContentsOf(Object value) {
    return hidesSerialFields()
            && !(value instanceof Entity)
            && isInOwnSerialForm(value, Object.class)
        ? CollectionViews.of(value).orElse(null)
        : null;
  }

  /** Such fields may be a secret or the object's whole value, so the reader is told. */
  private boolean omitsSerialFields(Object owner) {
    return hidesSerialFields()
        && isInOwnSerialForm(owner, Object.class)
        && FIELDS.get(owner.getClass()).values().stream()
            .anyMatch(
                field ->
                    Modifier.isTransient(field.getModifiers())
                        && isInOwnSerialForm(owner, field.getDeclaringClass()));
  }

  private void writeLibraryContents(Object contents, Type declared) throws IOException {
    if (contents instanceof Map<?, ?> map) {
      writeMap(map.entrySet(), declared);
    } else if (contents instanceof LibraryCollections.Entries entries) {
      writeMap(entries.all(), declared);
    } else {
      writeElements(((Collection<?>) contents).iterator(), argumentOf(declared, 0));
    }
  }

  private void writeMessageAndCause(Throwable thrown) throws IOException {
    EncodableThrowable own = thrown instanceof EncodableThrowable compiled ? compiled : null;
    json.writeStringField("$message", own != null ? own.batonMessage() : thrown.getMessage());
    if ((own != null ? own.batonCause() : thrown.getCause()) instanceof Throwable cause) {
      json.writeFieldName("$cause");
      write(cause, UNKNOWN);
    }
  }

  /** What a subclass of a collection holds, whatever it has overridden. */
  private void writeContents(Object owner, Class<?> base) throws IOException {
    if (Map.class.isAssignableFrom(base)) {
      writeMap((Set<?>) inherited(owner, base, "entrySet", Set.class), UNKNOWN);
    } else if (Collection.class.isAssignableFrom(base)) {
      writeElements((Iterator<?>) inherited(owner, base, "iterator", Iterator.class), UNKNOWN);
    } else if (Map.Entry.class.isAssignableFrom(base)) {
      Object key = inherited(owner, base, "getKey", Object.class);
      writeElements(
          Arrays.asList(key, inherited(owner, base, "getValue", Object.class)).iterator(), UNKNOWN);
    } else if (BitSet.class.isAssignableFrom(base)) {
      writeBits(owner, base);
    } else {
      json.writeString((String) inherited(owner, base, "toString", String.class));
    }
  }

  private static Object inherited(Object owner, Class<?> base, String method, Class<?> result) {
    try {
      return MethodHandles.privateLookupIn(base, MethodHandles.lookup())
          .findSpecial(base, method, MethodType.methodType(result), base)
          .invoke(owner);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException(base + " has no usable " + method, e);
    }
  }

  /** The declared type of a container's parts, or {@link #UNKNOWN} if it does not say. */
  private static Type argumentOf(Type container, int index) {
    return switch (container) {
      case ParameterizedType generic when index < generic.getActualTypeArguments().length ->
          generic.getActualTypeArguments()[index];
      case GenericArrayType array -> array.getGenericComponentType();
      case Class<?> array when array.isArray() -> array.getComponentType();
      default -> UNKNOWN;
    };
  }

  private static String nameOf(Class<?> type) {
    return type.getSimpleName().isEmpty() ? type.getName() : type.getSimpleName();
  }

  private void writeRun(HiddenRun run) throws IOException {
    RunStatus status = run.status();
    json.writeObjectFieldStart("$run");
    json.writeStringField("state", status.state().label());
    if (status.at() != null) {
      json.writeStringField("at", status.at());
      if (status.deadline() != null) {
        json.writeStringField("deadline", status.deadline().toString());
      }
      json.writeObjectFieldStart("variables");
      for (Map.Entry<String, Field> variable : run.variables().entrySet()) {
        Field field = variable.getValue();
        json.writeFieldName(variable.getKey());
        write(StoredClasses.read(field, run.variableHolder()), field.getGenericType());
      }
      json.writeEndObject();
    } else if (status.state() == RunStatus.State.DONE) {
      json.writeFieldName("result");
      write(status.result(), UNKNOWN);
    }
    json.writeEndObject();
  }

  private void writePending(Entity entity) throws IOException {
    long dueMillis = HiddenState.summaryOf(entity).dueMillis();
    if (dueMillis != PendingSummary.NONE) {
      json.writeStringField("$wakeAt", Instant.ofEpochMilli(dueMillis).toString());
    }
    if (HiddenState.hasEffects(entity)) {
      json.writeArrayFieldStart("$effects");
      for (PendingEffect effect : HiddenState.effectsOf(entity)) {
        json.writeStartObject();
        json.writeStringField("id", effect.id());
        json.writeStringField("type", effect.name());
        if (effect.hasOwnKey()) {
          json.writeStringField("idempotencyKey", effect.idempotencyKey());
        }
        if (effect.request() != null) {
          json.writeStringField("request", effect.request());
        }
        json.writeFieldName("data");
        json.writeRawValue(effect.json());
        json.writeEndObject();
      }
      json.writeEndArray();
    }
  }

  private void writeElements(Iterator<?> elements, Type declared) throws IOException {
    json.writeStartArray();
    for (int i = 0; i < length.mostElements && valuesLeft > 0 && elements.hasNext(); i++) {
      write(elements.next(), declared);
    }
    if (elements.hasNext()) {
      json.writeString(CUT);
    }
    json.writeEndArray();
  }

  /** An object if the keys are plain, and otherwise an array of pairs. */
  private void writeMap(Collection<?> entries, Type declared) throws IOException {
    if (!hasPlainKeys(entries, argumentOf(declared, 0))) {
      writeElements(entries.iterator(), declared); // An entry has the type arguments of its map.
      return;
    }
    json.writeStartObject();
    for (Object each : entries) {
      Map.Entry<?, ?> entry = (Map.Entry<?, ?>) each;
      Object key = entry.getKey();
      if (valuesLeft < 0) {
        json.writeStringField(CUT, CUT);
        break;
      }
      json.writeFieldName(key instanceof Enum<?> constant ? constant.name() : key.toString());
      write(entry.getValue(), argumentOf(declared, 1));
    }
    json.writeEndObject();
  }

  /** Keys of different classes, such as 1 and "1", could have the same name. */
  private boolean hasPlainKeys(Collection<?> entries, Type declared) {
    Set<Class<?>> classes = new HashSet<>();
    int count = 0;
    for (Object entry : entries) {
      Object key = ((Map.Entry<?, ?>) entry).getKey();
      if (++count > length.mostElements || !isPlainKey(key) || hasTooManyDigits(key)) {
        return false;
      } else if (key instanceof Enum && leavesEnumOpen(declared)) {
        return false;
      }
      classes.add(
          switch (key) {
            case Enum<?> constant -> constant.getDeclaringClass();
            case Entity _ -> Entity.class;
            default -> key.getClass();
          });
    }
    return classes.size() <= 1;
  }

  private static boolean isPlainKey(Object key) {
    return key instanceof String
        || key instanceof Enum
        || key instanceof Entity
        || (key instanceof Number && !StoredClasses.isOwn(key.getClass()));
  }
}
