package baton.abi.util;

import baton.abi.journal.Journal;
import baton.abi.journal.MarkWord;
import baton.abi.journal.ObjectPart;
import baton.abi.journal.Tracked;
import baton.abi.values.Barriers;
import java.security.SecureRandom;
import java.util.function.Predicate;

/**
 * The journalled links of a hash map: buckets, and a ring in order of iteration. Links with equal
 * hashes form a ring of their own in that order too, so they are tried in the same order whatever
 * the table's size or history. Only the first of them is in a bucket, so adding, removing and
 * decoding take no longer when many keys collide.
 */
final class HashTable<K, V> implements ObjectPart {
  /**
   * Random, so that no client can choose keys that fall in one bucket. Iteration does not follow
   * the buckets, so this never shows.
   */
  private static final long MULTIPLIER = new SecureRandom().nextLong() | 1;

  /** Past this many keys with one hash, a search by order is quicker than trying each. */
  private static final int FEW_COLLISIONS = 8;

  private static final int LINK = 0;
  private static final int UNLINK = 1;
  private static final int WHOLE = 2;

  static final class Link<K, V> extends Node<K, V> {
    int hash;

    private Link<K, V> sameBucket;
    private Link<K, V> earlierWithHash;
    private Link<K, V> laterWithHash;
    Link<K, V> before = this;
    Link<K, V> after = this;
  }

  /** {@code earlierWithHash} is null for the first link with its hash. */
  private record Place<K, V>(
      Link<K, V> link, Link<K, V> before, Link<K, V> earlierWithHash, int hash) {}

  /** Stands before the first link and after the last. */
  final Link<K, V> ends = new Link<>();

  int count;
  int changes;

  private final Tracked owner;
  private Link<K, V>[] buckets = newBuckets(1);

  /** The links with ordered keys, once a search has met many collisions. It affects only speed. */
  private java.util.TreeMap<Object, Link<K, V>> byOrder;

  private long savedEpoch;
  private int entriesSinceSaved;

  HashTable(Tracked owner) {
    this.owner = owner;
  }

  /** The first link with this hash, or null. */
  Link<K, V> first(int hash) {
    Link<K, V> link = buckets[indexOf(hash)];
    while (link != null && link.hash != hash) {
      link = link.sameBucket;
    }
    return link;
  }

  /** The next link with the same hash, or null. */
  Link<K, V> next(Link<K, V> link, Link<K, V> first) {
    return link.laterWithHash == first ? null : link.laterWithHash;
  }

  /** Finds a key that {@link TableKeys#isOrdered}, in logarithmic time at worst. */
  Link<K, V> findOrdered(Object key, int hash) {
    Link<K, V> first = first(hash);
    int tried = 0;
    for (Link<K, V> link = first; link != null; link = next(link, first)) {
      if (key.equals(link.key)) {
        return link;
      } else if (++tried == FEW_COLLISIONS) {
        return byOrder().get(key);
      }
    }
    return null;
  }

  private java.util.TreeMap<Object, Link<K, V>> byOrder() {
    if (byOrder == null) {
      byOrder = new java.util.TreeMap<>(TableKeys::compare);
      for (Link<K, V> link = ends.after; link != ends; link = link.after) {
        if (TableKeys.isOrdered(link.key)) {
          byOrder.put(link.key, link);
        }
      }
    }
    return byOrder;
  }

  /** Puts a link that is in no table at one end. */
  void add(Link<K, V> link, boolean first) {
    Journal journal = Barriers.journal();
    if (needsEntry(journal)) {
      journal.record(this, LINK, changes, link);
    }
    if (first) {
      link(link, ends, null);
    } else {
      append(link);
    }
    changes++;
  }

  /** Removes a link that will not be added again, as one is that only moves. */
  void take(Link<K, V> link) {
    remove(link);
    if (MarkWord.isInState(owner.batonMark())) {
      Barriers.journal().removals().noteTaken(link.value, owner);
    }
  }

  void remove(Link<K, V> link) {
    Journal journal = Barriers.journal();
    if (needsEntry(journal)) {
      journal.record(this, UNLINK, changes, placeOf(link));
    }
    if (MarkWord.isInState(owner.batonMark())) {
      journal.removals().add(link);
    }
    unlink(link);
    changes++;
  }

  /** Spares an empty table that is being made from growing step by step. */
  void reserve(int linkCount) {
    if (linkCount > buckets.length) {
      buckets = newBuckets(Integer.highestOneBit(linkCount) << 1);
    }
  }

  /** Journals nothing, so it is only for a table that is being made. */
  void append(Link<K, V> link) {
    Link<K, V> first = first(link.hash);
    link(link, ends.before, first == null ? null : first.earlierWithHash);
  }

  /** Gives the links these hashes, in order, and returns their old ones. It journals nothing. */
  int[] rehash(int[] hashes) {
    int[] oldHashes = new int[count];
    Link<K, V> link = ends.after;
    reset();
    for (int i = 0; i < oldHashes.length; i++) {
      Link<K, V> next = link.after;
      oldHashes[i] = link.hash;
      link.hash = hashes[i];
      append(link);
      link = next;
    }
    return oldHashes;
  }

