package baton.review.upgrade;

import static baton.review.upgrade.GenericTypes.erase;

import java.lang.reflect.Field;
import java.lang.reflect.GenericArrayType;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.lang.reflect.WildcardType;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a field may hold in the objects of one class, with the type arguments that the class gives
 * to its supertypes filled in. What is not known stands for its bound, so a raw list holds objects.
 *
 * @param arguments of a generic class, or the component of an array
 * @param variable null unless it is a type variable that each object may fill in differently
 */
record DeclaredType(Class<?> raw, List<DeclaredType> arguments, TypeVariable<?> variable) {
  static DeclaredType of(Class<?> type) {
    return of(type, Map.of());
  }

  static DeclaredType of(Field field, Class<?> holder) {
    return orErased(
        () -> of(field.getGenericType(), inside(holder).bindings()), () -> of(field.getType()));
  }

  /** That of a parameter, as a method of the class declares it. */
  static DeclaredType ofMember(Type declared, Class<?> holder) {
    return of(declared, inside(holder).bindings());
  }

  /** A signature may name a variable of an enclosing method that the compiler has left out. */
  private static <T> T orErased(Supplier<T> generic, Supplier<T> erased) {
    try {
      return generic.get();
    } catch (TypeNotPresentException | InternalError missing) {
      return erased.get();
    }
  }

  /** The type of {@code this}, whose arguments are the class's own variables. */
  static DeclaredType inside(Class<?> type) {
    return new DeclaredType(type, allOf(variablesOf(type), Map.of()), null);
  }

  private static DeclaredType of(Type type, Map<Type, DeclaredType> bindings) {
    Class<?> raw = erase(type);
    return switch (type) {
      case TypeVariable<?> variable ->
          bindings.getOrDefault(variable, new DeclaredType(raw, List.of(), variable));
      case WildcardType wildcard -> of(wildcard.getUpperBounds()[0], bindings);
      case ParameterizedType applied ->
          new DeclaredType(raw, allOf(argumentsOf(applied), bindings), null);
      case GenericArrayType array -> arrayOf(of(array.getGenericComponentType(), bindings));
      default ->
          raw.isArray()
              ? arrayOf(of(raw.componentType()))
              : new DeclaredType(
                  raw,
                  Arrays.stream(variablesOf(raw))
                      .map(each -> new DeclaredType(erase(each), List.of(), null))
                      .toList(),
                  null);
    };
  }

  /** The class's own, and then those that an inner class has from the class around it. */
  private static TypeVariable<?>[] variablesOf(Class<?> type) {
    Stream<TypeVariable<?>> own = Arrays.stream(type.getTypeParameters());
    boolean isInner = !Modifier.isStatic(type.getModifiers()) && type.isMemberClass();
    return Stream.concat(
            own, isInner ? Arrays.stream(variablesOf(type.getDeclaringClass())) : Stream.empty())
        .toArray(TypeVariable<?>[]::new);
  }

  private static Type[] argumentsOf(ParameterizedType type) {
    return Stream.concat(
            Arrays.stream(type.getActualTypeArguments()),
            type.getOwnerType() instanceof ParameterizedType outer
                ? Arrays.stream(argumentsOf(outer))
                : Stream.empty())
        .toArray(Type[]::new);
  }

  private static List<DeclaredType> allOf(Type[] types, Map<Type, DeclaredType> bindings) {
    return Arrays.stream(types).map(each -> of(each, bindings)).toList();
  }

  private static DeclaredType arrayOf(DeclaredType component) {
    return new DeclaredType(component.raw.arrayType(), List.of(component), null);
  }

  /** What that field may hold in the objects of this type. */
  DeclaredType typeOf(Field field) {
    return orErased(() -> of(field.getGenericType(), bindings()), () -> of(field.getType()));
  }

  /** The same type seen as one of its supertypes, such as an {@code ArrayList} as a list. */
  DeclaredType as(Class<?> supertype) {
    if (raw.isArray() && supertype.isArray()) {
      return this;
    }
    Map<Type, DeclaredType> bindings = bindings();
    return new DeclaredType(
        supertype,
        Arrays.stream(variablesOf(supertype))
            .map(
                each -> bindings.getOrDefault(each, new DeclaredType(erase(each), List.of(), null)))
            .toList(),
        null);
  }

  /** What this type makes of the variables of its class, and of those of every supertype. */
  private Map<Type, DeclaredType> bindings() {
    Map<Type, DeclaredType> bindings = new HashMap<>();
    TypeVariable<?>[] variables = variablesOf(raw);
    for (int i = 0; i < Math.min(variables.length, arguments.size()); i++) {
      bindings.put(variables[i], arguments.get(i));
    }
    orErased(
            () ->
                Stream.concat(
                        Stream.ofNullable(raw.getGenericSuperclass()),
                        Arrays.stream(raw.getGenericInterfaces()))
                    .map(parent -> of(parent, bindings))
                    .toList(),
            List::<DeclaredType>of)
        .forEach(parent -> bindings.putAll(parent.bindings()));
    return bindings;
  }

  /** This type and all that it names, at any depth. */
  Stream<DeclaredType> withArguments() {
    return Stream.concat(Stream.of(this), arguments.stream().flatMap(DeclaredType::withArguments));
  }

  /** What a collection of this type would be sorted by. A set of entries is a view of a map. */
  Class<?> key() {
    Class<?> family = Map.class.isAssignableFrom(raw) ? Map.class : Iterable.class;
    DeclaredType first = as(family).arguments.getFirst();
    return first.raw == Map.Entry.class && !first.arguments.isEmpty()
        ? first.arguments.getFirst().raw
        : first.raw;
  }

  /** Its place among the variables of its class, which unlike its name decides what it means. */
  int variableIndex() {
    return variable == null
        ? -1
        : List.of(variable.getGenericDeclaration().getTypeParameters()).indexOf(variable);
  }

  @Override
  public String toString() {
    if (variable != null) {
      return variable.getName();
    } else if (raw.isArray() && !arguments.isEmpty()) {
      return arguments.getFirst() + "[]";
    }
    String applied =
        arguments.stream().map(Object::toString).collect(Collectors.joining(", ", "<", ">"));
    return GenericTypes.nameOf(raw) + (arguments.isEmpty() ? "" : applied);
  }
}
