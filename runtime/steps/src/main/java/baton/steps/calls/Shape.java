package baton.steps.calls;

import baton.abi.Unsigned;
import baton.steps.release.CompilerRelease;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import sun.reflect.ReflectionFactory;

/**
 * A declared type with its type variables filled in. Equal types share one instance.
 *
 * <p>The parts are worked out on first use, since a generic class may refer to ever larger types.
 * Threads that race to do so get equal answers. Nothing here initialises an application class.
 */
public final class Shape {
  /** The JSON member that says which record of a sealed interface an object is. */
  public static final String TYPE_MEMBER = "@type";

  final Shapes shapes;
  final Class<?> raw;
  final Class<?> boxed;
  final List<Shape> arguments;
  final JsonKind form;

  /** Whether a value of it can hold no other value, and is no entity. */
  final boolean isScalar;

  /** Whether a value's JSON does not show its class, although that need not be this one. */
  final boolean hasSubclass;

  /** Whether a reply has {@link ClassDetails} for it. Those of earlier jars replay without them. */
  final boolean isOpen;

  final boolean isUnsigned;

  private volatile Shape element;
  private volatile Shape key;
  private volatile Shape usualInstance;
  private volatile Member[] members;
  private volatile Map<String, Shape> variants;
  private volatile int[] indexesByRank;
  private volatile List<String> constants;
  private volatile Map<String, Object> constantsByName;
  private volatile Shapes.EntityClass entityClass;
  private volatile Constructor<?> constructor;
  private volatile PlainClass plainClass;
  private volatile Boolean mayNeedDetails;

  Shape(Shapes shapes, Class<?> raw, List<Shape> arguments) {
    this(shapes, raw, arguments, false);
  }

  Shape(Shapes shapes, Class<?> raw, List<Shape> arguments, boolean isUnsigned) {
    this.isUnsigned = isUnsigned;
    this.shapes = shapes;
    this.raw = raw;
    this.arguments = arguments;
    boxed = MethodType.methodType(raw).wrap().returnType();
    form = JsonKind.of(boxed, shapes.isApplicationClass(raw));
    hasSubclass =
        (form == JsonKind.ENTITY || form == JsonKind.PLAIN) && shapes.superclasses.contains(raw);
    isOpen = ClassDetails.isOpen(raw) && shapes.compiler.isAtLeast(CompilerRelease.V0_3_1);
    isScalar =
        switch (form) {
          case OPTIONAL, ARRAY, COLLECTION, MAP, RECORD, PLAIN, ENTITY, SOME_ENTITY, OTHER -> false;
          default -> true;
        };
  }

  /** The shape of an instance whose class is not the declared one. It is mostly the same class. */
  Shape ofInstance(Class<?> type) {
    Shape known = usualInstance;
    if (known != null && known.boxed == type) {
      return known;
    }
    Shape found = shapes.of(type);
    if (known == null) {
      usualInstance = found;
    }
    return found;
  }

  public Class<?> raw() {
    return raw;
  }

  /** Its type arguments, or the element of an array. */
  public List<Shape> arguments() {
    return arguments;
  }

  public JsonKind form() {
    return form;
  }

  /** Whether it is an {@link Unsigned} primitive. */
  public boolean isUnsigned() {
    return isUnsigned;
  }

  /** What an array, collection or optional holds, or a map's values. Object for anything else. */
  public Shape element() {
    if (element == null) {
      element =
          switch (form) {
            case ARRAY -> arguments.getFirst();
            case OPTIONAL ->
                raw == Optional.class
                    ? shapes.argument(this, Optional.class, 0)
                    : shapes.of(Optionals.numberIn(raw));
            case MAP -> shapes.argument(this, Map.class, 1);
            default -> shapes.argument(this, Iterable.class, 0);
          };
    }
    return element;
  }

  /** Whether it is a map that is written as an array of entries even while it is empty. */
  public boolean isAlwaysEntries() {
    return hasCompositeKeys() && shapes.compiler.isAtLeast(CompilerRelease.V0_3_1);
  }

  /** Whether it is a map whose declared keys cannot be the names of an object. */
  public boolean hasCompositeKeys() {
    return form == JsonKind.MAP && key().form.isComposite();
  }

  /** The type of a map's keys. Object for anything else. */
  public Shape key() {
    if (key == null) {
      key = shapes.argument(this, Map.class, 0);
    }
    return key;
  }

  /** The fields of a record or plain class as declared, inherited ones first. */
  public List<Member> fields() {
    return List.of(members());
  }

  /** The records of a sealed interface, by their simple names. */
  public Map<String, Shape> variants() {
    if (variants == null) {
      Map<String, Shape> found = new TreeMap<>();
      JsonKind.variantsOf(raw)
          .forEach(each -> found.put(each.getSimpleName(), shapes.subtype(this, each)));
      variants = Collections.unmodifiableMap(found);
    }
    return variants;
  }

