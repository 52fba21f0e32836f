package baton.review.upgrade;

import static baton.review.upgrade.GenericTypes.nameOf;

import baton.Effect;
import baton.Entity;
import baton.abi.codec.CodecTable;
import baton.abi.codec.Constructed;
import baton.abi.codec.FromLibrary;
import baton.abi.codec.HasInitialiser;
import baton.abi.codec.ObjectVisitor;
import baton.abi.codec.StoredClasses;
import baton.abi.codec.StoredTypes;
import baton.abi.codec.TypeDictionary;
import baton.abi.codec.Unencodable;
import baton.abi.codec.ValueWriter;
import baton.steps.Limits;
import baton.steps.bytes.ByteWriter;
import baton.steps.calls.Catalogue;
import baton.steps.calls.Endpoint;
import baton.steps.calls.HiddenIndex;
import baton.steps.calls.HiddenMembers;
import baton.steps.calls.Member;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Lists what a deploy changes, from the version that runs to the next. It objects to each loss of
 * data that is not among the {@link AcceptedLosses}, and to each new field that needs a migration.
 * It records the initial values of the other new fields in the next dictionary.
 */
public final class DeployChanges {
  /** Runs the initialiser of one of the next version's fields, outside any request. */
  public interface Initialisers {
    /** Throws {@link IllegalStateException}, with the end of a sentence, if it cannot. */
    Object valueOf(Field field);
  }

  private final CodecTable old;
  private final CodecTable next;
  private final ClassMapping mapping;
  private final CodeChanges codeChanges;
  private final KotlinChanges kotlin;
  private final StoredTypes stored;
  private final AcceptedLosses consent;
  private final Initialisers initialisers;
  private final List<String> sentences = new ArrayList<>();
  private final List<String> obstacles = new ArrayList<>();
  private final List<String> templates = new ArrayList<>();
  private final List<LargeInitialValues.Added> large = new ArrayList<>();
  private TypeDictionary dictionary;

  /** The next version must already have taken over the old one's dictionary and retired fields. */
  public DeployChanges(
      Version oldVersion,
      Version nextVersion,
      BitSet storedKinds,
      AcceptedLosses consent,
      Initialisers initialisers) {
    old = oldVersion.codecs();
    next = nextVersion.codecs();

    this.consent = consent;
    this.initialisers = initialisers;
    mapping = new ClassMapping(old, next);
    kotlin = new KotlinChanges(mapping, oldVersion.kotlin(), nextVersion.kotlin());
    codeChanges = new CodeChanges(mapping, oldVersion.code(), nextVersion.code());
    stored = new StoredTypes(old, storedKinds);
    dictionary = next.dictionary();
  }

  public List<String> sentences() {
    return List.copyOf(sentences);
  }

  public List<String> obstacles() {
    return List.copyOf(obstacles);
  }

  /** For each class whose changes are refused, a migration for its author to complete. */
  public List<String> templates() {
    return List.copyOf(templates);
  }

  public TypeDictionary dictionary() {
    return dictionary;
  }

  public LargeInitialValues initialValues() {
    return new LargeInitialValues(List.copyOf(large));
  }

  public void compareWorkflows(Catalogue before, Catalogue after) {
    Map<String, String> was = signaturesOf(before);
    Map<String, String> now = signaturesOf(after);
    Set<String> names = new TreeSet<>(was.keySet());
    names.addAll(now.keySet());
    for (String name : names) {
      if (!was.containsKey(name)) {
        sentences.add("Adds the workflow %s.".formatted(name));
      } else if (!now.containsKey(name)) {
        sentences.add("Removes the workflow %s.".formatted(name));
      } else if (!was.get(name).equals(now.get(name))) {
        sentences.add("Changes the workflow %s to %s.".formatted(was.get(name), now.get(name)));
      }
    }
    Map<String, List<Endpoint>> byName =
        after.workflows().stream().collect(Collectors.groupingBy(DeployChanges::nameOfWorkflow));
    for (Endpoint old : before.workflows()) {
      byName.getOrDefault(nameOfWorkflow(old), List.of()).forEach(each -> checkOrder(old, each));
    }
  }

