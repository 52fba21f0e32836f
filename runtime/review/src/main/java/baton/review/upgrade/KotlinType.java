package baton.review.upgrade;

import java.util.List;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import kotlin.metadata.Attributes;
import kotlin.metadata.KmClass;
import kotlin.metadata.KmClassifier;
import kotlin.metadata.KmProperty;
import kotlin.metadata.KmType;
import kotlin.metadata.jvm.JvmMetadataUtil;

/**
 * A type as Kotlin declares it, which says more than the JVM's {@link DeclaredType}.
 *
 * @param name a binary name, which for a built-in type is Kotlin's own, such as {@code kotlin.Int}
 */
record KotlinType(String name, Nulls nulls, List<KotlinType> arguments) {
  /** Whether a value may be null. */
  enum Nulls {
    NEVER,
    /** A type variable has null if its argument has. */
    BY_ARGUMENT,
    ALLOWED,
    /** The type comes from Java, which says nothing of null, or of which collections can change. */
    UNSPECIFIED
  }

  private static final String ANY = "kotlin.Any";

  /** Its one argument is the type of the property that it serves. */
  private static final String DELEGATE = "a delegate";

  /** Of a field that Java declares, and of a star projection. */
  static final KotlinType UNDECLARED = new KotlinType(ANY, Nulls.UNSPECIFIED, List.of());

  /** The types that the JVM may know under other names, although they are no value classes. */
  private static final Pattern BUILT_IN =
      Pattern.compile(
          "kotlin\\.(?!U(Byte|Short|Int|Long)(Array)?$|Result$)((collections|reflect|coroutines)\\.)?[^.]+");

  private static final Pattern READ_ONLY =
      Pattern.compile(
          "kotlin\\.collections\\.(Iterable|Collection|List|Set|Map|Map\\$Entry|(List)?Iterator)");

  /** What the property's field holds. */
  static KotlinType of(KmProperty property, KmClass owner) {
    KotlinType type = of(property.getReturnType(), owner);
    if (Attributes.isDelegated(property)) {
      return new KotlinType(DELEGATE, Nulls.NEVER, List.of(type));
    }
    return Attributes.isLateinit(property)
        ? new KotlinType(type.name, Nulls.ALLOWED, type.arguments)
        : type;
  }

  /** A variable has the name of its bound. */
  static KotlinType of(KmType type, KmClass owner) {
    Nulls nulls =
        type.getFlexibleTypeUpperBound() != null
            ? Nulls.UNSPECIFIED
            : Attributes.isNullable(type) ? Nulls.ALLOWED : Nulls.NEVER;
    if (type.getClassifier() instanceof KmClassifier.TypeParameter variable) {
      List<KmType> bounds =
          owner.getTypeParameters().stream()
              .filter(each -> each.getId() == variable.getId())
              .flatMap(each -> each.getUpperBounds().stream())
              .filter(bound -> bound.getClassifier() instanceof KmClassifier.Class)
              .toList();
      boolean isByArgument =
          nulls == Nulls.NEVER
              && !Attributes.isDefinitelyNonNull(type)
              && bounds.stream().allMatch(Attributes::isNullable);
      return new KotlinType(
          bounds.isEmpty() ? ANY : nameOf(bounds.getFirst()),
          isByArgument ? Nulls.BY_ARGUMENT : nulls,
          List.of());
    }
    return new KotlinType(
        nameOf(type),
        nulls,
        type.getArguments().stream()
            .map(each -> each.getType() == null ? UNDECLARED : of(each.getType(), owner))
            .toList());
  }

  private static String nameOf(KmType type) {
    return type.getClassifier() instanceof KmClassifier.Class named
        ? JvmMetadataUtil.toJvmInternalName(named.getName()).replace('/', '.')
        : ANY;
  }

  /**
   * Whether it is a value class, of which a field with that descriptor holds the bare value. This
   * goes by the names, since a jar need not carry a value class whose methods nobody calls.
   */
  boolean isUnboxedAs(String descriptor) {
    return !isDelegate()
        && !BUILT_IN.matcher(name).matches()
        && !descriptor.equals("L" + name.replace('.', '/') + ";");
  }

  boolean allowsNull() {
    return nulls == Nulls.ALLOWED || nulls == Nulls.UNSPECIFIED;
  }

  boolean isDelegate() {
    return name.equals(DELEGATE);
  }

  /** The argument that corresponds to one of another type's. */
  private KotlinType argumentFor(KotlinType other, int index) {
    return arguments.size() == other.arguments.size() ? arguments.get(index) : UNDECLARED;
  }

  /** Whether a value of this type may be or hold a null where the other has none. */
  boolean hasMoreNullsThan(KotlinType other) {
    return anyPair(other, (was, now) -> !now.allowsNull() && now.nulls.compareTo(was.nulls) < 0);
  }

  /** Whether the other lets code change a collection that here may be one which cannot change. */
  boolean isMoreReadOnlyThan(KotlinType other) {
    return anyPair(
        other,
        (was, now) ->
            READ_ONLY.matcher(was.name).matches()
                && now.name.startsWith("kotlin.collections.Mutable")
                && now.nulls != Nulls.UNSPECIFIED);
  }

  /** Whether the test holds of the two types, or of two corresponding arguments at any depth. */
  boolean anyPair(KotlinType other, BiPredicate<KotlinType, KotlinType> test) {
    return test.test(this, other)
        || IntStream.range(0, other.arguments.size())
            .anyMatch(i -> argumentFor(other, i).anyPair(other.arguments.get(i), test));
  }

  boolean isAny() {
    return name.equals(ANY);
  }

  @Override
  public String toString() {
    if (equals(UNDECLARED)) {
      return "unknown to Kotlin";
    } else if (isDelegate()) {
      return "a delegate for " + arguments.getFirst();
    }
    String applied =
        arguments.stream()
            .map(each -> each.equals(UNDECLARED) ? "*" : each.toString())
            .collect(Collectors.joining(", ", "<", ">"));
    return name.substring(name.lastIndexOf('.') + 1)
        + (arguments.isEmpty() ? "" : applied)
        + (nulls == Nulls.ALLOWED ? "?" : nulls == Nulls.UNSPECIFIED ? "!" : "");
  }
}
