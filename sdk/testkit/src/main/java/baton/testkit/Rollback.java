package baton.testkit;

import baton.Answer;
import baton.Entity;
import baton.Run;
import baton.World;
import baton.testkit.state.Fields;
import baton.testkit.state.StateText;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.ConcurrentModificationException;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Saves all that an entity can reach when a transaction first uses it, and can put it back in
 * place, so that aliases survive. The JDK's objects are saved and restored through their public
 * methods.
 */
public final class Rollback implements AutoCloseable {
  private static final Class<?> LAST_IN_FIRST_OUT =
      Collections.asLifoQueue(new ArrayDeque<>()).getClass();
  private static final Pattern VIEW = Pattern.compile(".*\\$\\w*(SubList|KeySet|Values|EntrySet)");

  /** The JDK's common classes that hold nothing which an application can change. */
  private static final Pattern UNCHANGING =
      Pattern.compile(
          "java\\.(time\\..*|math\\..*|net\\.URI|util\\.(UUID|Date|Locale|Currency|regex\\.Pattern)"
              + "|lang\\.(Object|Class|Boolean|Character|Byte|Short|Float|Double))");

  /** A run's thread inherits the slot of its testkit, and so sees each later transaction's. */
  private static final ThreadLocal<Slot> SLOT = new InheritableThreadLocal<>();

  /** Holds the rollback of one testkit's running transaction. */
  static final class Slot {
    private Rollback current;
  }

  /** Two or three are enough, unless some container cannot be put back as it was. */
  private static final int MAX_PASSES = 4;

  private final Slot slot;
  private final Set<Object> saved = Collections.newSetFromMap(new IdentityHashMap<>());
  private final List<Entity> entities = new ArrayList<>();
  private final Deque<Object> toSave = new ArrayDeque<>();
  private final List<Runnable> objectRestorers = new ArrayList<>();
  private final List<Runnable> lazyFieldRestorers = new ArrayList<>();
  private final List<Runnable> containerRestorers = new ArrayList<>();

  /**
   * These precede the other containers. A part of a list is invalid once that list has been
   * refilled, and refilling a map's view only empties the map.
   */
  private final List<Runnable> viewRestorers = new ArrayList<>();

  /** Each says whether one of the JDK's containers is as it was when it was saved. */
  private final List<BooleanSupplier> containerChecks = new ArrayList<>();

  /** Whether an object of the JDK was met that may hide something which can change. */
  private boolean hasMetOpaque;

  private boolean isRestoring;
  private boolean hasRefilled;

  private Rollback(Slot slot) {
    this.slot = slot;
  }

  static Rollback begin(Slot slot) {
    Rollback rollback = new Rollback(slot);
    rollback.open();
    return rollback;
  }

  private void open() {
    SLOT.set(slot);
    slot.current = this;
  }

  private static Rollback current() {
    return SLOT.get() instanceof Slot slot ? slot.current : null;
  }

  /** Called by the application's classes, before each use of a field of that entity. */
  public static void using(Entity entity) {
    Rollback current = current();
    if (current != null && entity != null && current.saved.add(entity)) {
      current.entities.add(entity);
      current.saveFields(entity);
      if (entity instanceof Run<?> run) {
        current.reach(World.statusOf(run).result());
      }
      while (!current.toSave.isEmpty()) {
        current.save(current.toSave.pop());
      }
    }
  }

  /** Undoes the running transaction, and returns whether that made any difference to an entity. */
  static boolean restoreAndCompare() {
    Rollback current = current();
    current.close();
    current.lazyFieldRestorers.forEach(Runnable::run);
    List<Entity> used = List.copyOf(current.entities);
    List<String> after = used.stream().map(StateText::of).toList();
    current.restore();
    return !after.equals(used.stream().map(StateText::of).toList());
  }

  /**
   * Containers come last, and inner ones first, because refilling them hashes and compares. That
   * runs the application's code, whose own changes are then undone in a further pass.
   */
  void restore() {
    open();
    isRestoring = true;
    try {
      hasRefilled = true;
      for (int pass = 0; pass < MAX_PASSES && hasRefilled; pass++) {
        hasRefilled = false;
        List.copyOf(objectRestorers).forEach(Runnable::run);
        List.copyOf(viewRestorers).forEach(Runnable::run);
        List.copyOf(containerRestorers).reversed().forEach(Runnable::run);
      }
    } finally {
      close();
    }
  }

