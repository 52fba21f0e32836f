package baton.review.upgrade;

import static java.nio.charset.StandardCharsets.US_ASCII;

import baton.Abort;
import baton.abi.JdkNames;
import baton.abi.codec.HasInitialiser;
import baton.abi.codec.StoredClasses;
import baton.abi.codec.StoredTypes;
import baton.abi.codec.ValueRecord;
import baton.abi.journal.Tracked;
import baton.abi.util.PriorityQueue;
import baton.abi.values.Context;
import baton.steps.Limits;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.zone.ZoneRules;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks that a deploy leaves alone the constants that stored state refers to. A constant is stored
 * as its name, and a part of one as that name and its place in a walk of the constant. An edit may
 * give that name or place to another value, and only the contents can show it.
 */
final class ConstantChanges {
  /** It shows an encoder's alphabet, its padding and its lines. */
  private static final byte[] BASE64_SAMPLE = "???".repeat(1_000).concat("?").getBytes(US_ASCII);

  /**
   * @param isMade whether {@code was} is part of a migration's result, and not of an old constant
   */
  private record Pair(Object was, Object now, boolean isMade) {}

  private final ClassMapping mapping;
  private final CodeChanges code;
  private final KotlinChanges kotlin;
  private final StoredTypes stored;
  private final boolean comparesProperties;
  private final boolean runsMigrations;
  private final Map<Object, List<String>> oldNames;
  private final Map<Object, List<String>> newNames;
  private final Deque<Pair> open = new ArrayDeque<>();

  /** The pairs that are alike or are being compared, so that a cycle ends. */
  private final Map<Object, Object> paired = new IdentityHashMap<>();

  /** Whether the pair that is being compared is part of a migration's result. */
  private boolean isInResult;

  /** The class whose migration could not be run on the constant in hand, or null. */
  private Class<?> untried;

  ConstantChanges(
      ClassMapping mapping, CodeChanges code, KotlinChanges kotlin, StoredTypes stored) {
    this(mapping, code, kotlin, stored, true, false);
  }

  private ConstantChanges(
      ClassMapping mapping,
      CodeChanges code,
      KotlinChanges kotlin,
      StoredTypes stored,
      boolean comparesProperties,
      boolean runsMigrations) {
    this.runsMigrations = runsMigrations;
    this.comparesProperties = comparesProperties;
    this.mapping = mapping;
    this.code = code;
    this.kotlin = kotlin;
    this.stored = stored;
    oldNames = mapping.old().allNamesOfConstants();
    newNames = mapping.next().allNamesOfConstants();
  }

  /**
   * Compares the constants that code reads. A singleton's properties are left out, since each is a
   * static of its own, which counts only if that code reads it too.
   */
  ConstantChanges forCode() {
    return new ConstantChanges(mapping, code, kotlin, stored, false, false);
  }

  /** Compares each old constant as its class's migration would leave it. */
  ConstantChanges asMigrated() {
    return new ConstantChanges(mapping, code, kotlin, stored, true, true);
  }

  List<String> obstacles(DroppedValues dropped) {
    List<String> obstacles = new ArrayList<>();
    Map<Object, String> successors = new IdentityHashMap<>();
    stored
        .constants()
        .forEach(
            (name, was) -> {
              untried = null;
              Object now = mapping.next().constantNamed(name);
              if (dropped.includeAllOf(name, was)) {
                if (mapping.next().constantNames().get(name) == null || !areAlike(was, now)) {
                  dropped.noteChanged(name);
                }
              } else if (now == null
                  && was instanceof Enum<?> constant
                  && new EnumChanges(mapping).isMigrated(constant.getDeclaringClass())) {
                dropped.noteChanged(name);
              } else if (now == null || !areAlike(was, now)) {
                obstacles.add(describeChange(name, was, now));
              } else if (rivalOf(was, now) instanceof String rival) {
                obstacles.add(
                    "The constants %s and %s were one object, and nothing shows which of them the stored objects mean. Leave them as they were, and add another constant."
                        .formatted(name, rival));
              } else if (successors.putIfAbsent(now, name) instanceof String other
                  && stored.constants().get(other) != was) {
                obstacles.add(
                    "The constants %s and %s would become one, but a stored set or map may hold both. Keep both."
                        .formatted(other, name));
              }
            });
    return obstacles;
  }

