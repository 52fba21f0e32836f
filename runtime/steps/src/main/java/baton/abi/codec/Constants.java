package baton.abi.codec;

import baton.Renamed;
import baton.abi.journal.MarkWord;
import baton.abi.journal.Tracked;
import baton.steps.release.CompilerRelease;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Finds the constants: all the objects that the application's statics hold. Every worker has its
 * own, and shares them among its entities, so they are frozen. They are not copied into messages or
 * stored state, but written by name. The name is that of the static field, plus a number for an
 * object that lies beneath it. Every record has a name and a number, whether or not this version
 * observes its identity.
 */
final class Constants {
  private static final int MOST_ROUNDS = 10;

  /**
   * An object beneath a static.
   *
   * @param place its number in the walk. Objects of the classes that began as value records are
   *     counted apart, so that neither adding one nor giving it an identity moves any other
   * @param rank its number if those with an identity are counted first. Frozen marks are made from
   *     this, and so are the names in a jar from before 0.3.1
   */
  private record Part(Object value, String place, int rank) {
    static List<Part> numbered(List<Object> walked, CodecTable codecs) {
      List<String> places = new ArrayList<>();
      int records = 0;
      int others = 0;
      for (Object value : walked) {
        places.add(codecs.beganAsValueRecord(value.getClass()) ? "r" + records++ : "" + others++);
      }
      List<Part> parts = new ArrayList<>();
      IntStream.range(0, walked.size())
          .boxed()
          .sorted(Comparator.comparing(i -> walked.get(i) instanceof ValueRecord))
          .forEachOrdered(i -> parts.add(new Part(walked.get(i), places.get(i), parts.size())));
      return parts;
    }

    boolean hasIdentity() {
      return !(value instanceof ValueRecord);
    }
  }

  private final CodecTable codecs;
  private final StaticContents contents;

  private final Set<Object> named = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Map<String, String> presentNames = new HashMap<>();

  private Constants(CodecTable codecs) {
    this.codecs = codecs;
    contents = new StaticContents(codecs);
  }

  /**
   * A jar from before 0.3.1 numbers the objects beneath a static in another way. For such a jar
   * this returns the name that later ones have for each of its names.
   */
  static Map<String, String> register(
      CodecTable codecs, List<Class<?>> classes, ConstantEvaluator evaluator) {
    Constants constants = new Constants(codecs);
    List<Field> statics = classes.stream().flatMap(type -> staticsOf(type).stream()).toList();
    for (Field field : statics) {
      if (field.isEnumConstant() || isSingleton(field)) {
        constants.addNames(StoredClasses.read(field, null), namesOf(field));
      }
    }
    statics.forEach(constants::add);
    constants.evaluateLazyOnes(evaluator);
    return constants.presentNames;
  }

  /**
   * Evaluates the lazy values among the constants. One may need the value of another, or have a
   * lazy value inside its own, so this repeats until nothing changes.
   */
  private void evaluateLazyOnes(ConstantEvaluator evaluator) {
    Set<String> done = new HashSet<>();
    for (int round = 0, known = -1; round < MOST_ROUNDS && known < done.size(); round++) {
      known = done.size();
      new TreeMap<>(codecs.constantNames())
          .forEach(
              (name, constant) -> {
                if (evaluator.mayBeLazy(constant)
                    && !done.contains(name)
                    && evaluate(name, constant, evaluator)) {
                  done.add(name);
                }
              });
    }
  }

  /**
   * Calls a lazy value's getter, and keeps the result if that is safe: the getter must change
   * nothing but its own object, and a second call must change nothing and return the same. Then so
   * does every later call, whichever request makes it. Otherwise the object is put back as it was,
   * and a request that calls the getter aborts at its write.
   */
  private boolean evaluate(String name, Object lazy, ConstantEvaluator evaluator) {
    Map<String, Field> fields = StoredClasses.fieldsOf(lazy.getClass());
    List<Object> before = valuesOf(fields, lazy);
    if (StaticContents.mutableIn(lazy, codecs) != null) {
      return false;
    }
    long mark = MarkWord.of(lazy);
    MarkWord.thaw(lazy, 0);
    Object value = evaluator.valueOf(lazy);
    MarkWord.set(lazy, mark);
    List<Object> after = valuesOf(fields, lazy);
    if (IntStream.range(0, after.size()).allMatch(i -> isSame(before.get(i), after.get(i)))) {
      return value != ConstantEvaluator.FAILED;
    }
    evaluator.setEvaluated(lazy, true);
    List<Object> made =
        new StaticContents(codecs)
            .beneath(lazy).stream()
                .filter(each -> !codecs.isConstant(each) && !named.contains(each))
                .toList();
    List<Part> parts = Part.numbered(made, codecs);
    for (Part part : parts) {
      if (part.hasIdentity() && !MarkWord.isFrozen(MarkWord.of(part.value))) {
        MarkWord.set(part.value, nameOf(name + "#value" + part.rank));
      }
    }
    if (value == ConstantEvaluator.FAILED
        || StaticContents.mutableIn(lazy, codecs) != null
        || evaluator.valueOf(lazy) != value) {
      Iterator<Object> old = before.iterator();
      fields.values().forEach(field -> write(field, lazy, old.next()));
      evaluator.setEvaluated(lazy, false);
      return false;
    }
    for (Part part : parts) {
      addPart(part, List.of(name + "#value"));
      freezeEntries(part.value);
    }
    return true;
  }