  boolean mayNeedDetails() {
    if (mayNeedDetails == null) {
      mayNeedDetails = ResultDetails.mayBeNeededFor(this);
    }
    return mayNeedDetails;
  }

  /** The names of an enum's constants. */
  public List<String> constants() {
    if (constants == null) {
      constants =
          Arrays.stream(raw.getDeclaredFields())
              .filter(Field::isEnumConstant)
              .map(Field::getName)
              .toList();
    }
    return constants;
  }

  /** Null if the enum has no such constant. Unlike the rest, this initialises the enum. */
  Object constantNamed(String name) {
    if (constantsByName == null) {
      Map<String, Object> all = new HashMap<>();
      Arrays.stream(raw.getEnumConstants()).forEach(each -> all.put(((Enum<?>) each).name(), each));
      constantsByName = all;
    }
    return constantsByName.get(name);
  }

  /** For a concrete entity class. */
  Shapes.EntityClass entityClass() {
    if (entityClass == null) {
      entityClass = shapes.entityClass(raw.getSimpleName());
    }
    return entityClass;
  }

  /** The indexes of the members, in the order of their names. */
  int[] indexesByRank() {
    if (indexesByRank == null) {
      int[] indexes = new int[members().length];
      for (int i = 0; i < indexes.length; i++) {
        indexes[members()[i].rank] = i;
      }
      indexesByRank = indexes;
    }
    return indexesByRank;
  }

  Member[] members() {
    if (members == null) {
      Map<String, Field> fields = new LinkedHashMap<>();
      collectFields(raw, fields);
      List<String> sortedNames = fields.keySet().stream().sorted().toList();
      List<Member> found = new ArrayList<>();
      fields.forEach(
          (name, field) -> {
            Shape shape =
                shapes.asMarked(
                    shapes.resolve(field.getGenericType(), this), field, Unsigned.VALUE);
            found.add(new Member(name, shape, field, sortedNames.indexOf(name), found.isEmpty()));
          });
      members = found.toArray(Member[]::new);
    }
    return members;
  }

  /** Whether the class has a field of that name that the compiler has hidden as a cache. */
  boolean hasCache(String name) {
    for (Class<?> type = raw; shapes.isApplicationClass(type); type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (field.getName().equals(name)
            && field.isSynthetic()
            && Modifier.isTransient(field.getModifiers())) {
          return true;
        }
      }
    }
    return false;
  }

  private void collectFields(Class<?> type, Map<String, Field> fields) {
    if (!shapes.isApplicationClass(type)) {
      return;
    }
    collectFields(type.getSuperclass(), fields);
    for (Field field : type.getDeclaredFields()) {
      if (!field.isSynthetic()
          && !HiddenMembers.isLockId(field.getName())
          && !Modifier.isStatic(field.getModifiers())) {
        field.setAccessible(true);
        fields.put(field.getName(), field);
      }
    }
  }

  /** Null for a record, and in a jar without {@link Shapes#hasMarks}. */
  PlainClass plainClass() {
    return form == JsonKind.PLAIN && shapes.hasMarks ? maker() : null;
  }

  /** For a plain class whose members are marked. */
  PlainClass maker() {
    if (plainClass == null) {
      plainClass =
          new PlainClass(
              raw, fields().stream().map(member -> member.field).toList(), shapes.compiler);
    }
    return plainClass;
  }

  /**
   * A record's canonical constructor. For a plain class in a jar of 0.2.0, the one without
   * parameters, or else one that does nothing.
   */
  Constructor<?> constructor() {
    if (constructor == null) {
      Constructor<?> found = declaredConstructor().orElseGet(this::blankConstructor);
      found.setAccessible(true);
      constructor = found;
    }
    return constructor;
  }

  Optional<Constructor<?>> declaredConstructor() {
    Object[] wanted =
        form == JsonKind.RECORD
            ? Arrays.stream(members()).map(member -> member.field.getType()).toArray()
            : new Object[0];
    return Arrays.stream(raw.getDeclaredConstructors())
        .filter(candidate -> Arrays.equals(candidate.getParameterTypes(), wanted))
        .findFirst();
  }

  private Constructor<?> blankConstructor() {
    return ReflectionFactory.getReflectionFactory()
        .newConstructorForSerialization(raw, Object.class.getConstructors()[0]);
  }

  @Override
  public String toString() {
    if (form == JsonKind.ARRAY || arguments.isEmpty()) {
      return form == JsonKind.ARRAY
          ? element() + "[]"
          : (isUnsigned ? "unsigned " : "") + raw.getSimpleName();
    }
    List<String> names = arguments.stream().map(Shape::toString).toList();
    return raw.getSimpleName() + "<" + String.join(", ", names) + ">";
  }
}
