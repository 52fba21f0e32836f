package baton.abi.codec;

import baton.abi.codec.TypeDescription.Member;
import baton.abi.codec.TypeDescription.Sort;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Numbers every layout of a class, and every constant, that any version of a cluster's application
 * has had. Stored state holds only these numbers. A version takes over the dictionary of the one
 * before it and appends to it, so a number keeps its meaning for good.
 */
public final class TypeDictionary {
  /** A deploy adds this to the jar that it logs. A cluster's first jar starts from nothing. */
  public static final String RESOURCE = "META-INF/baton/dictionary";

  /**
   * In a replaced layout, this precedes the name of a field that is new in the migration's version.
   * An old field may have that name too.
   */
  public static final String ADDED = "+";

  private static final TypeDescription MOVED_RUNS = new TypeDescription(Sort.SWEEP, "moved runs");

  public static final TypeDictionary EMPTY = new TypeDictionary(List.of(), new BitSet());

  /**
   * What a field holds in the objects that were stored before it existed. It is fixed by the deploy
   * that adds the field, so that it does not depend on when an object is next read.
   */
  record InitialValue(String names, byte[] storedForm) {
    /** Stands between the field's name in a replaced layout and the one that it was added under. */
    private static final String WAS = ";";

    String field() {
      return names.split(WAS, -1)[0];
    }

    /** Frozen parts are named by this, so it must stay as the copies that were rewritten had it. */
    String firstName() {
      return names.substring(names.indexOf(WAS) + 1);
    }

    private InitialValue renamed(String field) {
      return new InitialValue(field + WAS + firstName(), storedForm);
    }
  }

  /**
   * Says that a migration replaces the objects of a layout. The layout's fields then have the names
   * of the version before the migration, and no name if that had dropped them.
   *
   * @param keptAs for each old field that goes on as it is, the name of the new one
   * @param isFinished whether a sweep has left no such object, so that the migration may be gone
   */
  record Replacement(SortedMap<String, String> keptAs, boolean isFinished) {}

  /** The replacement is null unless there is one. */
  record Entry(
      TypeDescription description, List<InitialValue> initialValues, Replacement replacement) {
    boolean isSuperseded() {
      return replacement != null && replacement.isFinished;
    }
  }

  /** Precedes an entry that has a replacement. It is the ordinal of no sort. */
  private static final int REPLACED = 0x7F;

  private final List<Entry> entries;

  /** The numbers that the initial values use, which count as stored. */
  private final BitSet inInitialValues;

  private TypeDictionary(List<Entry> entries, BitSet inInitialValues) {
    this.entries = entries;
    this.inInitialValues = inInitialValues;
  }

  List<Entry> entries() {
    return entries;
  }

  /** How many kinds have a number. */
  public int size() {
    return entries.size();
  }

  boolean isInInitialValue(int number) {
    return inInitialValues.get(number);
  }

  /** Appends those that it does not have yet. A replaced layout is never written again. */
  TypeDictionary with(List<TypeDescription> descriptions) {
    Set<TypeDescription> known = new HashSet<>();
    entries.stream()
        .filter(entry -> entry.replacement == null)
        .forEach(entry -> known.add(entry.description));
    List<Entry> all = new ArrayList<>(entries);
    for (TypeDescription description : descriptions) {
      if (known.add(description)) {
        all.add(new Entry(description, List.of(), null));
      }
    }
    return new TypeDictionary(all, inInitialValues);
  }

  /**
   * Makes the objects of the classes with those names read as another, which drops their fields.
   */
  public TypeDictionary withLayoutsReadAs(String className, Predicate<String> isReplaced) {
    return withDescriptions(
        was ->
            was.sort() == Sort.OBJECT && isReplaced.test(was.name())
                ? was.as(Sort.OBJECT, className)
                : was);
  }

  /** Makes each copy that is stored so far, of the records with those names, a separate object. */
  public TypeDictionary withCopiesSeparate(Predicate<String> isSeparate) {
    return withDescriptions(
        was ->
            was.sort() == Sort.FREE_RECORD && isSeparate.test(was.name())
                ? was.as(Sort.SEPARATE_RECORD, was.name())
                : was);
  }

  TypeDictionary withDescriptions(UnaryOperator<TypeDescription> change) {
    return new TypeDictionary(
        entries.stream()
            .map(
                entry ->
                    new Entry(
                        change.apply(entry.description), entry.initialValues, entry.replacement))
            .toList(),
        inInitialValues);
  }

  /**
   * Has a migration replace the objects of one layout.
   *
   * @param names of its fields in the version before the migration, by their stored names
   */
  TypeDictionary withReplacement(
      int number, Map<String, String> names, SortedMap<String, String> keptAs) {
    List<Entry> all = new ArrayList<>(entries);
    TypeDescription was = all.get(number).description;
    List<Member> members =
        was.members().stream()
            .map(member -> new Member(member.type(), names.getOrDefault(member.name(), "")))
            .toList();
    List<InitialValue> values =
        all.get(number).initialValues.stream()
            .map(value -> value.renamed(names.getOrDefault(value.field(), "")))
            .toList();
    all.set(
        number,
        new Entry(
            new TypeDescription(was.sort(), was.name(), was.baseTag(), members),
            values,
            new Replacement(keptAs, false)));
    return new TypeDictionary(all, inInitialValues);
  }