  /** A call that gives its arguments by position may still fit, and then must mean the same. */
  private void checkOrder(Endpoint was, Endpoint now) {
    List<String> oldNames = was.parameters().stream().map(Member::name).toList();
    List<String> newNames = now.parameters().stream().map(Member::name).toList();
    int longestCall = Math.min(oldNames.size(), newNames.size());
    if (longestCall >= Math.max(shortestCallOf(was), shortestCallOf(now))
        && IntStream.range(0, longestCall)
            .filter(place -> !oldNames.get(place).equals(newNames.get(place)))
            .anyMatch(
                place ->
                    newNames.contains(oldNames.get(place))
                        || oldNames.contains(newNames.get(place)))) {
      obstacles.add(
          "The parameters of %s have changed places, so a call that fitted the old ones, such as a retry, could run with another meaning. Keep their order and add new ones at the end, or give the workflow another name."
              .formatted(nameOfWorkflow(was)));
    }
  }

  /** A call may leave out the optional parameters at the end. */
  private static int shortestCallOf(Endpoint workflow) {
    return (int) workflow.parameters().reversed().stream().dropWhile(Member::isOptional).count();
  }

  private static Map<String, String> signaturesOf(Catalogue catalogue) {
    Map<String, String> signatures = new TreeMap<>();
    for (Endpoint workflow : catalogue.workflows()) {
      signatures.put(nameOfWorkflow(workflow), workflow.result() + " " + workflow);
    }
    return signatures;
  }

  static String nameOfWorkflow(Endpoint workflow) {
    return workflow.owner().getSimpleName() + "." + workflow.method().getName();
  }

  /**
   * Compares the fields of every stored class. That includes anonymous ones, since the digest of
   * their code does not cover what they inherit.
   */
  public void compareClasses() {
    Set<Class<?>> successors = new HashSet<>();
    for (Class<?> type : old.classes()) {
      Class<?> successor = mapping.successor(type);
      successors.add(successor);
      if (successor == null && isEntity(type)) {
        sentences.add("Removes the entity class %s.".formatted(type.getSimpleName()));
      } else if (successor != null
          && (isEntity(type) || stored.hasInstances(type))
          && codeChanges.isSameClass(type, successor)
          && !StoredWaits.isWait(type)) {
        compare(type, successor);
      }
    }
    next.classes().stream()
        .filter(type -> isEntity(type) && !successors.contains(type))
        .forEach(
            type -> sentences.add("Adds the entity class %s.".formatted(type.getSimpleName())));
  }

  /** The new name of an enum constant shows wherever it is printed. */
  public void compareConstants() {
    stored.constants().values().stream()
        .filter(Enum.class::isInstance)
        .map(constant -> (Enum<?>) constant)
        .distinct()
        .forEach(
            was -> {
              String name = ConstantChanges.nameOf(was);
              if (next.constantNamed(name) instanceof Enum<?> now
                  && !now.name().equals(was.name())) {
                sentences.add("Renames the constant %s to %s.".formatted(name, now.name()));
              }
            });
  }

  private static boolean isEntity(Class<?> type) {
    return Entity.class.isAssignableFrom(type)
        && !Modifier.isAbstract(type.getModifiers())
        && !HiddenIndex.isNode(type);
  }

  private void compare(Class<?> type, Class<?> successor) {
    if (!type.getName().equals(successor.getName())) {
      sentences.add("Renames the class %s to %s.".formatted(type.getName(), successor.getName()));
    }
    if (Effect.class.isAssignableFrom(type)
        && !type.getSimpleName().equals(successor.getSimpleName())) {
      sentences.add(
          "Sends new effects as %s. Keep the receiver of %s too, for those that are pending."
              .formatted(successor.getSimpleName(), type.getSimpleName()));
    }
    if (Record.class.isAssignableFrom(type) != Record.class.isAssignableFrom(successor)) {
      sentences.add(
          "Makes %s a %s, which may change which of its stored objects are equal."
              .formatted(nameOf(type), Record.class.isAssignableFrom(type) ? "class" : "record"));
    }
    compareFields(new ClassMigration(type, kotlin));
  }

