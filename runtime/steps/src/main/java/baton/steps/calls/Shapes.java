package baton.steps.calls;

import baton.abi.EntityType;
import baton.abi.FromJson;
import baton.abi.JdkNames;
import baton.abi.Memoising;
import baton.description.ConstantNames;
import baton.description.ValueWalker;
import baton.steps.release.CompilerRelease;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.GenericArrayType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.lang.reflect.WildcardType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** Makes the {@link Shape}s of one application from Java's generic signatures. */
final class Shapes {
  record EntityClass(Class<?> javaClass, EntityType type) {}

  private record Generic(Class<?> raw, List<Shape> arguments) {}

  /**
   * Whether the compiler has marked how plain classes are made. The jars of 0.2.0 have no marks,
   * and must replay as they first ran.
   */
  final boolean hasMarks;

  /**
   * Whether the jar is of 0.2.0 or 0.2.1, which had no {@link TextForms}. Its replies and answers
   * must replay as they first ran, and a retry of one of its calls must be read as it was then.
   */
  final boolean isOutdated;

  final CompilerRelease compiler;

  /** The classes that another of the application's extends. Empty in a jar without marks. */
  final Set<Class<?>> superclasses = new HashSet<>();

  /** Null in a jar from before 0.4.0, whose calls and replies have no descriptions. */
  final ValueWalker walker;

  private final Predicate<Class<?>> applicationClasses;
  private final Map<String, EntityClass> entityClasses = new HashMap<>();
  private final Map<Class<?>, Shape> bare = new ConcurrentHashMap<>();
  private final Map<Class<?>, Shape> unsigned = new ConcurrentHashMap<>();
  private final Map<Generic, Shape> generic = new ConcurrentHashMap<>();

  Shapes(Collection<? extends Class<?>> classes, List<EntityType> types, CompilerRelease compiler) {
    this(classes, Set.copyOf(classes)::contains, types, compiler, null);
  }

  /**
   * The test may admit more than the listed classes, such as dependencies not yet loaded. The
   * loader is null unless it defines classes that were not compiled.
   */
  Shapes(
      Collection<? extends Class<?>> classes,
      Predicate<Class<?>> applicationClasses,
      List<EntityType> types,
      CompilerRelease compiler,
      ClassLoader uncompiled) {
    this.compiler = compiler;
    if (uncompiled != null) {
      List<Class<?>> holders = List.copyOf(classes);
      walker = new WorkerWalker.Uncompiled(new ConstantNames(_ -> holders, uncompiled));
    } else {
      walker = compiler.isAtLeast(CompilerRelease.V0_4_0) ? new WorkerWalker(this) : null;
    }
    isOutdated = compiler == CompilerRelease.V0_2;
    this.applicationClasses = applicationClasses;
    hasMarks = classes.stream().anyMatch(type -> type.isAnnotationPresent(FromJson.class));
    Map<String, EntityType> typesByName = new HashMap<>();
    types.forEach(type -> typesByName.put(type.name(), type));
    for (Class<?> candidate : classes) {
      if (hasMarks
          && candidate.getSuperclass() instanceof Class<?> parent
          && applicationClasses.test(parent)) {
        superclasses.add(parent);
      }
      if (JsonKind.of(candidate, true) == JsonKind.ENTITY) {
        String name = candidate.getSimpleName();
        if (typesByName.containsKey(name)) {
          entityClasses.put(name, new EntityClass(candidate, typesByName.get(name)));
        }
      }
    }
  }

  /** A lazy value has no JSON form, since its fields would show when it was evaluated. */
  boolean isApplicationClass(Class<?> type) {
    return type != null
        && applicationClasses.test(type)
        && !JdkNames.isSubstitute(type)
        && Arrays.stream(type.getDeclaredMethods())
            .noneMatch(method -> method.isAnnotationPresent(Memoising.class));
  }

  /** The concrete entity class of that simple name, or null. */
  EntityClass entityClass(String name) {
    return entityClasses.get(name);
  }