  private static List<Object> valuesOf(Map<String, Field> fields, Object owner) {
    return fields.values().stream().map(field -> StoredClasses.read(field, owner)).toList();
  }

  /** Reflection boxes a primitive anew each time. */
  private static boolean isSame(Object first, Object second) {
    return first == second
        || (first != null
            && first.getClass().getPackageName().equals("java.lang")
            && first.equals(second));
  }

  private static void write(Field field, Object owner, Object value) {
    try {
      if (!Modifier.isFinal(field.getModifiers())) {
        field.set(owner, value);
      }
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  /**
   * Whether the field holds an instance of its own class, such as an empty list. That object is
   * stored under this field's name, which is likely to last, and not under that of some other
   * constant that also holds it, and that a deploy may remove.
   */
  private static boolean isSingleton(Field field) {
    Object value = StoredClasses.read(field, null);
    return (value instanceof Tracked || value instanceof ValueRecord)
        && !(value instanceof Enum)
        && value.getClass().getName().startsWith(field.getDeclaringClass().getName());
  }

  private void add(Field field) {
    Object value = StoredClasses.read(field, null);
    if (!field.isEnumConstant()) {
      addBeneath(value, namesOf(field), isSingleton(field));
      return;
    }
    MarkWord.set(value, nameOf(namesOf(field).getFirst()));
    for (Map.Entry<String, Field> member : StoredClasses.fieldsOf(value.getClass()).entrySet()) {
      List<String> names = new ArrayList<>(suffixed(namesOf(field), "." + member.getKey()));
      StoredClasses.oldNames(member.getValue().getAnnotation(Renamed.class))
          .forEach(old -> names.addAll(suffixed(namesOf(field), "." + old)));
      addBeneath(StoredClasses.read(member.getValue(), value), names, false);
    }
  }

  private void addBeneath(Object root, List<String> names, boolean isRootNamed) {
    List<Object> found = contents.beneath(root);
    if (!isRootNamed
        && root != null
        && (codecs.isConstant(root) || named.contains(root))
        && (found.isEmpty() || found.getFirst() != root)) {
      addNames(root, names);
    }
    for (Part part : Part.numbered(found, codecs)) {
      boolean isRoot = part.value == root;
      if (part.hasIdentity()) {
        MarkWord.set(part.value, nameOf(names.getFirst() + (isRoot ? "" : "#" + part.rank)));
        freezeEntries(part.value);
      }
      if (!isRoot) {
        addPart(part, suffixed(names, "#"));
      } else if (!isRootNamed) {
        addNames(root, names);
      }
    }
  }

  private void addPart(Part part, List<String> prefixes) {
    if (codecs.compiler.isAtLeast(CompilerRelease.V0_3_1)) {
      addNames(part.value, suffixed(prefixes, part.place));
    } else {
      addNames(part.value, suffixed(prefixes, Integer.toString(part.rank)));
      prefixes.forEach(prefix -> presentNames.put(prefix + part.rank, prefix + part.place));
    }
  }

  private void addNames(Object value, List<String> names) {
    named.add(value);
    if (!(value instanceof ValueRecord) || codecs.codecOf(value).namesConstants) {
      codecs.addConstant(value, names);
    } else if (codecs.compiler.isAtLeast(CompilerRelease.V0_3_1)) {
      codecs.addCopiedConstant(value, names);
    }
  }

  /**
   * Every request shares a constant map's entries, so none may borrow one. They are copied, and not
   * written by name. A stored copy must not be taken for the entry that a later version has in its
   * place, so the mark depends on the build.
   */
  private void freezeEntries(Object constant) {
    if (constant instanceof HasEntries map) {
      long name = MarkWord.name(MarkWord.of(map), codecs.build());
      Iterator<? extends MapEntry> entries = map.batonEntries();
      for (int i = 0; entries.hasNext(); i++) {
        MarkWord.set(entries.next(), MarkWord.name(name, i));
      }
    }
  }

  static long nameOf(String name) {
    long digest = 0;
    for (int i = 0; i < name.length(); i++) {
      digest = MarkWord.name(digest, name.charAt(i));
    }
    return digest;
  }

  private static List<Field> staticsOf(Class<?> type) {
    return Arrays.stream(type.getDeclaredFields())
        .filter(field -> Modifier.isStatic(field.getModifiers()))
        .filter(field -> StoredClasses.isVisible(field) && !field.getType().isPrimitive())
        .sorted(Comparator.comparing(Field::getName))
        .toList();
  }

  private static List<String> namesOf(Field field) {
    List<String> names = new ArrayList<>();
    for (String owner : StoredClasses.namesOf(field.getDeclaringClass())) {
      names.add(owner + "." + field.getName());
      StoredClasses.oldNames(field.getAnnotation(Renamed.class))
          .forEach(old -> names.add(owner + "." + old));
    }
    return names;
  }

  private static List<String> suffixed(List<String> names, String suffix) {
    return names.stream().map(name -> name + suffix).toList();
  }
}