  /**
   * Whether {@link #restore} has surely put everything back. It cannot refill a map through its
   * view, undo a list's count of changes, or reach into most of the JDK's other objects.
   */
  boolean isExact() {
    try {
      return !hasMetOpaque && containerChecks.stream().allMatch(BooleanSupplier::getAsBoolean);
    } catch (ConcurrentModificationException invalidSubList) {
      return false;
    }
  }

  /** Called with each answer of {@code removeEldestEntry}, so that a refilled map drops nothing. */
  public static boolean evicts(boolean wanted) {
    return wanted && !(current() instanceof Rollback current && current.isRestoring);
  }

  @Override
  public void close() {
    slot.current = null;
    SLOT.remove();
  }

  private void reach(Object value) {
    boolean isLeaf =
        value == null
            || value instanceof String
            || value instanceof Integer
            || value instanceof Long
            || value instanceof Entity
            || value instanceof Enum;
    if (!isLeaf && saved.add(value)) {
      toSave.push(value);
    }
  }

  private void save(Object value) {
    if (value.getClass().isArray()) {
      saveArray(value);
      return;
    }
    saveFields(value);
    switch (value) {
      case Collection<?> collection when Fields.keepsElementsInTheJdk(value) ->
          saveCollection(collection);
      case Map<?, ?> map when Fields.keepsElementsInTheJdk(value) -> saveMap(map);
      case Optional<?> optional -> reach(optional.orElse(null));
      case Answer<?> answer when answer.isReady() -> reach(answer.get());
      case Map.Entry<?, ?> entry -> saveEntry(entry);
      case BitSet bits -> saveBits(bits, (BitSet) bits.clone());
      case StringBuilder text -> saveText(text, text.toString());
      case AtomicInteger number -> saveNumber(number, number.get());
      case AtomicLong number -> saveNumber(number, number.get());
      case AtomicBoolean flag -> saveFlag(flag, flag.get());
      case AtomicReference<?> reference -> saveReference(reference);
      case AtomicIntegerArray array -> saveElements(array.length(), array::get, array::set);
      case AtomicLongArray array -> saveElements(array.length(), array::get, array::set);
      case AtomicReferenceArray<?> array -> saveReferences(array);
      case Answer<?> _ -> {}
      default -> hasMetOpaque |= isOpaque(value.getClass());
    }
  }

  private static boolean isOpaque(Class<?> type) {
    return type.getModule().isNamed()
        ? !Modifier.isAbstract(type.getModifiers()) && !UNCHANGING.matcher(type.getName()).matches()
        : isOpaque(type.getSuperclass());
  }

  /** The JDK's own comparators are left alone, since they are common and have no state. */
  private void reachComparator(Object container) {
    Comparator<?> comparator =
        switch (container) {
          case SortedSet<?> set -> set.comparator();
          case SortedMap<?, ?> map -> map.comparator();
          case PriorityQueue<?> queue -> queue.comparator();
          default -> null;
        };
    if (comparator != null && !Fields.isJdk(comparator)) {
      reach(comparator);
    }
  }

  private void saveFields(Object owner) {
    for (Field field : Fields.of(owner.getClass())) {
      Object value = Fields.read(field, owner);
      if (!field.getType().isPrimitive()) {
        reach(value);
      }
      if (!Modifier.isFinal(field.getModifiers())) {
        objectRestorers.add(() -> Fields.write(field, owner, value));
      }
      if (WatchingLoader.isLazyInALibrary(field, value)) {
        lazyFieldRestorers.add(() -> Fields.write(field, owner, value));
      }
    }
  }

  private void saveArray(Object array) {
    int length = Array.getLength(array);
    Object copy = Array.newInstance(array.getClass().getComponentType(), length);
    System.arraycopy(array, 0, copy, 0, length);
    objectRestorers.add(() -> System.arraycopy(copy, 0, array, 0, length));
    if (array instanceof Object[] elements && !(array instanceof String[])) {
      for (Object element : elements) {
        reach(element);
      }
    }
  }