  /** For the next version. The sweep must have ended. */
  public TypeDictionary withMigrationsFinished() {
    Replacement finished = new Replacement(Collections.emptySortedMap(), true);
    return new TypeDictionary(
            entries.stream()
                .map(
                    entry ->
                        entry.replacement == null
                            ? entry
                            : new Entry(entry.description, List.of(), finished))
                .toList(),
            inInitialValues)
        .withDescriptions(was -> was.equals(MOVED_RUNS) ? was.as(Sort.SWEEP, "") : was);
  }

  /** The numbers of the layouts that migrations replace, or have replaced. */
  public BitSet replacedNumbers() {
    BitSet numbers = new BitSet();
    IntStream.range(0, size())
        .filter(number -> entries.get(number).replacement != null)
        .forEach(numbers::set);
    return numbers;
  }

  /** Whether the deploy of this version has brought a migration. */
  public boolean hasMigrations() {
    return entries.stream()
        .anyMatch(
            entry ->
                (entry.replacement != null && !entry.isSuperseded())
                    || entry.description.equals(MOVED_RUNS));
  }

  /** Notes that the deploy of this version has brought a migration of waiting runs. */
  public TypeDictionary withMovedRuns() {
    return with(List.of(MOVED_RUNS));
  }

  /** Has the leader sweep the state once, after the deploy of this version. */
  public TypeDictionary withSweep() {
    return with(List.of(new TypeDescription(Sort.SWEEP, Integer.toString(size()))));
  }

  /**
   * The number that counts as stored once the latest sweep has ended. Empty if none was asked for.
   */
  public OptionalInt sweepNumber() {
    return IntStream.range(0, size())
        .filter(number -> entries.get(number).description.sort() == Sort.SWEEP)
        .max();
  }

  /** Whether the latest sweep has yet to end, in a cluster that has stored those kinds. */
  public boolean awaitsSweep(BitSet storedKinds) {
    return sweepNumber().stream().anyMatch(number -> !storedKinds.get(number));
  }

  /**
   * The names of all the classes of every version, in the order in which they were first deployed.
   */
  public List<String> classNames() {
    return entries.stream()
        .map(Entry::description)
        .filter(each -> each.sort() == Sort.CLASS)
        .map(TypeDescription::name)
        .toList();
  }

  /** How many layouts are read as that class. */
  public long countLayoutsOf(String className) {
    return entries.stream().filter(entry -> entry.description.name().equals(className)).count();
  }

  /** The names of the classes whose objects a later dictionary reads as that other class. */
  public Set<String> namesReadAs(String className, TypeDictionary later) {
    return IntStream.range(0, Math.min(size(), later.size()))
        .filter(number -> later.entries.get(number).description.name().equals(className))
        .mapToObj(number -> entries.get(number).description.name())
        .filter(name -> !name.equals(className))
        .collect(Collectors.toSet());
  }

  /**
   * Gives a field a value in the objects of those layouts.
   *
   * @param field the name that it is stored under
   * @param numbersUsed by the stored form of the value
   */
  public TypeDictionary withInitialValue(
      BitSet layouts, String field, byte[] storedForm, BitSet numbersUsed) {
    List<Entry> all = new ArrayList<>(entries);
    for (int number : layouts.stream().toArray()) {
      Entry entry = all.get(number);
      Stream<InitialValue> values =
          Stream.concat(
              entry.initialValues.stream(), Stream.of(new InitialValue(field, storedForm)));
      all.set(number, new Entry(entry.description, values.toList(), entry.replacement));
    }
    BitSet used = (BitSet) inInitialValues.clone();
    used.or(numbersUsed);
    return new TypeDictionary(all, used);
  }

  public byte[] toBytes() {
    ByteWriter out = new ByteWriter().writeBytes(inInitialValues.toByteArray());
    for (Entry entry : entries) {
      if (entry.replacement instanceof Replacement(var keptAs, boolean isFinished)) {
        out.writeByte(REPLACED).writeBoolean(isFinished).writeUnsigned(keptAs.size());
        keptAs.forEach((was, now) -> out.writeString(was).writeString(now));
      }
      entry.description.write(out);
      out.writeUnsigned(entry.initialValues.size());
      entry.initialValues.forEach(
          value -> out.writeString(value.names).writeBytes(value.storedForm));
    }
    return out.toByteArray();
  }

  /** Null stands for the empty one. */
  public static TypeDictionary fromBytes(byte[] bytes) {
    if (bytes == null) {
      return EMPTY;
    }
    ByteReader in = new ByteReader(bytes);
    BitSet inInitialValues = BitSet.valueOf(in.readBytes());
    List<Entry> entries = new ArrayList<>();
    while (in.hasMore()) {
      Replacement replacement = in.skipIf(REPLACED) ? readReplacement(in) : null;
      TypeDescription description = TypeDescription.read(in);
      List<InitialValue> values = new ArrayList<>();
      for (long left = in.readUnsigned(); left > 0; left--) {
        values.add(new InitialValue(in.readString(), in.readBytes()));
      }
      entries.add(new Entry(description, values, replacement));
    }
    return new TypeDictionary(entries, inInitialValues);
  }

  private static Replacement readReplacement(ByteReader in) {
    boolean isFinished = in.readBoolean();
    SortedMap<String, String> keptAs = new TreeMap<>();
    for (int left = in.readCount(); left > 0; left--) {
      keptAs.put(in.readString(), in.readString());
    }
    return new Replacement(keptAs, isFinished);
  }
}
