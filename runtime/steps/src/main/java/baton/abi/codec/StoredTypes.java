package baton.abi.codec;

import baton.Entity;
import baton.abi.codec.TypeDescription.Sort;
import java.lang.reflect.Field;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Which of one version's classes and constants a cluster has ever stored. */
public final class StoredTypes {
  private final CodecTable codecs;
  private final Map<Class<?>, BitSet> layouts = new HashMap<>();
  private final Set<Class<?>> classes = new TreeSet<>(Comparator.comparing(Class::getName));
  private final Set<Class<?>> classesOfValues = new TreeSet<>(Comparator.comparing(Class::getName));
  private final Map<String, Class<?>> classNames = new TreeMap<>();
  private final Set<Class<?>> components = new TreeSet<>(Comparator.comparing(Class::getName));
  private final Set<String> escapedHashes = new HashSet<>();
  private final Map<String, BitSet> references = new HashMap<>();
  private final Map<String, Object> constants = new TreeMap<>();
  private final Map<Integer, String> namesByNumber = new TreeMap<>();

  /**
   * The numbers are those of the {@link TypeDictionary}. Any that later versions added are ignored.
   */
  public StoredTypes(CodecTable codecs, BitSet numbers) {
    this(codecs, numbers, new BitSet());
  }

  /** The same, without the layouts that migrations of later versions have replaced. */
  public StoredTypes(CodecTable codecs, BitSet numbers, BitSet replaced) {
    this.codecs = codecs;
    List<TypeDictionary.Entry> entries = codecs.dictionary().entries();
    for (int number = 0; number < entries.size(); number++) {
      TypeDescription description = entries.get(number).description();
      if (!numbers.get(number) && !codecs.dictionary().isInInitialValue(number)) {
        continue;
      } else if (replaced.get(number)
          || entries.get(number).isSuperseded()
          || description.sort() == Sort.SWEEP) {
        continue;
      } else if (description.sort() == Sort.HASH_CODE) {
        escapedHashes.add(description.name());
      } else {
        add(number, description, codecs.codecNumbered(number));
      }
    }
    codecs.classes().stream()
        .filter(type -> Entity.class.isAssignableFrom(type) && hasReferencesTo(type))
        .forEach(this::addValue);
  }

  /** What this version no longer has was lost by an earlier deploy, and is left out. */
  private void add(int number, TypeDescription description, TypeCodec codec) {
    Sort sort = description.sort();
    namesByNumber.put(number, description.name());
    if (codec instanceof ClassCodec layout && layout.type != null) {
      layouts.computeIfAbsent(layout.type, _ -> new BitSet()).set(number);
      classNames.put(description.name(), layout.type);
      addValue(layout.type);
    } else if (codec instanceof ReferenceCodec reference) {
      references.computeIfAbsent(reference.typeName(), _ -> new BitSet()).set(number);
    } else if (sort == Sort.CLASS
        && codec.readHead(null) instanceof Class<?> type
        && StoredClasses.isOwn(type)) {
      classNames.put(description.name(), type);
      classes.add(type);
      components.add(type);
    } else if (sort == Sort.CONSTANT && codec.description != null) {
      Object value = codec.readHead(null);
      constants.put(description.name(), value);
      if (value instanceof Enum<?> constant) {
        addValue(constant.getDeclaringClass());
      } else if (StoredClasses.isOwn(value.getClass())) {
        classesOfValues.add(value.getClass());
      }
    }
  }

  private void addValue(Class<?> type) {
    classes.add(type);
    classesOfValues.add(type);
  }

  /** The classes whose hash codes have escaped, by the names that they had then. */
  public Set<String> escapedHashes() {
    return Collections.unmodifiableSet(escapedHashes);
  }

  /** The name that each kind is stored under. */
  public Map<Integer, String> namesByNumber() {
    return Collections.unmodifiableMap(namesByNumber);
  }

  /**
   * The names of the stored kinds that this version reads as gone, or in part as dropped, and of
   * which the next would make more. They lie only in dropped fields, but must still be decoded.
   */
  public List<String> revivedBy(CodecTable next) {
    return namesByNumber.entrySet().stream()
        .filter(kind -> kind.getKey() < next.dictionary().size())
        .filter(
            kind -> revives(codecs.codecNumbered(kind.getKey()), next.codecNumbered(kind.getKey())))
        .map(Map.Entry::getValue)
        .distinct()
        .toList();
  }

  private static boolean revives(TypeCodec was, TypeCodec now) {
    if (was instanceof MigratingCodec older
        && now instanceof ClassCodec newer
        && newer.type != null) {
      List<String> stillDropped =
          now instanceof MigratingCodec migrating ? migrating.droppedNames() : List.of();
      return older.type == null || !stillDropped.containsAll(older.droppedNames());
    }
    // What stands for a constant or an array's class that is gone has no description.
    return was instanceof SimpleCodec && was.description == null && now.description != null;
  }

  /** Whether an object of exactly this class has been stored with its fields. */
  public boolean hasInstances(Class<?> type) {
    return layouts.containsKey(type);
  }

  /**
   * Whether an object of the class may hold a narrower number in that field. An initial value has
   * the type of the layout that added its field, which need never have been stored.
   */
  public boolean mayBeNarrower(Field field, Class<?> type) {
    List<TypeDictionary.Entry> entries = codecs.dictionary().entries();
    return hasInstances(type)
        && IntStream.range(layouts.get(type).nextSetBit(0), entries.size())
            .filter(number -> entries.get(number).description().sort() != Sort.HASH_CODE)
            .filter(number -> entries.get(number).description().sort() != Sort.SWEEP)
            .mapToObj(codecs::codecNumbered)
            .anyMatch(
                codec ->
                    codec instanceof MigratingCodec older
                        && older.type == type
                        && older.widens(field));
  }

  /** The numbers under which objects of this class have been stored. */
  public BitSet layoutsOf(Class<?> type) {
    return (BitSet) layouts.getOrDefault(type, new BitSet()).clone();
  }

  /** Those that stored state needs: for an instance, a reference, an enum constant or an array. */
  public Set<Class<?>> classes() {
    return Collections.unmodifiableSet(classes);
  }

  /** Those of all the application's values that a stored field may hold, constants included. */
  public Set<Class<?>> classesOfValues() {
    return Collections.unmodifiableSet(classesOfValues);
  }

  /** Those of which an array may be stored. */
  public Set<Class<?>> arrayComponents() {
    return Collections.unmodifiableSet(components);
  }

  /** The classes by the names that they have in stored state, which may be older names. */
  public Map<String, Class<?>> classNames() {
    return Collections.unmodifiableMap(classNames);
  }

  public boolean hasReferencesTo(Class<?> entityClass) {
    return references.containsKey(entityClass.getSimpleName());
  }

  /** The numbers under which references to entities of this class have been stored. */
  public BitSet referencesTo(Class<?> entityClass) {
    return (BitSet) references.getOrDefault(entityClass.getSimpleName(), new BitSet()).clone();
  }

  /** The constants by the names that they have in stored state, which may be older names. */
  public Map<String, Object> constants() {
    return Collections.unmodifiableMap(constants);
  }
}
