package baton.steps.codec;

import baton.Entity;
import baton.Renamed;
import baton.steps.Lambda;
import baton.steps.codec.Description.Sort;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.lang.reflect.GenericArrayType;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.lang.reflect.WildcardType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;

/**
 * Compares two versions of an application, following the types of the fields that survive from
 * every entity class. It judges what could have been stored, without looking at what was.
 */
public final class Upgrade {
  /** Each may widen to any after it without losing a digit. */
  private static final List<List<Class<?>>> WIDENINGS =
      List.of(
          List.of(byte.class, short.class, int.class, long.class),
          List.of(char.class, int.class, double.class),
          List.of(byte.class, short.class, float.class, double.class));

  private static final List<Class<?>> ORDERING =
      List.of(
          Comparator.class,
          Function.class,
          ToIntFunction.class,
          ToLongFunction.class,
          ToDoubleFunction.class);

  private final Catalog old;
  private final Catalog next;
  private final OrderChanges orderChanges;
  private final Set<Class<?>> checked = new HashSet<>();
  private final Set<String> obstacles = new LinkedHashSet<>();

  private Upgrade(Catalog old, Orders oldOrders, Catalog next, Orders nextOrders) {
    this.old = old;
    this.next = next;
    orderChanges = new OrderChanges(old, oldOrders, next, nextOrders, this::successor);
  }

  public static List<String> obstacles(
      Catalog old, Orders oldOrders, Catalog next, Orders nextOrders) {
    Upgrade upgrade = new Upgrade(old, oldOrders, next, nextOrders);
    old.classes().stream()
        .filter(Entity.class::isAssignableFrom)
        .forEach(type -> upgrade.checkClass(type, "the cluster"));
    return List.copyOf(upgrade.obstacles);
  }

  /** The same class in the new version, or null. */
  private Class<?> successor(Class<?> type) {
    if (type.isArray()) {
      Class<?> component = successor(type.componentType());
      return component == null ? null : component.arrayType();
    } else if (!old.classes().contains(type)) {
      return type;
    }
    boolean isEntity = Entity.class.isAssignableFrom(type);
    return next.classes().stream()
        .filter(
            each ->
                isEntity && Entity.class.isAssignableFrom(each)
                    ? each.getSimpleName().equals(type.getSimpleName())
                    : Catalog.namesOf(each).contains(type.getName()))
        .findFirst()
        .orElse(null);
  }

  private void checkClass(Class<?> type, String holder) {
    boolean isAbstract = Modifier.isAbstract(type.getModifiers()) && !type.isEnum();
    boolean isConstantBody = Enum.class.isAssignableFrom(type) && !type.isEnum();
    if (isAbstract || isConstantBody || !checked.add(type)) {
      return;
    }
    Class<?> successor = successor(type);
    if (successor == null || (Modifier.isAbstract(successor.getModifiers()) && !type.isEnum())) {
      String fix =
          Entity.class.isAssignableFrom(type) || isNumbered(type)
              ? "Keep it."
              : "Keep it, or put @Renamed(\"" + type.getName() + "\") on its successor.";
      obstacles.add(describe(type) + " is gone, but " + holder + " may hold one. " + fix);
    } else if (!familyOf(type).equals(familyOf(successor))) {
      obstacles.add(
          "%s was %s and is now %s, so the ones in %s cannot be read. Add a new class instead."
              .formatted(describe(type), familyOf(type), familyOf(successor), holder));
    } else if (isNumbered(type) && !siblings(old, type).equals(siblings(next, successor))) {
      obstacles.add(
          "%s may be in %s, and is known only by its place among its neighbours, which have changed. Leave them as they were."
              .formatted(describe(type), holder));
    } else if (!type.isEnum()) {
      checkFields(type, successor);
    }
  }

  private void checkFields(Class<?> type, Class<?> successor) {
    Map<String, Field> newFields = Migration.fieldsByAnyName(successor);
    Layout.fieldsOf(type)
        .forEach(
            (name, field) -> {
              Field newField = newFields.get(name);
              String holder = nameOf(type) + "." + name;
              if (newField != null && !fits(field.getGenericType(), newField.getGenericType())) {
                obstacles.add(
                    "The type of %s was %s and is now %s. Give the new field another name, and fill it from the old one."
                        .formatted(
                            holder,
                            nameOf(field.getGenericType()),
                            nameOf(newField.getGenericType())));
              } else if (newField != null) {
                checkContents(field.getGenericType(), newField.getGenericType(), field, holder);
              }
            });
    checkOldNames(type, newFields);
    if (type.getGenericSuperclass() instanceof ParameterizedType base
        && BuiltIns.baseTagOf(type) != 0) {
      Arrays.stream(base.getActualTypeArguments())
          .forEach(argument -> checkContents(argument, argument, null, nameOf(type)));
    }
  }

