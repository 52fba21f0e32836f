package baton.abi.codec;

import baton.Entity;
import baton.abi.EntityType;
import baton.abi.JdkNames;
import baton.abi.LoweredLambda;
import baton.abi.codec.TypeDescription.Sort;
import baton.steps.bytes.ByteWriter;
import baton.steps.bytes.MalformedBytes;
import baton.steps.release.CompilerRelease;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Finds the {@link TypeCodec} for any value or tag of one program: the built-in ones, and those for
 * its classes, references to its entities, and its constants. It is built once, by reflection, so
 * that encoding needs none. Safe to share between threads.
 */
public final class CodecTable {
  private final List<TypeCodec> byTag;
  private final Map<Class<?>, TypeCodec> byClass;
  private final Map<Object, TypeCodec> constants;
  private final Map<TypeDescription, TypeCodec> byName;
  private final Map<String, Class<?>> classesByName;
  private final Map<Class<?>, TypeCodec> classCodecs;
  private final Map<String, Object> constantNames;
  private final Map<Object, List<Object>> captures;
  private final Map<Class<?>, TypeCodec> hashCodes;
  private final Map<TypeCodec, Sort> firstSorts;
  private final Set<Class<?>> escapedHashes;
  private final List<Class<?>> classes;
  final CompilerRelease compiler;
  private final RetiredFields retired;
  private final TypeCodec[] stateCodecs;
  private final TypeCodec[] referenceCodecs;
  private final String[] fieldTypes;
  private final TypeDictionary dictionary;

  /**
   * By their tags in stored state: the built-in codecs, and then the one that reads each entry of
   * the dictionary.
   */
  private final TypeCodec[] byStoredTag;

  /** By stored tag: 1 if this table's writers have put that kind into stored state. */
  private final AtomicIntegerArray storedTags;

  private int build;

  private volatile boolean isSwept;

  /** Has only the built-in codecs. */
  public CodecTable() {
    this(
        List.of(),
        List.of(),
        RetiredFields.NONE,
        TypeDictionary.EMPTY,
        null,
        null,
        CompilerRelease.NEWEST);
  }

  /**
   * The classes' static initialisers must have run. Whatever their statics hold is frozen.
   *
   * @param inherited the dictionary of the versions before this one
   * @param evaluator may be null if there are no classes
   * @param escapedHashes the growing set of the classes whose hash codes have escaped, or null if
   *     the program's code is too old to note them
   */
  public CodecTable(
      List<Class<?>> applicationClasses,
      List<EntityType> entityTypes,
      RetiredFields retired,
      TypeDictionary inherited,
      ConstantEvaluator evaluator,
      Set<Class<?>> escapedHashes,
      CompilerRelease compiler) {
    byTag = new ArrayList<>(BuiltInCodecs.byTag());
    byClass = new IdentityHashMap<>(BuiltInCodecs.byClass());
    constants = new IdentityHashMap<>(BuiltInCodecs.constants());
    byName = new HashMap<>();
    classesByName = new ConcurrentHashMap<>();
    classCodecs = new IdentityHashMap<>();
    constantNames = new TreeMap<>();
    captures = new IdentityHashMap<>();
    hashCodes = new LinkedHashMap<>();
    firstSorts = new HashMap<>();
    this.compiler = compiler;
    this.escapedHashes = escapedHashes;
    this.retired = retired;
    stateCodecs = new TypeCodec[entityTypes.size()];
    referenceCodecs = new TypeCodec[entityTypes.size()];
    fieldTypes = new String[entityTypes.size()];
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
    inherited.entries().forEach(entry -> noteIfFirst(entry.description()));
    if (compiler.isAtLeast(CompilerRelease.V0_3_1)) {
      inherited.entries().forEach(entry -> noteEarlierLayout(entry.description()));
    }
    Map<String, String> presentNames = Constants.register(this, classes, evaluator);
    Stream.concat(Stream.of(String.class, Object.class), classes.stream())
        .forEach(this::addClassCodec);
    if (escapedHashes != null) {
      classes.forEach(this::addHashCode);
    }
    List<TypeCodec> own = ownCodecs();
    TypeDictionary numbered = inherited.with(own.stream().map(codec -> codec.description).toList());
    byStoredTag = number(own, numbered);
    dictionary = renameConstants(numbered, name -> presentNames.getOrDefault(name, name));
    storedTags = new AtomicIntegerArray(byStoredTag.length);
  }