  /**
   * Another name of the old constant that now leads to another object which is just as alike, or
   * null. It is no rival if only that name has moved, to an object that was there before.
   */
  private String rivalOf(Object was, Object now) {
    return oldNames.getOrDefault(was, List.of()).stream()
        .sorted()
        .filter(
            name ->
                mapping.next().constantNamed(name) instanceof Object other
                    && other != now
                    && (wasAnother(now, was) || !wasAnother(other, was))
                    && areAlike(was, other))
        .findFirst()
        .orElse(null);
  }

  /** Whether one of the names of the new constant belonged to another than the old one. */
  private boolean wasAnother(Object now, Object was) {
    return newNames.getOrDefault(now, List.of()).stream()
        .map(mapping.old()::constantNamed)
        .anyMatch(each -> each != null && each != was);
  }

  /** No code can read a field that is gone, but whoever deploys should know. */
  List<String> removedEnumFields() {
    Set<String> sentences = new TreeSet<>();
    for (Object constant : stored.constants().values()) {
      if (constant instanceof Enum<?> was && successorOf(was) instanceof Object now) {
        Set<String> kept = StoredClasses.fieldsByAnyName(now.getClass()).keySet();
        StoredClasses.fieldsOf(was.getClass()).keySet().stream()
            .filter(field -> !kept.contains(field))
            .forEach(
                field ->
                    sentences.add(
                        "Removes %s.%s, for the stored objects that hold its constants too."
                            .formatted(was.getDeclaringClass().getName(), field)));
      }
    }
    return List.copyOf(sentences);
  }

  private String describeChange(String name, Object was, Object now) {
    if (untried != null) {
      return "Stored objects hold the constant %s, and the migration of %s fails on it, or takes a part of it that the review cannot copy. Correct the migration, or add the new fields in one deploy and --drop the old ones in the next."
          .formatted(name, DeployChanges.nameFor(untried));
    } else if (name.contains("#")) {
      return "Stored objects refer to parts of the constant %s by their places in it, and one of those has moved, changed or gone. Leave them as they were, and add to its end or add another constant."
          .formatted(name.substring(0, name.indexOf('#')));
    } else if (was instanceof Enum<?> constant && now != null && successorOf(constant) == now) {
      return "The fields of %s have changed, and the stored objects that hold it would change with them. Leave them as they were, and add another constant, or put @Renamed on a field that has a new name. Have a method work out what you mean to edit."
          .formatted(nameOf(constant));
    } else if (was instanceof Enum<?> constant && successorOf(constant) != null) {
      return "The constant %s may still be stored as %s. Keep that name in its @Renamed, and give it to no other constant."
          .formatted(nameOf(constant), name);
    } else if (now == null || was instanceof Enum) {
      return "The constant %s is gone, but stored objects may hold it. Keep it%s, or put @Renamed on its successor."
          .formatted(
              was instanceof Enum<?> constant ? nameOf(constant) : name,
              was instanceof Enum ? "" : " in a class that the code still uses");
    }
    if (now.getClass() == mapping.successor(was.getClass())
        && mapping.isOld(was.getClass())
        && migrationOf(was.getClass()) != null) {
      return "The constant %s is not what its class's migration makes of the old one, and the stored objects that hold it would change with it. Give it those values, and add another constant for new ones."
          .formatted(name);
    } else if (!SingletonProperties.of(was, kotlin).isEmpty()) {
      return "The constant %s has changed in its properties, and the stored objects that hold it would change with it. Leave them as they were, and add another object, or put @Renamed on a property that has a new name. Have a getter work out what you mean to edit."
          .formatted(name);
    }
    return "The constant %s has changed, and the stored objects that hold it would change with it. Leave it as it was, and add another constant."
        .formatted(name);
  }

