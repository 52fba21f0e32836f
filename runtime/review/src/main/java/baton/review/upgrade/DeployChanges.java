package baton.review.upgrade;

import static baton.review.upgrade.GenericTypes.nameOf;

import baton.Effect;
import baton.Entity;
import baton.abi.codec.CodecTable;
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

/**
 * Lists what a deploy changes, from the version that runs to the next. It objects to each loss of
 * data that is not among the {@link AcceptedLosses}, and records the initial values of new fields
 * in the next dictionary.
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
  private final KotlinClasses nextKotlin;
  private final StoredTypes stored;
  private final AcceptedLosses consent;
  private final Initialisers initialisers;
  private final List<String> sentences = new ArrayList<>();
  private final List<String> obstacles = new ArrayList<>();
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
    nextKotlin = nextVersion.kotlin();
    this.consent = consent;
    this.initialisers = initialisers;
    mapping = new ClassMapping(old, next);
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

  public TypeDictionary dictionary() {
    return dictionary;
  }

  public LargeInitialValues largeInitialValues() {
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

  /** A retry that gives its arguments by position would still fit, and mean something else. */
  private void checkOrder(Endpoint was, Endpoint now) {
    List<String> oldNames = was.parameters().stream().map(Member::name).toList();
    List<String> newNames = now.parameters().stream().map(Member::name).toList();
    if (oldNames.size() == newNames.size()
        && oldNames.stream()
            .anyMatch(
                name ->
                    newNames.contains(name) && newNames.indexOf(name) != oldNames.indexOf(name))) {
      obstacles.add(
          "The parameters of %s have changed places, so a call that is retried across the deploy could run with another meaning. Keep their order, or give the workflow another name."
              .formatted(nameOfWorkflow(was)));
    }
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
          "Sends new effects as %s. Keep --effect %s too, for those that are pending."
              .formatted(successor.getSimpleName(), type.getSimpleName()));
    }
    if (Record.class.isAssignableFrom(type) != Record.class.isAssignableFrom(successor)) {
      sentences.add(
          "Makes %s a %s, which may change which of its stored objects are equal."
              .formatted(nameOf(type), Record.class.isAssignableFrom(type) ? "class" : "record"));
    }
    Map<String, Field> newFields = StoredClasses.fieldsByAnyName(successor);
    Map<Field, String> sources = new HashMap<>();
    StoredClasses.fieldsOf(type)
        .forEach(
            (name, field) -> {
              Field newField = newFields.get(name);
              if (HiddenMembers.isField(name)) {
                return; // Upgrade refuses the loss of its interface.
              } else if (newField == null && FieldUses.isOuter(field.getName())) {
                return; // The edit of a method, or another target release, has removed it.
              } else if (newField == null) {
                removed(type, nameFor(type, name));
              } else if (sources.putIfAbsent(newField, name) instanceof String other) {
                merged(type, other, name);
              } else {
                kept(nameFor(type, name), field, newField);
              }
            });
    StoredClasses.fieldsOf(successor)
        .forEach(
            (name, field) -> {
              if (!sources.containsKey(field)
                  && !HiddenMembers.isField(name)
                  && !FieldUses.isOuter(field.getName())) {
                added(type, successor, name, field);
              }
            });
  }

  private void removed(Class<?> type, String field) {
    if (!stored.hasInstances(type)) {
      sentences.add("Removes %s, which was never stored.".formatted(field));
      return;
    }
    sentences.add("Drops %s, and its value in every stored object.".formatted(field));
    if (!consent.allowsDropping(field)) {
      obstacles.add(
          "%s is gone, and its stored values would be lost. If it has a new name, put @Renamed on it. To drop it for good, deploy with --drop %s."
              .formatted(field, field));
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

  private void added(Class<?> type, Class<?> successor, String name, Field field) {
    String fullName = nameFor(successor, name);
    String empty =
        !field.getType().isPrimitive()
            ? "null"
            : field.getType() == boolean.class ? "false" : "zero";
    if (!stored.hasInstances(type)) {
      sentences.add("Adds %s.".formatted(fullName));
      return;
    } else if (field.isSynthetic()
        && name.matches("(val)?\\$.*")
        && !field.isAnnotationPresent(HasInitialiser.class)) {
      obstacles.add(
          "%s now uses an enclosing object or a variable (%s), which the stored ones do not have. Leave it as it was, and add another class."
              .formatted(nameOf(type), name));
      return;
    }
    if (!field.isAnnotationPresent(HasInitialiser.class)
        && !field.getType().isPrimitive()
        && nextKotlin.layersOf(field).stream().noneMatch(KotlinType::allowsNull)
        && !consent.leftEmpty().contains(fullName)) {
      obstacles.add(
          "%s is new, and would be null in stored objects, which its type does not allow. Give it a default, or make it nullable. If no code reads it there, deploy with --leave-empty %1$s."
              .formatted(fullName));
    }
    try {
      if (field.isAnnotationPresent(HasInitialiser.class)
          && !consent.leftEmpty().contains(fullName)) {
        long bytes = recordInitialValue(type, next.retired().storedName(successor, name), field);
        if (bytes > LargeInitialValues.MOST_UNSEARCHED_BYTES && !isEntity(type)) {
          large.add(new LargeInitialValues.Added(fullName, type.getName(), bytes));
        }
        sentences.add(
            "Adds %s, which has its initial value in stored objects.".formatted(fullName));
        return;
      }
    } catch (IllegalStateException cannotRun) {
      obstacles.add(
          "%s is new, and its initialiser cannot run for stored objects, since it %s. Make the code fill the field where it finds it %s, and deploy with --leave-empty %s."
              .formatted(fullName, cannotRun.getMessage(), empty, fullName));
    }
    sentences.add("Adds %s, which is %s in stored objects.".formatted(fullName, empty));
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
        : nameOf(type).replace('$', '.') + "." + field;
  }
}