  /** Shares the original's codecs, but keeps its own note of what has been stored. */
  public CodecTable(CodecTable original, Set<Class<?>> escapedHashes) {
    byTag = original.byTag;
    byClass = original.byClass;
    constants = original.constants;
    byName = original.byName;
    classesByName = original.classesByName;
    classCodecs = original.classCodecs;
    constantNames = original.constantNames;
    captures = original.captures;
    hashCodes = original.hashCodes;
    firstSorts = original.firstSorts;
    classes = original.classes;
    compiler = original.compiler;
    retired = original.retired;
    stateCodecs = original.stateCodecs;
    referenceCodecs = original.referenceCodecs;
    dictionary = original.dictionary;
    byStoredTag = original.byStoredTag;
    build = original.build;
    fieldTypes = original.fieldTypes;
    this.escapedHashes = original.recordsEscapedHashes() ? escapedHashes : null;
    storedTags = new AtomicIntegerArray(byStoredTag.length);
  }

  /**
   * Whether a record has an identity depends on the code of each version, and what is stored must
   * not. So its copies stay known as copies, and its constants keep their names.
   */
  private void noteEarlierLayout(TypeDescription layout) {
    if (byName.get(new TypeDescription(Sort.OBJECT, layout.name())) instanceof TypeCodec codec) {
      codec.mayLackIdentity |= codec.hasIdentity && layout.sort() == Sort.FREE_RECORD;
      codec.namesConstants |= !codec.hasIdentity && layout.sort() == Sort.OBJECT;
      codec.namesConstants &= layout.sort() != Sort.VALUE_RECORD_MARK;
    }
  }

  private void noteIfFirst(TypeDescription layout) {
    TypeCodec codec = byName.get(new TypeDescription(Sort.OBJECT, layout.name()));
    if (codec != null && layout.sort() == Sort.VALUE_RECORD_MARK) {
      firstSorts.put(codec, Sort.FREE_RECORD);
    } else if (codec != null
        && (layout.sort() == Sort.OBJECT || layout.sort().isStoredAsCopies())) {
      firstSorts.putIfAbsent(codec, layout.sort());
    }
  }

  /**
   * Whether it was one in the first version that had the class, or in the last from before 0.3.1.
   * Later ones all agree on that.
   */
  boolean beganAsValueRecord(Class<?> type) {
    boolean isOne = ValueRecord.class.isAssignableFrom(type);
    return firstSorts.get(byClass.get(type)) instanceof Sort first
        ? first.isStoredAsCopies() || (isOne && !compiler.isAtLeast(CompilerRelease.V0_3_1))
        : isOne;
  }

  /**
   * That dictionary, with what later versions need for {@link #beganAsValueRecord}. Before 0.3.1 a
   * record that the code never made had an identity, which no object can have used.
   *
   * @param unmade the names of the classes of which this version makes no object
   */
  public TypeDictionary withValueRecordsMarked(TypeDictionary next, Set<String> unmade) {
    if (compiler.isAtLeast(CompilerRelease.V0_3_1)) {
      return next;
    }
    return next.with(
        classes.stream()
            .filter(
                type ->
                    byClass.get(type) instanceof TypeCodec codec
                        && firstSorts.getOrDefault(codec, codec.description.sort()) == Sort.OBJECT)
            .filter(Record.class::isAssignableFrom)
            .filter(type -> beganAsValueRecord(type) || unmade.contains(type.getName()))
            .map(type -> new TypeDescription(Sort.VALUE_RECORD_MARK, type.getName()))
            .toList());
  }