  private <E> void saveCollection(Collection<E> collection) {
    List<E> before;
    try {
      before = new ArrayList<>(collection);
    } catch (ConcurrentModificationException invalidSubList) {
      return;
    }
    before.forEach(this::reach);
    reachComparator(collection);
    containerChecks.add(() -> sameObjects(before, new ArrayList<>(collection)));
    boolean isView = VIEW.matcher(collection.getClass().getName()).matches();
    (isView ? viewRestorers : containerRestorers)
        .add(
            () -> {
              try {
                if (!sameObjects(before, new ArrayList<>(collection))) {
                  refill(collection, before);
                  hasRefilled = true;
                }
              } catch (UnsupportedOperationException
                  | ConcurrentModificationException unusableView) {
                // What it shows is restored in its own right.
              }
            });
  }

  private static <E> void refill(Collection<E> collection, List<E> elements) {
    if (collection instanceof List<E> list && list.size() == elements.size()) {
      Collections.copy(list, elements);
    } else {
      collection.clear();
      boolean addsAtTheFront = collection.getClass() == LAST_IN_FIRST_OUT;
      collection.addAll(addsAtTheFront ? elements.reversed() : elements);
    }
  }

  private <K, V> void saveMap(Map<K, V> map) {
    List<K> keys = new ArrayList<>(map.keySet());
    List<V> values = new ArrayList<>(map.values());
    keys.forEach(this::reach);
    values.forEach(this::reach);
    reachComparator(map);
    BooleanSupplier isAsBefore =
        () ->
            sameObjects(keys, new ArrayList<>(map.keySet()))
                && sameObjects(values, new ArrayList<>(map.values()));
    containerChecks.add(isAsBefore);
    containerRestorers.add(
        () -> {
          if (isAsBefore.getAsBoolean()) {
            return;
          }
          try {
            map.clear();
          } catch (UnsupportedOperationException readOnlyView) {
            return;
          }
          for (int i = 0; i < keys.size(); i++) {
            map.put(keys.get(i), values.get(i));
          }
          hasRefilled = true;
        });
  }

  private <V> void saveEntry(Map.Entry<?, V> entry) {
    V value = entry.getValue();
    reach(entry.getKey());
    reach(value);
    objectRestorers.add(
        () -> {
          if (!sameObjects(
              Collections.singletonList(value), Collections.singletonList(entry.getValue()))) {
            entry.setValue(value);
          }
        });
  }

  private void saveBits(BitSet bits, BitSet before) {
    objectRestorers.add(
        () -> {
          bits.clear();
          bits.or(before);
        });
  }

  private void saveText(StringBuilder text, String before) {
    objectRestorers.add(() -> text.replace(0, text.length(), before));
  }

  private void saveNumber(AtomicInteger number, int before) {
    objectRestorers.add(() -> number.set(before));
  }

  private void saveNumber(AtomicLong number, long before) {
    objectRestorers.add(() -> number.set(before));
  }

  private <V> void saveReference(AtomicReference<V> reference) {
    V before = reference.get();
    reach(before);
    objectRestorers.add(() -> reference.set(before));
  }

  private <V> void saveReferences(AtomicReferenceArray<V> array) {
    saveElements(array.length(), array::get, array::set);
  }

  private <V> void saveElements(int length, IntFunction<V> getter, BiConsumer<Integer, V> setter) {
    List<V> before = IntStream.range(0, length).mapToObj(getter).toList();
    before.forEach(this::reach);
    objectRestorers.add(
        () -> IntStream.range(0, length).forEach(i -> setter.accept(i, before.get(i))));
  }

  private void saveFlag(AtomicBoolean flag, boolean before) {
    objectRestorers.add(() -> flag.set(before));
  }

  private static boolean sameObjects(List<?> left, List<?> right) {
    if (left.size() != right.size()) {
      return false;
    }
    for (int i = 0; i < left.size(); i++) {
      if (left.get(i) != right.get(i)) {
        return false;
      }
    }
    return true;
  }
}