  Object successorOf(Enum<?> constant) {
    return mapping.next().constantNamed(nameOf(constant));
  }

  static String nameOf(Enum<?> constant) {
    return constant.getDeclaringClass().getName() + "." + constant.name();
  }

  /** False also if a method of the application's throws, which it may for any constant. */
  boolean areSurelyAlike(Object was, Object now) {
    Context.current().meter.begin(Limits.DEFAULT);
    try {
      return areAlike(was, now);
    } catch (RuntimeException | Abort incomparable) {
      return drain(false);
    }
  }

  /** Whether a stored copy of the old constant is read as an object that is like the new one. */
  boolean isReadAs(Object was, Object now) {
    paired.clear();
    return areSurelyAlike(was, now)
        && paired.entrySet().stream()
            .filter(pair -> pair.getKey() instanceof ValueRecord)
            .allMatch(
                pair ->
                    newFields(pair.getKey(), pair.getValue()).stream()
                        .allMatch(field -> isAsInACopy(field, pair.getValue())));
  }

  private static boolean isAsInACopy(Field added, Object constant) {
    Object empty = Array.get(Array.newInstance(added.getType(), 1), 0);
    return added.isAnnotationPresent(HasInitialiser.class)
        || Objects.equals(empty, StoredClasses.read(added, constant));
  }

  private boolean areAlike(Object was, Object now) {
    isInResult = false;
    return drain(matches(was, now));
  }

  /** Compares the pairs that are queued, unless a difference has been found already. */
  private boolean drain(boolean isAlikeSoFar) {
    boolean isAlike = isAlikeSoFar;
    while (isAlike && !open.isEmpty()) {
      Pair pair = open.remove();
      isInResult = pair.isMade;
      isAlike = matches(pair.was, pair.now);
    }
    if (!isAlike) {
      paired.clear();
      open.clear();
    }
    return isAlike;
  }

  /** Compares the two objects themselves, and queues what they hold. */
  private boolean matches(Object was, Object now) {
    if (was == null || now == null || was == now) {
      return was == now;
    } else if (paired.put(was, now) == now) {
      return true;
    } else if (was instanceof Enum<?> constant) {
      return successorOf(constant) == now && pairFields(was, now);
    } else if (was instanceof Class<?> type) {
      return mapping.successor(type) == now;
    }
    Class<?> type = was.getClass();
    if (mapping.isOld(type)) {
      return code.isSameClass(type, now.getClass())
          && (migrationOf(type) instanceof ClassMigration change
              ? pairMigrated(change, was, now)
              : pairFields(was, now))
          && (!comparesProperties || pairProperties(was, now))
          && ((StoredClasses.standInBeneath(type) == null && !(was instanceof Throwable))
              || pairAll(elementsOf(was), elementsOf(now)));
    } else if (StoredClasses.isOwn(type)) { // A migration has made it.
      return type == now.getClass()
          && pairEach(was, now)
          && pairAll(elementsOf(was), elementsOf(now));
    } else if (isInResult && areCollectionsOfOneKind(was, now)) {
      return pairAll(elementsOf(was), elementsOf(now));
    } else if (type.isArray()
        ? (isInResult ? type : mapping.successor(type)) != now.getClass()
        : !jdkNameOf(was).equals(jdkNameOf(now))) {
      return false;
    } else if (elementsOf(was) instanceof List<?> elements) {
      return pairAll(elements, elementsOf(now));
    } else if (type.getName().startsWith("baton.abi.") && textOf(was).isEmpty()) {
      return type == now.getClass() && pairAll(fieldsOfStandIn(was), fieldsOfStandIn(now));
    } else if (mapping.old().capturesOf(was) instanceof List<?> captures) {
      // One of the JDK's functions. Each place that makes one has a class of its own.
      return type == now.getClass()
          && textOf(was).equals(textOf(now))
          && pairCaptures(captures, mapping.next().capturesOf(now));
    }
    // A stand-in equals the constant that has its name, whatever they hold.
    return (!(was instanceof Tracked) && was.equals(now)) || textOf(was).equals(textOf(now));
  }

