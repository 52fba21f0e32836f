package baton.abi.codec;

import baton.Entity;
import baton.steps.bytes.ByteWriter;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Notes which classes, constants and collections one stored form holds outside its dropped fields,
 * as a {@link ValueReader} meets them. The numbers are those of the {@link TypeDictionary}.
 */
public final class KindCensus {
  /** Begins the name of a collection that has no place in the stored form. */
  public static final String MADE_BY_A_MIGRATION = "migrated/";

  private final BitSet all = new BitSet();
  private final BitSet live = new BitSet();

  /** By the numbers that back references use. */
  private final BitSet droppedObjects = new BitSet();

  /** By their places in the stored form. */
  private final Map<String, Object> collections = new LinkedHashMap<>();

  private final Set<Object> droppedCollections = Collections.newSetFromMap(new IdentityHashMap<>());

  private final Map<String, Object> values = new LinkedHashMap<>();
  private final Map<String, Object> liveValues = new LinkedHashMap<>();
  private boolean notesValues;
  private Consumer<Object> storedObjects = _ -> {};
  private BiConsumer<String, Object> unmigrated = (_, _) -> {};

  private boolean sharesDroppedObject;
  boolean isInDroppedField;

  /**
   * One that also finds the {@link #liveValues}, which takes longer. It shows the viewer each
   * object with an identity as that is read.
   */
  public static KindCensus withValues(Consumer<Object> viewer) {
    KindCensus census = new KindCensus();
    census.notesValues = true;
    census.storedObjects = viewer;
    return census;
  }

  /** One that shows each collection, with its place, before a migration can change it. */
  public static KindCensus showingUnmigrated(BiConsumer<String, Object> viewer) {
    KindCensus census = new KindCensus();
    census.unmigrated = viewer;
    return census;
  }

  /** Call it once the stored form has been read. */
  public void beforeMigrations() {
    collections.forEach(unmigrated);
  }

  /** If a remaining field shares an object with a dropped one, any kind may be inside that. */
  public BitSet liveKinds() {
    return sharesDroppedObject ? all : live;
  }

  /**
   * The collections and maps that the decoded entity holds. Each has a name for its place in the
   * stored form, which does not depend on the version that reads it.
   */
  public Map<String, Object> liveCollections(CodecTable codecs, Entity decoded) {
    if (sharesDroppedObject && !droppedCollections.isEmpty()) {
      ObjectVisitor revival =
          (value, _) -> {
            droppedCollections.remove(value);
            return true;
          };
      new ValueWriter(codecs).begin(new ByteWriter(), revival, Long.MAX_VALUE).writeState(decoded);
    }
    collections.values().removeIf(droppedCollections::contains);
    return collections;
  }

  /**
   * Notes the collections that migrations have made, whose keys a later one may have changed. Those
   * that they have used up still count, since they may have searched them.
   *
   * @param remaining by identity, all that the migrated entity holds
   */
  public void afterMigrations(Set<Object> remaining) {
    Set<Object> known = Collections.newSetFromMap(new IdentityHashMap<>());
    known.addAll(collections.values());
    remaining.stream()
        .filter(
            each -> (each instanceof Collection || each instanceof Map) && !known.contains(each))
        .forEach(each -> collections.put(MADE_BY_A_MIGRATION + collections.size(), each));
  }

  /** The comparators and the application's objects that it holds, named in the same way. */
  public Map<String, Object> liveValues() {
    return sharesDroppedObject ? values : liveValues;
  }

  /** A collection without identity is a constant, which the new code makes afresh. */
  void made(Object value, boolean hasIdentity, int bytesLeft) {
    if (hasIdentity) {
      storedObjects.accept(value);
    }
    if (hasIdentity && (value instanceof Collection || value instanceof Map)) {
      addCollection(Integer.toString(bytesLeft), value);
    }
    if (notesValues
        && value != null
        && (value instanceof Comparator || StoredClasses.isOwn(value.getClass()))) {
      addValue(Integer.toString(bytesLeft), value);
    }
  }

  private void addValue(String place, Object value) {
    values.put(place, value);
    if (!isInDroppedField) {
      liveValues.put(place, value);
    }
  }

  private void addCollection(String place, Object collection) {
    collections.put(place, collection);
    if (isInDroppedField) {
      droppedCollections.add(collection);
    }
  }

  void met(int storedTag) {
    if (storedTag >= Tags.FIRST_OWN) {
      all.set(storedTag - Tags.FIRST_OWN);
      if (!isInDroppedField) {
        live.set(storedTag - Tags.FIRST_OWN);
      }
    }
  }

  void numbered(int object) {
    droppedObjects.set(object, isInDroppedField);
  }

  void metAgain(int object) {
    sharesDroppedObject |= !isInDroppedField && droppedObjects.get(object);
  }

  /** One for a value that was written apart, to {@link #include} afterwards. */
  KindCensus forPart() {
    return notesValues ? withValues(storedObjects) : new KindCensus();
  }

  /** Takes in what a value holds that was written apart. */
  void include(KindCensus other, String place) {
    other.collections.forEach((inner, each) -> addCollection(place + "/" + inner, each));
    other.liveValues().forEach((inner, each) -> addValue(place + "/" + inner, each));
    droppedCollections.addAll(other.droppedCollections);
    sharesDroppedObject |= other.sharesDroppedObject;
    other.liveKinds().stream().forEach(kind -> met(Tags.FIRST_OWN + kind));
  }
}