  private void compareFields(ClassMigration change) {
    Class<?> type = change.type;
    boolean isStored = stored.hasInstances(type);
    boolean migrates = isStored && change.exists();
    boolean losesValues = false;
    Set<Field> open = new HashSet<>();
    if (migrates) {
      sentences.add(
          "Migrates each stored %s to version %d.".formatted(nameFor(type), change.nextNumber()));
    }
    Map<String, Field> newFields = StoredClasses.fieldsByAnyName(change.successor);
    Map<Field, String> sources = new HashMap<>();
    for (Map.Entry<String, Field> old : change.oldFields.entrySet()) {
      String name = old.getKey();
      Field newField = newFields.get(name);
      boolean fits = change.keptAs.containsKey(name);
      if (HiddenMembers.isField(name)
          || (newField == null && FieldUses.isOuter(old.getValue().getName()))) {
        continue; // Upgrade refuses the loss of an interface. An edit may remove an enclosing
        // object.
      } else if (migrates && !fits && change.takes(name)) {
        sentences.add("Hands %s to the migration.".formatted(nameFor(type, name)));
      } else if (migrates && change.isConstructor() && !fits && newField != null) {
        notTaken(nameFor(type, name));
      } else if (newField == null || (migrates && !fits)) {
        losesValues |= !mayRemove(type, nameFor(type, name), migrates);
      } else if (sources.putIfAbsent(newField, name) instanceof String other) {
        merged(type, other, name);
      } else {
        kept(nameFor(type, name), old.getValue(), newField);
        if (isStored && !fits && !codeChanges.isSameBuild()) {
          open.add(newField); // Upgrade objects to its type.
        }
      }
    }
    List<Field> added = new ArrayList<>();
    StoredClasses.fieldsOf(change.successor)
        .forEach(
            (name, field) -> {
              if (!sources.containsKey(field)
                  && !HiddenMembers.isField(name)
                  && !FieldUses.isOuter(field.getName())) {
                added.add(field);
                if (!isStored || change.isConstructor()) {
                  sentences.add("Adds %s.".formatted(nameFor(change.successor, name)));
                } else if (!mayAdd(change, name, field)) {
                  open.add(field);
                }
              }
            });
    if (!migrates && (losesValues || !open.isEmpty()) && canHaveMigration(change.successor)) {
      open.addAll(losesValues ? added : List.of());
      templates.add(
          "To migrate the stored objects, complete this, and put it in %s:\n%s"
              .formatted(
                  nameFor(change.successor), new MigrationTemplate(change, kotlin, open).text()));
    }
  }

  private static boolean canHaveMigration(Class<?> type) {
    return !type.isAnnotationPresent(FromLibrary.class)
        && !ClassMapping.isNumbered(type)
        && !type.getName().startsWith("baton.");
  }

  private boolean mayRemove(Class<?> type, String field, boolean migrates) {
    if (!stored.hasInstances(type)) {
      sentences.add("Removes %s, which was never stored.".formatted(field));
      return true;
    }
    sentences.add("Drops %s, and its value in every stored object.".formatted(field));
    if (!consent.allowsDropping(field)) {
      obstacles.add(
          "%s is gone, and its stored values would be lost. If it has a new name, put @Renamed on it. If they are needed, make it a parameter of %s migration. To drop it for good, deploy with --drop %1$s."
              .formatted(field, migrates ? "the" : "a"));
    }
    return consent.allowsDropping(field);
  }

  private void notTaken(String field) {
    sentences.add("Drops the value of %s in every stored object.".formatted(field));
    if (!consent.allowsDropping(field)) {
      obstacles.add(
          "%s would lose its stored values, since a migration that is a constructor makes the object anew from its parameters. Make it one of those, or write the migration as a method. To drop the values for good, deploy with --drop %1$s."
              .formatted(field));
    }
  }

  private void merged(Class<?> type, String first, String second) {
    if (stored.hasInstances(type)) {
      obstacles.add(
          "%s and %s would become one field, and the values of one would be lost. Drop that one in a deploy of its own first."
              .formatted(nameFor(type, first), nameFor(type, second)));
    }
  }