  /** A migration may build its collections in another way than the constant's initialiser. */
  private static boolean areCollectionsOfOneKind(Object first, Object second) {
    return Stream.of(List.class, Set.class, Map.class)
        .anyMatch(kind -> kind.isInstance(first) && kind.isInstance(second));
  }

  /** An earlier compiler may have noted fewer. Then only the same class files show no change. */
  private boolean pairCaptures(List<?> was, List<?> now) {
    return now == null || was.size() == now.size() ? pairAll(was, now) : code.isSameBuild();
  }

  /** Null unless the constants of that class are to be compared as they would be migrated. */
  private ClassMigration migrationOf(Class<?> type) {
    ClassMigration change =
        runsMigrations && mapping.successor(type) != null ? new ClassMigration(type, kotlin) : null;
    return change != null && change.exists() ? change : null;
  }

  /** All of the migration's result must be like the new constant, even the fields that it adds. */
  private boolean pairMigrated(ClassMigration change, Object was, Object now) {
    MigratedConstants migration = new MigratedConstants(kotlin, change, was, now);
    if (!(migration.result().orElse(null) instanceof Object result)) {
      untried = change.successor;
      return false;
    }
    Map<String, Field> newFields = StoredClasses.fieldsOf(change.successor);
    for (Map.Entry<String, String> kept : change.keptAs.entrySet()) {
      if (migration.borrows(kept.getKey())
          && !pairValues(
              change.oldFields.get(kept.getKey()), was, newFields.get(kept.getValue()), now)) {
        return false;
      }
    }
    return pairEach(result, now);
  }

  /** For two objects of one class, of which a migration has made the first. */
  private boolean pairEach(Object first, Object second) {
    StoredClasses.fieldsOf(first.getClass())
        .values()
        .forEach(
            field ->
                open.add(
                    new Pair(
                        StoredClasses.read(field, first),
                        StoredClasses.read(field, second),
                        true)));
    return true;
  }

  /** A new field takes nothing away. One that is gone does, unless the deploy says it drops it. */
  private boolean pairFields(Object was, Object now) {
    Map<String, Field> newFields = StoredClasses.fieldsByAnyName(now.getClass());
    for (Map.Entry<String, Field> entry : StoredClasses.fieldsOf(was.getClass()).entrySet()) {
      Field field = entry.getValue();
      Field newField = newFields.get(entry.getKey());
      if (field.isSynthetic() && !entry.getKey().contains("$")) {
        continue;
      } else if (newField != null) {
        if (!pairValues(field, was, newField, now)) {
          return false;
        }
      } else if (was instanceof Enum
          ? !newFields(was, now).isEmpty()
          : !stored.hasInstances(was.getClass())) {
        return false;
      }
    }
    return true;
  }

  private boolean pairValues(Field field, Object was, Field newField, Object now) {
    Object value = StoredClasses.read(field, was);
    open.add(new Pair(widened(value, field, newField), StoredClasses.read(newField, now), false));
    return code.isSameBuild() || kotlin.keepsValueClasses(field, newField);
  }

  /**
   * As with an enum's fields, properties may be added or removed. Both at once may be one property
   * under another name and with another value. One that moves to a superclass becomes a field.
   */
  private boolean pairProperties(Object was, Object now) {
    List<Field> unmatched = new ArrayList<>(SingletonProperties.of(now, kotlin));
    unmatched.addAll(newFields(was, now));
    boolean isAnyGone = false;
    for (Field property : SingletonProperties.of(was, kotlin)) {
      Optional<Field> successor = SingletonProperties.successorOf(property, unmatched);
      isAnyGone |= successor.isEmpty();
      successor.ifPresent(unmatched::remove);
      if (successor.isPresent() && !pairValues(property, was, successor.get(), now)) {
        return false;
      }
    }
    return !isAnyGone || unmatched.isEmpty();
  }