  /** Every number is given out by now, so only a review and the next version see these names. */
  private TypeDictionary renameConstants(TypeDictionary numbered, UnaryOperator<String> renaming) {
    UnaryOperator<TypeDescription> change =
        was -> was.sort() == Sort.CONSTANT ? was.as(was.sort(), renaming.apply(was.name())) : was;
    replaceKeys(byName, change);
    replaceKeys(constantNames, renaming);
    return numbered.withDescriptions(change);
  }

  private static <K, V> void replaceKeys(Map<K, V> map, UnaryOperator<K> change) {
    Map<K, V> before = new HashMap<>(map);
    map.clear();
    before.forEach((key, value) -> map.put(change.apply(key), value));
  }

  /** The first few get tags of one byte, so those that are seldom stored come last. */
  private List<TypeCodec> ownCodecs() {
    return Stream.of(
            byTag.subList(Tags.FIRST_OWN, byTag.size()), List.of(stateCodecs), hashCodes.values())
        .flatMap(Collection::stream)
        .sorted(Comparator.comparingInt(CodecTable::rarity))
        .toList();
  }

  /**
   * The order in which codecs get their numbers, lowest first. An entity's own class is written as
   * a plain number, without the offset that tags have, so it stays short even if it comes late.
   */
  private static int rarity(TypeCodec codec) {
    return switch (codec.description.sort()) {
      case REFERENCE -> 0;
      case OBJECT, FREE_RECORD, SEPARATE_RECORD ->
          LoweredLambda.class.isAssignableFrom(((ClassCodec) codec).type) ? 4 : 1;
      case CONSTANT -> codec.readHead(null) instanceof Enum ? 2 : 4;
      case STATE -> 3;
      case THROWABLE, CLASS -> 4;
      case HASH_CODE, VALUE_RECORD_MARK, SWEEP -> 5;
    };
  }

  private TypeCodec[] number(List<TypeCodec> own, TypeDictionary numbered) {
    List<TypeCodec> readers = new ArrayList<>(BuiltInCodecs.byTag());
    Map<TypeDescription, Integer> tags = new HashMap<>();
    for (TypeDictionary.Entry entry : numbered.entries()) {
      tags.put(entry.description(), readers.size());
      readers.add(readerOf(entry, readers.size()));
    }
    for (TypeCodec codec : own) {
      codec.storedTag = tags.get(codec.description);
    }
    return readers.toArray(TypeCodec[]::new);
  }

  static String nameForPeople(Class<?> type) {
    return JdkNames.nameForPeople(type).replaceFirst("/0x.*", "");
  }

  private void addEntity(EntityType type, Class<?> javaClass) {
    BuildDigest annotation = javaClass.getAnnotation(BuildDigest.class);
    // A field that was removed and has come back is empty, so even the same code may now hash a
    // stored key differently.
    build = annotation == null ? 0 : annotation.value() + retired.digest();
    stateCodecs[type.number()] = ClassCodec.ofEntity(javaClass, retired);
    byName.put(new TypeDescription(Sort.STATE, type.name()), stateCodecs[type.number()]);
    fieldTypes[type.number()] = stateCodecs[type.number()].description.memberTypes();
    TypeCodec reference = new ReferenceCodec(type);
    referenceCodecs[type.number()] = reference;
    add(reference, Sort.REFERENCE, List.of(type.name()));
  }

  private void addClass(Class<?> type) {
    boolean concrete = !Modifier.isAbstract(type.getModifiers());
    ClassCodec layout =
        concrete && Encodable.class.isAssignableFrom(type) ? ClassCodec.of(type, retired) : null;
    if (layout != null) {
      byClass.put(type, layout);
      add(layout, Sort.OBJECT, StoredClasses.namesOf(type));
    }
  }

  private void addClassCodec(Class<?> type) {
    classCodecs.put(type, SimpleCodec.constant(type));
    // An entity is known by its simple name, so that it may move to another package.
    boolean isEntity =
        Entity.class.isAssignableFrom(type) && !Modifier.isAbstract(type.getModifiers());
    add(
        classCodecs.get(type),
        Sort.CLASS,
        isEntity ? List.of("entity " + type.getSimpleName()) : StoredClasses.namesOf(type));
  }