  /** An object is stored under the names of its last write, which may be many deploys ago. */
  private void checkOldNames(Class<?> type, Map<String, Field> newFields) {
    Map<String, Field> byAnyName = Migration.fieldsByAnyName(type);
    Layout.fieldsOf(type)
        .forEach(
            (name, field) -> {
              Field newField = newFields.get(name);
              for (String oldName : Migration.oldNames(field.getAnnotation(Renamed.class))) {
                if (newField != null
                    && field.equals(byAnyName.get(oldName))
                    && !newField.equals(newFields.get(oldName))) {
                  obstacles.add(
                      "%s.%s may still be stored as %s. Keep that name in its @Renamed, and give it to no other field."
                          .formatted(nameOf(type), name, oldName));
                }
              }
            });
  }

  /** Checks every class and constant that a field of this type may hold. */
  private void checkContents(Type was, Type now, Field field, String holder) {
    List<Type> arguments = argumentsOf(was);
    for (int i = 0; i < arguments.size(); i++) {
      List<Type> newArguments = argumentsOf(now);
      checkContents(
          arguments.get(i),
          i < newArguments.size() ? newArguments.get(i) : Object.class,
          field,
          holder);
    }
    Class<?> raw = erase(was);
    if (was instanceof TypeVariable<?> || raw.isArray() || raw.isPrimitive()) {
      return;
    }
    for (Class<?> type : old.classes()) {
      if (mayBeHeld(type, raw, field)) {
        checkClass(type, holder);
        Class<?> successor = successor(type);
        if (raw.isAssignableFrom(type) && successor != null && !isSupertype(now, raw, successor)) {
          obstacles.add(describe(type) + " may be in " + holder + ", but no longer fits there.");
        }
      }
    }
    checkConstants(raw, holder);
    checkOrder(was, field, holder);
  }

  private void checkOrder(Type declared, Field field, String holder) {
    for (String name : orderChanges.within(erase(declared), keyOf(declared), field)) {
      obstacles.add(
          "%s has changed how it compares, but %s may be stored in its old order. Leave it as it was, and fill a new field that has the new order."
              .formatted(describe(name), holder));
    }
  }

  /** What a collection of this type would be sorted by. A set of entries is a view of a map. */
  private static Class<?> keyOf(Type collection) {
    Type first = argumentsOf(collection).stream().findFirst().orElse(Object.class);
    return erase(first) == Map.Entry.class ? keyOf(first) : erase(first);
  }

  private String describe(String className) {
    Class<?> type = old.classNamed(className);
    return type == Object.class ? "The constant " + className : describe(type);
  }

  private boolean isSupertype(Type now, Class<?> was, Class<?> successor) {
    return erase(now).isAssignableFrom(successor)
        || (was != Object.class && erase(now).isPrimitive());
  }

  /**
   * A lambda is taken to be stored only where the field's type names its interface, or where it may
   * be the comparator that a sorted collection was given as its holder was made.
   */
  private static boolean mayBeHeld(Class<?> type, Class<?> declared, Field field) {
    if (!Lambda.class.isAssignableFrom(type)) {
      return declared.isAssignableFrom(type)
          && (declared != Object.class
              || (Coded.class.isAssignableFrom(type) || type.isEnum()) && !isNumbered(type));
    }
    boolean isSorted =
        OrderChanges.SORTED.stream()
                .anyMatch(sorted -> declared != Object.class && declared.isAssignableFrom(sorted))
            && ORDERING.stream().anyMatch(each -> each.isAssignableFrom(type));
    return (declared != Object.class && declared.isAssignableFrom(type))
        || (isSorted
            && field != null
            && type.getName().startsWith(field.getDeclaringClass().getName() + "$$Lambda$new$"));
  }