  @Override
  public Object batonWhole() {
    return owner;
  }

  boolean allMatch(Predicate<Link<K, V>> test) {
    for (Link<K, V> link = ends.after; link != ends; link = link.after) {
      if (!test.test(link)) {
        return false;
      }
    }
    return true;
  }

  private boolean needsEntry(Journal journal) {
    if (!Barriers.isOldOnceRevoked(journal, owner, owner.batonMark())
        || savedEpoch == journal.epoch()) {
      return false;
    }
    entriesSinceSaved = Math.min(entriesSinceSaved + 1, Journal.MOST_COUNTED_ENTRIES);
    if (!journal.shouldSaveWhole(count, entriesSinceSaved)) {
      return true;
    }
    saveWhole(journal);
    return false;
  }

  void saveWhole(Journal journal) {
    @SuppressWarnings("unchecked")
    Place<K, V>[] places = new Place[count];
    int index = 0;
    for (Link<K, V> link = ends.after; link != ends; link = link.after) {
      places[index++] = placeOf(link);
    }
    journal.record(this, WHOLE, changes, places);
    savedEpoch = journal.epoch();
    entriesSinceSaved = 0;
  }

  private Place<K, V> placeOf(Link<K, V> link) {
    boolean isFirst = link.earlierWithHash == link || first(link.hash) == link;
    return new Place<>(link, link.before, isFirst ? null : link.earlierWithHash, link.hash);
  }

  @Override
  @SuppressWarnings("unchecked")
  public void batonRestore(int operation, long oldChanges, Object reference) {
    changes = (int) oldChanges;
    if (operation == LINK) {
      unlink((Link<K, V>) reference);
    } else if (operation == UNLINK) {
      putBack((Place<K, V>) reference);
    } else {
      reset();
      for (Place<K, V> place : (Place<K, V>[]) reference) {
        putBack(place);
      }
    }
  }

  private void putBack(Place<K, V> place) {
    place.link.hash = place.hash;
    link(place.link, place.before, place.earlierWithHash);
  }

  private void reset() {
    buckets = newBuckets(buckets.length);
    byOrder = null;
    ends.before = ends;
    ends.after = ends;
    count = 0;
  }

  private void link(Link<K, V> link, Link<K, V> before, Link<K, V> earlierWithHash) {
    if (count >= buckets.length) {
      grow();
    }
    link.before = before;
    link.after = before.after;
    link.after.before = link;
    before.after = link;
    if (earlierWithHash != null) {
      joinAfter(earlierWithHash, link);
    } else if (first(link.hash) instanceof Link<K, V> first) {
      joinAfter(first.earlierWithHash, link);
      removeFromBucket(first);
      addToBucket(link);
    } else {
      link.earlierWithHash = link;
      link.laterWithHash = link;
      addToBucket(link);
    }
    if (byOrder != null && TableKeys.isOrdered(link.key)) {
      byOrder.put(link.key, link);
    }
    count++;
  }

  private void joinAfter(Link<K, V> earlier, Link<K, V> link) {
    link.earlierWithHash = earlier;
    link.laterWithHash = earlier.laterWithHash;
    link.laterWithHash.earlierWithHash = link;
    earlier.laterWithHash = link;
  }

  private void unlink(Link<K, V> link) {
    if (first(link.hash) == link) {
      removeFromBucket(link);
      if (link.laterWithHash != link) {
        addToBucket(link.laterWithHash);
      }
    }
    link.earlierWithHash.laterWithHash = link.laterWithHash;
    link.laterWithHash.earlierWithHash = link.earlierWithHash;
    link.before.after = link.after;
    link.after.before = link.before;
    if (byOrder != null && TableKeys.isOrdered(link.key)) {
      byOrder.remove(link.key);
    }
    count--;
  }

  private void grow() {
    Link<K, V>[] old = buckets;
    buckets = newBuckets(Math.max(8, 4 * old.length));
    for (Link<K, V> link : old) {
      while (link != null) {
        Link<K, V> next = link.sameBucket;
        addToBucket(link);
        link = next;
      }
    }
  }

  private void addToBucket(Link<K, V> link) {
    int index = indexOf(link.hash);
    link.sameBucket = buckets[index];
    buckets[index] = link;
  }

  private void removeFromBucket(Link<K, V> link) {
    int index = indexOf(link.hash);
    if (buckets[index] == link) {
      buckets[index] = link.sameBucket;
    } else {
      Link<K, V> previous = buckets[index];
      while (previous.sameBucket != link) {
        previous = previous.sameBucket;
      }
      previous.sameBucket = link.sameBucket;
    }
  }

  private int indexOf(int hash) {
    return (int) ((hash * MULTIPLIER) >>> Integer.SIZE) & (buckets.length - 1);
  }

  @SuppressWarnings("unchecked")
  private static <K, V> Link<K, V>[] newBuckets(int length) {
    return new Link[length];
  }
}