  private void addHashCode(Class<?> type) {
    if (!type.isInterface()) {
      TypeCodec codec = SimpleCodec.constant(type);
      codec.description = new TypeDescription(Sort.HASH_CODE, type.getName());
      hashCodes.put(type, codec);
    }
  }

  /** The first name that an object is given is the one it is stored under. */
  void addConstant(Object value, List<String> names) {
    if (constants.get(value) instanceof TypeCodec known) {
      names.forEach(name -> byName.put(new TypeDescription(Sort.CONSTANT, name), known));
      return;
    }
    TypeCodec codec = SimpleCodec.constant(value);
    add(codec, Sort.CONSTANT, names);
    constants.put(value, codec);
    constantNames.put(names.getFirst(), value);
    captures.put(value, FunctionCaptures.of(value));
  }

  /** It is written as a copy, but can be found by those names, which another version may store. */
  void addCopiedConstant(Object value, List<String> names) {
    for (String name : names) {
      TypeCodec codec = SimpleCodec.constant(value);
      codec.description = new TypeDescription(Sort.CONSTANT, name);
      byName.put(codec.description, codec);
    }
  }

  private void add(TypeCodec codec, Sort sort, List<String> names) {
    codec.tag = byTag.size();
    byTag.add(codec);
    names.forEach(name -> byName.put(new TypeDescription(sort, name), codec));
    if (codec.description == null) {
      codec.description = new TypeDescription(sort, names.getFirst());
    }
  }

  public List<Class<?>> classes() {
    return classes;
  }

  public RetiredFields retired() {
    return retired;
  }

  public TypeDictionary dictionary() {
    return dictionary;
  }

  /** False for the jars of 0.2.0 and 0.2.1. */
  public boolean recordsEscapedHashes() {
    return escapedHashes != null;
  }

  /**
   * The numbers in the dictionary of all that this table's writers have put into stored state, and
   * of the hash codes that have escaped.
   */
  public BitSet storedNumbers() {
    BitSet numbers = new BitSet();
    for (List<TypeCodec> codecs :
        List.of(byTag.subList(Tags.FIRST_OWN, byTag.size()), List.of(stateCodecs))) {
      for (TypeCodec codec : codecs) {
        if (storedTags.get(codec.storedTag) != 0) {
          numbers.set(codec.storedTag - Tags.FIRST_OWN);
        }
      }
    }
    if (escapedHashes != null) {
      escapedHashes.stream()
          .map(hashCodes::get)
          .filter(Objects::nonNull)
          .forEach(codec -> numbers.set(codec.storedTag - Tags.FIRST_OWN));
    }
    if (isSwept) {
      dictionary.sweepNumber().ifPresent(numbers::set);
    }
    return numbers;
  }

  void noteStored(TypeCodec codec) {
    if (storedTags.get(codec.storedTag) == 0) {
      storedTags.set(codec.storedTag, 1);
    }
  }

  /** Says that a committed snapshot has all that the sweep for this version has stored anew. */
  public void noteSwept() {
    isSwept = true;
  }

  /**
   * That dictionary, in which each layout that lacks one of a class's primitive fields has its
   * zero. The next version may read that field into an object, which would otherwise be null.
   */
  public TypeDictionary withZeros(TypeDictionary next, Class<?> type) {
    TypeDictionary filled = next;
    for (Map.Entry<String, Field> field : StoredClasses.fieldsOf(type).entrySet()) {
      BitSet lacking = new BitSet();
      for (int number = 0; number < dictionary.size(); number++) {
        lacking.set(
            number,
            byStoredTag[Tags.FIRST_OWN + number] instanceof MigratingCodec layout
                && layout.type == type
                && layout.lacks(field.getValue()));
      }
      if (field.getValue().getType().isPrimitive() && !lacking.isEmpty()) {
        ByteWriter zero = new ByteWriter();
        new ValueWriter(this)
            .begin(zero, ObjectVisitor.PLAIN, Long.MAX_VALUE)
            .forStorage()
            .writeValue(OldObject.emptyValueOf(field.getValue().getType()));
        filled =
            filled.withInitialValue(
                lacking,
                retired.storedName(type, field.getKey()),
                zero.toByteArray(),
                new BitSet());
      }
    }
    return filled;
  }