  private void checkConstants(Class<?> declared, String holder) {
    old.constantNames()
        .forEach(
            (name, value) -> {
              boolean mayBeHeld =
                  declared.isInstance(value) && (declared != Object.class || value instanceof Enum);
              if (mayBeHeld
                  && !next.has(Sort.CONSTANT, name)
                  && successor(classOf(value)) != null) {
                obstacles.add(
                    "The constant %s is gone, but %s may hold it. Keep it, or put @Renamed on its successor."
                        .formatted(name, holder));
              }
            });
  }

  private static Class<?> classOf(Object value) {
    return value instanceof Enum<?> constant ? constant.getDeclaringClass() : value.getClass();
  }

  private boolean fits(Type was, Type now) {
    Class<?> from = erase(was);
    Class<?> to = erase(now);
    if (from.isPrimitive()) {
      return from == to
          || to.isAssignableFrom(MethodType.methodType(from).wrap().returnType())
          || WIDENINGS.stream()
              .anyMatch(row -> row.contains(from) && row.indexOf(from) < row.indexOf(to));
    }
    Class<?> successor = successor(from);
    if (successor == null || !to.isAssignableFrom(successor)) {
      // A class that is gone is reported as such, if anything of it could have been stored.
      return successor == null && !to.isPrimitive() && !to.getModule().isNamed();
    }
    List<Type> arguments = argumentsOf(was);
    List<Type> newArguments = argumentsOf(now);
    for (int i = 0; i < Math.min(arguments.size(), newArguments.size()); i++) {
      if (!fits(arguments.get(i), newArguments.get(i))) {
        return false;
      }
    }
    return true;
  }

  private static List<Type> argumentsOf(Type type) {
    return switch (type) {
      case ParameterizedType applied -> List.of(applied.getActualTypeArguments());
      case GenericArrayType array -> List.of(array.getGenericComponentType());
      case WildcardType wildcard -> argumentsOf(wildcard.getUpperBounds()[0]);
      case Class<?> raw when raw.isArray() -> List.of(raw.componentType());
      default -> List.of();
    };
  }

  private static Class<?> erase(Type type) {
    return switch (type) {
      case ParameterizedType applied -> (Class<?>) applied.getRawType();
      case GenericArrayType array -> erase(array.getGenericComponentType()).arrayType();
      case WildcardType wildcard -> erase(wildcard.getUpperBounds()[0]);
      case TypeVariable<?> variable -> erase(variable.getBounds()[0]);
      default -> (Class<?>) type;
    };
  }

  /** Classes of one family are stored alike, apart from their fields. */
  private static String familyOf(Class<?> type) {
    if (Entity.class.isAssignableFrom(type)) {
      return "an entity";
    } else if (type.isEnum() || Throwable.class.isAssignableFrom(type)) {
      return type.isEnum() ? "an enum" : "an exception";
    }
    Class<?> base = type;
    while (BuiltIns.baseTagOf(base) != 0 && !base.getName().startsWith("baton.steps.")) {
      base = base.getSuperclass();
    }
    return base == type ? "a plain class or record" : "a " + base.getSimpleName();
  }

  private static boolean isNumbered(Class<?> type) {
    return Lambda.class.isAssignableFrom(type) || type.isAnonymousClass();
  }

  /** What can be seen of each class that is numbered along with this one. */
  private static List<String> siblings(Catalog catalog, Class<?> type) {
    String prefix = type.getName().replaceFirst("[0-9]+$", "");
    List<String> shapes = new ArrayList<>();
    for (Class<?> each : catalog.classes()) {
      if (each.getName().replaceFirst("[0-9]+$", "").equals(prefix)
          && !each.getName().equals(prefix)) {
        List<String> interfaces = Arrays.stream(each.getInterfaces()).map(Class::getName).toList();
        shapes.add(each.getSuperclass().getName() + interfaces + Layout.fieldsOf(each).keySet());
      }
    }
    return shapes;
  }

  private static String describe(Class<?> type) {
    return Lambda.class.isAssignableFrom(type)
        ? "A lambda in " + nameOf(type).replaceFirst("\\$\\$Lambda\\$(.*)\\$[0-9]+$", ".$1")
        : (type.isAnonymousClass() ? "The anonymous class " : "The class ") + nameOf(type);
  }

  private static String nameOf(Type type) {
    return type.getTypeName().replaceAll("([a-z_][a-z_0-9]*\\.)+", "");
  }
}
