package baton.steps.codec;

import baton.Renamed;
import baton.steps.bytes.ByteWriter;
import baton.steps.journal.Marks;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.security.MessageDigest;
import java.text.Format;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.Enumeration;
import java.util.IdentityHashMap;
import java.util.IntSummaryStatistics;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.Spliterator;
import java.util.StringJoiner;
import java.util.StringTokenizer;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.stream.BaseStream;
import java.util.zip.Checksum;

/**
 * Finds what the application's statics hold. Every worker shares those objects among its entities,
 * so they are frozen, and are written by name: the field's, and a number for what lies beneath it.
 */
final class Constants implements Walk {
  private static final List<Class<?>> STATEFUL =
      List.of(
          RandomGenerator.class,
          Iterator.class,
          Enumeration.class,
          Spliterator.class,
          BaseStream.class,
          Checksum.class,
          MessageDigest.class,
          Matcher.class,
          Format.class,
          StringJoiner.class,
          StringBuffer.class,
          StringBuilder.class,
          StringTokenizer.class,
          IntSummaryStatistics.class,
          LongSummaryStatistics.class,
          DoubleSummaryStatistics.class);

  private final KindTable kinds;
  private final ValueWriter writer;
  private final Set<Object> met = Collections.newSetFromMap(new IdentityHashMap<>());
  private final List<Object> found = new ArrayList<>();
  private Object declaredMutable;

  private Constants(KindTable kinds) {
    this.kinds = kinds;
    writer = new ValueWriter(kinds);
  }

  static void register(KindTable kinds, List<Class<?>> classes) {
    Constants constants = new Constants(kinds);
    List<Field> statics = classes.stream().flatMap(type -> staticsOf(type).stream()).toList();
    for (Field field : statics) {
      if (field.isEnumConstant()) {
        kinds.addConstant(StoredClasses.read(field, null), namesOf(field));
      }
    }
    statics.forEach(constants::add);
  }

  private void add(Field field) {
    Object value = StoredClasses.read(field, null);
    if (!field.isEnumConstant()) {
      // The compiler refuses a request that reads such a field, if its type gives it away.
      declaredMutable = changesUnseen(field.getType()) ? value : null;
      addBeneath(value, namesOf(field));
      return;
    }
    Marks.set(value, nameOf(namesOf(field).getFirst()));
    for (Map.Entry<String, Field> member : StoredClasses.fieldsOf(value.getClass()).entrySet()) {
      addBeneath(
          StoredClasses.read(member.getValue(), value),
          suffixed(namesOf(field), "." + member.getKey()));
    }
  }

  private void addBeneath(Object root, List<String> names) {
    found.clear();
    writer.begin(new ByteWriter(), this, Long.MAX_VALUE).writeValue(root);
    if (root != null && kinds.constantFor(root) != null && !found.contains(root)) {
      kinds.addConstant(root, names);
    }
    for (int i = 0; i < found.size(); i++) {
      if (found.get(i) != declaredMutable && changesUnseen(found.get(i).getClass())) {
        throw new IllegalArgumentException(
            "The static field %s holds a %s, which changes as it is used. Make one where it is needed."
                .formatted(names.getFirst(), found.get(i).getClass().getName()));
      }
      List<String> own = i == 0 ? names : suffixed(names, "#" + i);
      Marks.set(found.get(i), nameOf(own.getFirst()));
      kinds.addConstant(found.get(i), own);
    }
  }

  @Override
  public boolean meet(Object value, Object holder) {
    return met.add(value) && found.add(value);
  }

  @Override
  public boolean tolerate(Object value) {
    meet(value, null);
    return true;
  }

  /** Such an object of the JDK's has no barriers, so freezing it would do nothing. */
  private static boolean changesUnseen(Class<?> type) {
    return type.getClassLoader() == null
        && (type.getPackageName().equals("java.util.concurrent.atomic")
            || STATEFUL.stream().anyMatch(stateful -> stateful.isAssignableFrom(type)));
  }

  private static long nameOf(String name) {
    long digest = 0;
    for (int i = 0; i < name.length(); i++) {
      digest = Marks.name(digest, name.charAt(i));
    }
    return digest;
  }

  private static List<Field> staticsOf(Class<?> type) {
    return Arrays.stream(type.getDeclaredFields())
        .filter(field -> Modifier.isStatic(field.getModifiers()))
        .filter(field -> !field.isSynthetic() && !field.getType().isPrimitive())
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