  /**
   * That dictionary, with every layout of one of this version's classes replaced by a migration.
   *
   * @param keptAs for each of the class's fields that goes on as it is, the name of the new one
   */
  public TypeDictionary withMigration(
      TypeDictionary next, Class<?> type, SortedMap<String, String> keptAs) {
    Map<Field, String> presentNames = new HashMap<>();
    StoredClasses.fieldsOf(type).forEach((name, field) -> presentNames.put(field, name));
    Map<String, String> names = new HashMap<>();
    StoredClasses.fieldsByAnyName(type)
        .forEach(
            (name, field) -> names.put(retired.storedName(type, name), presentNames.get(field)));
    TypeDictionary replaced = next;
    for (int number = 0; number < dictionary.size(); number++) {
      if (byStoredTag[Tags.FIRST_OWN + number] instanceof ClassCodec layout
          && layout.type == type
          && dictionary.entries().get(number).replacement() == null
          && dictionary.entries().get(number).description().sort() != Sort.VALUE_RECORD_MARK) {
        replaced = replaced.withReplacement(number, names, keptAs);
      }
    }
    return replaced;
  }

  /** The constants by the names that they are stored under. */
  public Map<String, Object> constantNames() {
    return constantNames;
  }

  /** Every name that each constant has or had. Several statics may hold one object. */
  public Map<Object, List<String>> allNamesOfConstants() {
    Map<Object, List<String>> names = new IdentityHashMap<>();
    byName.forEach(
        (description, codec) -> {
          if (description.sort() == Sort.CONSTANT) {
            names
                .computeIfAbsent(codec.readHead(null), _ -> new ArrayList<>())
                .add(description.name());
          }
        });
    return names;
  }

  /** The constant that has or had this name, or null. */
  public Object constantNamed(String name) {
    TypeCodec codec = byName.get(new TypeDescription(Sort.CONSTANT, name));
    return codec == null ? null : codec.readHead(null);
  }

  /** What a constant was made from, if it is one of the JDK's functions. Otherwise null. */
  public List<Object> capturesOf(Object constant) {
    return captures.get(constant);
  }

  /** Whether objects of exactly this class of the application's can be written and read. */
  public boolean canStore(Class<?> type) {
    return byClass.containsKey(type)
        || (Entity.class.isAssignableFrom(type) && !Modifier.isAbstract(type.getModifiers()));
  }

  /** An object of one of the application's classes, for which no constructor has run. */
  public Object blankOf(Class<?> type) {
    return ((ClassCodec) byClass.get(type)).prototype().batonBlank(Blank.PLAIN);
  }

  /** Whether objects of this class have an identity, but some may have been stored without one. */
  public boolean mayLackIdentity(Class<?> type) {
    return byClass.get(type) instanceof TypeCodec codec && codec.mayLackIdentity;
  }

  /** Of the class files that it was compiled from. Empty if it has no entities. */
  public Optional<Integer> classFilesDigest() {
    return classes().stream()
        .map(type -> type.getAnnotation(BuildDigest.class))
        .filter(Objects::nonNull)
        .map(BuildDigest::value)
        .findFirst();
  }

  int build() {
    return build;
  }

  TypeCodec stateCodec(int entityTypeNumber) {
    return stateCodecs[entityTypeNumber];
  }

  /** In order, the first letter of each stored field's descriptor, with L for every reference. */
  public String fieldTypesOf(CompiledEntity entity) {
    return fieldTypes[entity.batonTypeNumber];
  }

  TypeCodec referenceCodec(CompiledEntity entity) {
    return referenceCodecs[entity.batonTypeNumber];
  }