  private void kept(String name, Field was, Field now) {
    if (!was.getName().equals(now.getName())) {
      sentences.add("Renames %s to %s.".formatted(name, now.getName()));
    }
    if (!nameOf(was.getGenericType()).equals(nameOf(now.getGenericType()))) {
      sentences.add(
          "Changes the type of %s from %s to %s."
              .formatted(name, nameOf(was.getGenericType()), nameOf(now.getGenericType())));
    }
  }

  /**
   * Whether the stored objects of a class get a value for the field, by itself or from a method.
   */
  private boolean mayAdd(ClassMigration change, String name, Field field) {
    Class<?> type = change.type;
    Class<?> successor = change.successor;
    String fullName = nameFor(successor, name);
    String empty =
        !field.getType().isPrimitive()
            ? "null"
            : field.getType() == boolean.class ? "false" : "zero";
    String problem = null;
    if (field.isSynthetic() && name.matches("(val)?\\$.*") && !name.startsWith("$$delegate_")) {
      obstacles.add(
          "%s now uses an enclosing object or a variable (%s), which the stored ones do not have. Leave it as it was, and add another class."
              .formatted(nameOf(type), name));
      return true;
    } else if (field.isAnnotationPresent(Constructed.class)) {
      problem = "gets its first value from more than a simple initialiser";
    } else if (field.isAnnotationPresent(HasInitialiser.class)) {
      try {
        String storedName =
            change.exists()
                ? TypeDictionary.ADDED + name
                : next.retired().storedName(successor, name);
        long bytes = recordInitialValue(type, storedName, field);
        if (!isEntity(type)) {
          large.add(new LargeInitialValues.Added(fullName, type.getName(), bytes));
        }
        sentences.add(
            change.exists()
                ? "Adds %s.".formatted(fullName)
                : "Adds %s, which has its initial value in stored objects.".formatted(fullName));
        return true;
      } catch (IllegalStateException cannotRun) {
        problem = "its initialiser " + cannotRun.getMessage();
      }
    } else if (!field.getType().isPrimitive()
        && kotlin.next().layersOf(field).stream().noneMatch(KotlinType::allowsNull)) {
      problem = "its type does not allow null";
    }
    if (change.assigns(field)) {
      sentences.add("Adds %s.".formatted(fullName));
      return true;
    } else if (change.exists() && problem != null) {
      obstacles.add(
          "%s is new, and %s, so the migration must assign it: on every path, and before any code that may read it. It cannot be final, or a val, while that method is there."
              .formatted(fullName, problem));
      return false;
    } else if (change.exists()) {
      sentences.add("Adds %s, which is %s as the migration begins.".formatted(fullName, empty));
      return true;
    }
    boolean hasNoOtherWay = !canHaveMigration(successor);
    if (problem == null
        || successor.getName().startsWith("baton.")
        || (hasNoOtherWay && consent.allowsDropping(fullName))) {
      sentences.add("Adds %s, which is %s in stored objects.".formatted(fullName, empty));
      return true;
    }
    obstacles.add(
        "%s is new, and %s, so stored objects need a migration.%s"
            .formatted(
                fullName,
                problem,
                hasNoOtherWay
                    ? " Its class cannot have one, so leave it as it was. If no stored object of it is used any more, deploy with --drop %s."
                        .formatted(fullName)
                    : ""));
    return false;
  }

  /** Returns the size of the value. */
  private long recordInitialValue(Class<?> type, String storedName, Field field) {
    ByteWriter out = new ByteWriter();
    ValueWriter writer = new ValueWriter(next);
    try {
      writer
          .begin(out, ObjectVisitor.PLAIN, Limits.DEFAULT.valueBytes())
          .forStorage()
          .writeValue(initialisers.valueOf(field));
    } catch (Unencodable problem) {
      throw new IllegalStateException(
          "gives what cannot be stored: " + problem.getMessage(), problem);
    }
    dictionary =
        dictionary.withInitialValue(
            stored.layoutsOf(type), storedName, out.toByteArray(), next.storedNumbers());
    return writer.sizeBytes();
  }

  /** With no dollar sign, so that it can be typed into a shell. */
  static String nameFor(Class<?> type, String field) {
    return StoredWaits.isWait(type)
        ? StoredWaits.describe(type, field)
        : nameFor(type) + "." + field;
  }

  static String nameFor(Class<?> type) {
    return nameOf(type).replace('$', '.');
  }
}