  Shape of(Class<?> raw) {
    Shape known = bare.get(raw);
    if (known != null) {
      return known;
    }
    List<Shape> arguments = raw.isArray() ? List.of(of(raw.componentType())) : List.of();
    return bare.computeIfAbsent(raw, _ -> new Shape(this, raw, arguments));
  }

  /** The shape, or its unsigned counterpart if that place of a field or workflow is so marked. */
  Shape asMarked(Shape shape, AnnotatedElement member, int place) {
    if (!UnsignedNumbers.isMarked(member, place)) {
      return shape;
    }
    return shape.form == JsonKind.ARRAY
        ? intern(shape.raw, List.of(asMarked(shape.element(), member, place)))
        : unsigned.computeIfAbsent(shape.raw, raw -> new Shape(this, raw, List.of(), true));
  }

  /** What a type means where it is written inside {@code owner} or one of its supertypes. */
  Shape resolve(Type type, Shape owner) {
    return switch (type) {
      case Class<?> raw -> of(raw);
      case WildcardType wildcard -> resolve(wildcard.getUpperBounds()[0], owner);
      case TypeVariable<?> variable -> resolveVariable(variable, owner);
      case GenericArrayType array -> {
        Shape element = resolve(array.getGenericComponentType(), owner);
        yield intern(element.raw.arrayType(), List.of(element));
      }
      case ParameterizedType applied ->
          intern(
              (Class<?>) applied.getRawType(),
              Arrays.stream(applied.getActualTypeArguments())
                  .map(argument -> resolve(argument, owner))
                  .toList());
      default -> of(Object.class);
    };
  }

  /** The type argument that a shape gives to a generic supertype, or Object if it gives none. */
  Shape argument(Shape shape, Class<?> supertype, int index) {
    if (shape.raw == supertype) {
      return shape.arguments.isEmpty() ? of(Object.class) : shape.arguments.get(index);
    }
    List<Type> parents = new ArrayList<>(List.of(shape.raw.getGenericInterfaces()));
    if (shape.raw.getGenericSuperclass() != null) {
      parents.addFirst(shape.raw.getGenericSuperclass());
    }
    for (Type parent : parents) {
      if (supertype.isAssignableFrom(erase(parent))) {
        return argument(resolve(parent, shape), supertype, index);
      }
    }
    return of(Object.class);
  }

  /** Such as {@code Ok<String>} for {@code Result<String>}, if it hands its type variable on. */
  Shape subtype(Shape parent, Class<?> raw) {
    List<Type> variables = List.of(raw.getTypeParameters());
    List<Shape> arguments =
        new ArrayList<>(variables.stream().map(each -> of(erase(each))).toList());
    for (Type implemented : raw.getGenericInterfaces()) {
      if (implemented instanceof ParameterizedType applied
          && parent.raw.isAssignableFrom(erase(applied))) {
        Shape direct = erase(applied) == parent.raw ? parent : subtype(parent, erase(applied));
        for (int i = 0; i < direct.arguments.size(); i++) {
          int index = variables.indexOf(applied.getActualTypeArguments()[i]);
          if (index >= 0) {
            arguments.set(index, direct.arguments.get(i));
          }
        }
      }
    }
    return arguments.isEmpty() ? of(raw) : intern(raw, arguments);
  }

  private Shape resolveVariable(TypeVariable<?> variable, Shape owner) {
    Class<?> bound = erase(variable);
    if (variable.getGenericDeclaration() instanceof Class<?> declaring) {
      int index = List.of(declaring.getTypeParameters()).indexOf(variable);
      Shape given = argument(owner, declaring, index);
      if (bound.isAssignableFrom(given.raw)) {
        return given;
      }
    }
    return of(bound);
  }

  private Shape intern(Class<?> raw, List<Shape> arguments) {
    return generic.computeIfAbsent(
        new Generic(raw, arguments), _ -> new Shape(this, raw, arguments));
  }

  private static Class<?> erase(Type type) {
    return switch (type) {
      case Class<?> raw -> raw;
      case ParameterizedType applied -> (Class<?>) applied.getRawType();
      case TypeVariable<?> variable -> erase(variable.getBounds()[0]);
      default -> Object.class;
    };
  }
}
