package baton.steps.codec;

import baton.Entity;
import baton.steps.CompiledEntity;
import baton.steps.EntityType;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.MalformedBytes;
import baton.steps.codec.Description.Sort;
import baton.steps.jdk.Defaults;
import baton.steps.util.Node;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Every kind of value that one program can write: the built-in ones, its classes, references to its
 * entities, and its constants. Reflection is used here, once. Safe to share between threads.
 */
public final class KindTable {
  private final List<Kind> byTag = new ArrayList<>(BuiltIns.byTag());
  private final Map<Class<?>, Kind> byClass = new IdentityHashMap<>(BuiltIns.byClass());
  private final Map<Object, Kind> constants = new IdentityHashMap<>(BuiltIns.constants());
  private final Map<Description, Kind> byName = new HashMap<>();
  private final Map<String, Class<?>> classesByName = new ConcurrentHashMap<>();
  private final Map<ByteBuffer, Kind> byDescription = new ConcurrentHashMap<>();
  private final Map<String, Object> constantNames = new TreeMap<>();
  private final List<Class<?>> classes;
  private final RetiredFields retired;
  private final Kind[] stateKinds;
  private final Kind[] referenceKinds;
  private int build;

  /** Has only the built-in kinds. */
  public KindTable() {
    this(List.of(), List.of(), RetiredFields.NONE);
  }

  /** The classes' static initialisers must have run. Whatever their statics hold is frozen. */
  public KindTable(
      List<Class<?>> applicationClasses, List<EntityType> entityTypes, RetiredFields retired) {
    this.retired = retired;
    stateKinds = new Kind[entityTypes.size()];
    referenceKinds = new Kind[entityTypes.size()];
    classes = new ArrayList<>(applicationClasses);
    classes.sort(Comparator.comparing(Class::getName));
    Map<String, Class<?>> entityClasses = new HashMap<>();
    for (Class<?> type : classes) {
      StoredClasses.namesOf(type).forEach(name -> classesByName.put(name, type));
      if (Entity.class.isAssignableFrom(type) && !Modifier.isAbstract(type.getModifiers())) {
        entityClasses.put(type.getSimpleName(), type);
      }
    }
    entityTypes.forEach(type -> addEntity(type, entityClasses.get(type.name())));
    classes.forEach(this::addClass);
    Constants.register(this, classes);
  }

  static String nameForPeople(Class<?> type) {
    return Defaults.nameForPeople(type).replaceFirst("/0x.*", "");
  }

  private void addEntity(EntityType type, Class<?> javaClass) {
    Build annotation = javaClass.getAnnotation(Build.class);
    // The same code hashes a stored key differently once one of its fields has come back empty.
    build = annotation == null ? 0 : annotation.value() + retired.digest();
    stateKinds[type.number()] = Layout.ofEntity(javaClass, retired);
    byName.put(new Description(Sort.STATE, type.name()), stateKinds[type.number()]);
    Kind reference =
        new SimpleKind<Entity>(
            ValueWriter::writeReference, in -> in.context.shell(type, in.read()));
    referenceKinds[type.number()] = reference;
    add(reference, Sort.REFERENCE, List.of(type.name()));
  }

  private void addClass(Class<?> type) {
    boolean concrete = !Modifier.isAbstract(type.getModifiers());
    Layout layout =
        concrete && Coded.class.isAssignableFrom(type) ? Layout.of(type, retired) : null;
    if (layout != null) {
      byClass.put(type, layout);
      add(layout, Sort.OBJECT, StoredClasses.namesOf(type));
    }
  }

  /** The first name that an object is given is the one it is stored under. */
  void addConstant(Object value, List<String> names) {
    Kind kind = SimpleKind.constant(value);
    add(kind, Sort.CONSTANT, names);
    if (constants.putIfAbsent(value, kind) == null) {
      constantNames.put(names.getFirst(), value);
    }
  }

  private void add(Kind kind, Sort sort, List<String> names) {
    kind.tag = byTag.size();
    byTag.add(kind);
    names.forEach(name -> byName.put(new Description(sort, name), kind));
    if (kind.description == null) {
      kind.description = new Description(sort, names.getFirst()).toBytes();
    }
  }

  public List<Class<?>> classes() {
    return classes;
  }

  public RetiredFields retired() {
    return retired;
  }

  /** The constants by the names that they are stored under. */
  public Map<String, Object> constantNames() {
    return constantNames;
  }

  /** The constant that has or had this name, or null. */
  public Object constantNamed(String name) {
    Kind kind = byName.get(new Description(Sort.CONSTANT, name));
    return kind == null ? null : kind.readHead(null);
  }

  int build() {
    return build;
  }

  Kind stateKind(int entityTypeNumber) {
    return stateKinds[entityTypeNumber];
  }

  /** Null if the value can be written only as a constant, or not at all. */
  Kind kindOf(Object value) {
    if (value instanceof CompiledEntity entity) {
      return referenceKinds[entity.batonTypeNumber];
    }
    Kind kind = byClass.get(value.getClass());
    if (kind != null) {
      return kind;
    }
    if (value instanceof Node<?, ?>) {
      return byClass.get(Node.class);
    }
    Kind constant = value instanceof Enum<?> ? constants.get(value) : null;
    return constant != null ? constant : BuiltIns.familyOf(value);
  }

  public boolean isConstant(Object value) {
    return constants.containsKey(value);
  }

  Kind constantFor(Object value) {
    return constants.get(value);
  }

  Kind kindTagged(int tag) {
    Kind kind = tag < byTag.size() ? byTag.get(tag) : null;
    if (kind == null) {
      throw new MalformedBytes("nothing has the tag " + tag);
    }
    return kind;
  }

  /** The kind that is returned has a description, though a renamed one's is not this one. */
  Kind kindDescribed(byte[] description) {
    return byDescription.computeIfAbsent(
        ByteBuffer.wrap(description),
        _ -> {
          Kind kind = match(description);
          kind.description = kind.description == null ? description : kind.description;
          return kind;
        });
  }

  private Kind match(byte[] bytes) {
    Description stored = Description.read(new ByteReader(bytes));
    boolean isClass = stored.sort() == Sort.FREE_RECORD || stored.sort() == Sort.THROWABLE;
    Kind current =
        byName.get(new Description(isClass ? Sort.OBJECT : stored.sort(), stored.name()));
    Object gone = new Migration.Gone(stored.name());
    return switch (stored.sort()) {
      case CONSTANT -> current != null ? current : SimpleKind.constant(gone);
      case REFERENCE -> current != null ? current : new SimpleKind<>(null, in -> skipKey(in, gone));
      default ->
          current != null && Arrays.equals(bytes, current.description)
              ? current
              : new Migration(stored, (Layout) current, retired);
    };
  }

  private static Object skipKey(ValueReader in, Object gone) {
    in.readValue();
    return gone;
  }

  /** An application's class that is gone reads as Object, so that its arrays can be dropped. */
  public Class<?> classNamed(String name) {
    Class<?> known = classesByName.get(name);
    if (known == null) {
      known = load(name);
      classesByName.put(name, known);
    }
    return known;
  }

  private Class<?> load(String name) {
    if (name.startsWith("[L")) {
      return classNamed(name.substring(2, name.length() - 1)).arrayType();
    } else if (name.startsWith("[[")) {
      return classNamed(name.substring(1)).arrayType();
    }
    try {
      Class<?> primitive = Class.forPrimitiveName(name);
      return primitive != null
          ? primitive
          : Class.forName(name, false, KindTable.class.getClassLoader());
    } catch (ClassNotFoundException e) {
      return Object.class;
    }
  }
}