  /** Each may be one that is gone, under another name and with another value. */
  private static List<Field> newFields(Object was, Object now) {
    Map<String, Field> byAnyName = StoredClasses.fieldsByAnyName(now.getClass());
    List<Field> fields = new ArrayList<>(StoredClasses.fieldsOf(now.getClass()).values());
    StoredClasses.fieldsOf(was.getClass()).keySet().stream()
        .map(byAnyName::get)
        .forEach(fields::remove);
    return fields;
  }

  private Object widened(Object value, Field field, Field newField) {
    if (!field.getType().isPrimitive()
        || !mapping.fits(DeclaredType.of(field.getType()), DeclaredType.of(newField.getType()))) {
      return value;
    }
    Object cell = Array.newInstance(newField.getType(), 1);
    Array.set(cell, 0, value);
    return Array.get(cell, 0);
  }

  private boolean pairAll(List<?> was, List<?> now) {
    if (was == null || now == null || was.size() != now.size()) {
      return was == null && now == null;
    }
    for (int i = 0; i < was.size(); i++) {
      open.add(new Pair(was.get(i), now.get(i), isInResult));
    }
    return true;
  }

  /** Null unless it is a container. */
  private static List<?> elementsOf(Object value) {
    return switch (value) {
      case SortedSet<?> set -> Arrays.asList(set.comparator(), new ArrayList<>(set));
      case PriorityQueue<?> queue -> Arrays.asList(queue.comparator(), new ArrayList<>(queue));
      case Collection<?> collection -> new ArrayList<>(collection);
      case Map<?, ?> map ->
          Arrays.asList(
              map instanceof SortedMap<?, ?> sorted ? sorted.comparator() : null,
              new ArrayList<>(map.keySet()),
              new ArrayList<>(map.values()));
      case Map.Entry<?, ?> entry -> Arrays.asList(entry.getKey(), entry.getValue());
      case Optional<?> optional -> optional.stream().toList();
      case Throwable thrown ->
          Arrays.asList(thrown.getMessage(), thrown.getCause(), List.of(thrown.getSuppressed()));
      case Base64.Encoder encoder -> List.of(encoder.encodeToString(BASE64_SAMPLE));
      case Base64.Decoder decoder ->
          List.of(decoder == Base64.getDecoder(), decoder == Base64.getUrlDecoder());
      case ZoneRules rules ->
          List.of(
              rules.getOffset(Instant.EPOCH), rules.getTransitions(), rules.getTransitionRules());
      case Pattern pattern -> List.of(pattern.pattern(), pattern.flags());
      case DateTimeFormatter format ->
          Arrays.asList(
              format.toString(),
              format.getLocale(),
              format.getZone(),
              format.getChronology(),
              format.getDecimalStyle(),
              String.valueOf(format.getResolverStyle()));
      case Object array when array.getClass().isArray() ->
          IntStream.range(0, Array.getLength(array)).mapToObj(i -> Array.get(array, i)).toList();
      default -> null;
    };
  }

  /** Such as the parts of a composed comparator. The mark says only where the object lies. */
  private static List<Object> fieldsOfStandIn(Object value) {
    List<Object> values = new ArrayList<>();
    for (Class<?> type = value.getClass();
        !type.getModule().isNamed();
        type = type.getSuperclass()) {
      Arrays.stream(type.getDeclaredFields())
          .filter(each -> !Modifier.isStatic(each.getModifiers()) && !each.getName().equals("mark"))
          .forEach(each -> values.add(StoredClasses.read(each, value)));
    }
    return values;
  }

  private static String jdkNameOf(Object value) {
    return JdkNames.nameForPeople(value.getClass()).replaceFirst("/0x.*", "");
  }

  /** Empty if it has only the default text, and without the identity hashes of any lambdas. */
  private static String textOf(Object value) {
    String text = value.toString();
    return text.startsWith(value.getClass().getName() + "@")
        ? ""
        : value instanceof Record ? text.replaceAll("@[0-9a-f]+", "") : text;
  }
}