  /** Null if the value can be written only as a constant, or not at all. */
  TypeCodec codecOf(Object value) {
    if (value instanceof CompiledEntity entity) {
      return referenceCodec(entity);
    }
    TypeCodec codec = byClass.get(value.getClass());
    if (codec != null) {
      return codec;
    }
    if (value instanceof MapEntry) {
      return BuiltInCodecs.mapEntries();
    }
    TypeCodec constant = value instanceof Enum<?> ? constants.get(value) : null;
    return constant != null ? constant : BuiltInCodecs.familyOf(value);
  }

  public boolean isConstant(Object value) {
    return constants.containsKey(value);
  }

  TypeCodec constantFor(Object value) {
    return constants.get(value);
  }

  TypeCodec codecTagged(int tag) {
    TypeCodec codec = tag < byTag.size() ? byTag.get(tag) : null;
    if (codec == null) {
      throw new MalformedBytes("nothing has the tag " + tag);
    }
    return codec;
  }

  /** Null unless it is one of the application's classes, or a very common one. */
  TypeCodec classCodec(Class<?> type) {
    return classCodecs.get(type);
  }

  TypeCodec codecStoredAs(int tag) {
    TypeCodec codec = tag >= 0 && tag < byStoredTag.length ? byStoredTag[tag] : null;
    if (codec == null) {
      throw new MalformedBytes("nothing is stored under the tag " + tag);
    }
    return codec;
  }

  TypeCodec codecNumbered(int dictionaryNumber) {
    return codecStoredAs(Tags.FIRST_OWN + dictionaryNumber);
  }

  private TypeCodec readerOf(TypeDictionary.Entry entry, int storedTag) {
    TypeDescription stored = entry.description();
    boolean isClass = stored.sort().isStoredAsCopies() || stored.sort() == Sort.THROWABLE;
    TypeCodec current =
        byName.get(new TypeDescription(isClass ? Sort.OBJECT : stored.sort(), stored.name()));
    Object gone = new MigratingCodec.Gone(stored.name());
    return switch (stored.sort()) {
      case HASH_CODE, SWEEP -> null;
      case CLASS, VALUE_RECORD_MARK ->
          current != null ? current : SimpleCodec.constant(Object.class);
      case CONSTANT -> current != null ? current : new SimpleCodec<>(null, in -> lose(in, gone));
      case REFERENCE ->
          current != null ? current : new SimpleCodec<>(null, in -> skipKey(in, gone));
      default ->
          current != null && stored.equals(current.description) && entry.replacement() == null
              ? current
              : migrating(entry, storedTag, (ClassCodec) current);
    };
  }

  /** A migrated object must behave as it will once it has been stored and read again. */
  private TypeCodec migrating(TypeDictionary.Entry entry, int storedTag, ClassCodec current) {
    TypeCodec codec =
        entry.replacement() == null
            ? new MigratingCodec(entry, current, retired)
            : new ReplacedCodec(entry, current);
    codec.storedTag = storedTag;
    if (current != null && compiler.isAtLeast(CompilerRelease.V0_3_1)) {
      codec.isMarked = current.isMarked;
      codec.mayLackIdentity = current.hasIdentity && entry.description().sort() == Sort.FREE_RECORD;
    }
    return codec;
  }

  private static Object skipKey(ValueReader in, Object gone) {
    in.readValue();
    return lose(in, gone);
  }

  /**
   * A review lets this happen only in a dropped field. Should it land in another, the entity is
   * measured at its next write, which aborts that request rather than fail at the next snapshot.
   */
  private static Object lose(ValueReader in, Object gone) {
    in.noteMigration();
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
          : Class.forName(name, false, CodecTable.class.getClassLoader());
    } catch (ClassNotFoundException e) {
      return Object.class;
    }
  }

  /** The tags of the JDK's classes and their stand-ins, which are the same in every program. */
  public static Map<Class<?>, Integer> builtInTags() {
    Map<Class<?>, Integer> tags = new IdentityHashMap<>();
    BuiltInCodecs.byClass().forEach((type, codec) -> tags.put(type, codec.tag));
    return tags;
  }
}
