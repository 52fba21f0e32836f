package baton.steps.util;

import baton.steps.journal.Journal;
import baton.steps.journal.Marks;
import baton.steps.journal.Restorable;
import baton.steps.journal.Tracked;
import java.security.SecureRandom;
import java.util.function.Predicate;

/**
 * The journalled links of a hash map: buckets, and a ring in order of iteration. Each bucket is
 * kept in that order too, so keys with equal hashes are tried in the same order whatever the
 * table's size or history.
 */
final class HashTable<K, V> implements Restorable {
  /** No one can see which bucket a key is in, so it is secret: no client can aim keys at one. */
  private static final long MULTIPLIER = new SecureRandom().nextLong() | 1;

  private static final int LINK = 0;
  private static final int UNLINK = 1;
  private static final int WHOLE = 2;

  static final class Link<K, V> extends Node<K, V> {
    int hash;

    /** Rises along the ring. */
    long rank;

    Link<K, V> sameBucket;
    Link<K, V> before = this;
    Link<K, V> after = this;
  }

  private record Place<K, V>(Link<K, V> link, Link<K, V> before, long rank, int hash) {}

  /** Stands before the first link and after the last. */
  final Link<K, V> ends = new Link<>();

  int count;
  int changes;

  private final Tracked owner;
  private Link<K, V>[] buckets = newBuckets(1);
  private long savedEpoch;
  private int entriesSinceSaved;

  HashTable(Tracked owner) {
    this.owner = owner;
  }

  Link<K, V> bucket(int hash) {
    return buckets[indexOf(hash)];
  }

  /** Puts a link that is in no table at one end. */
  void add(Link<K, V> link, boolean first) {
    Journal journal = Journal.current();
    if (needsEntry(journal)) {
      journal.record(this, LINK, changes, link);
    }
    if (first) {
      link(link, ends, ends.after.rank - 1);
    } else {
      append(link);
    }
    changes++;
  }

  void remove(Link<K, V> link) {
    Journal journal = Journal.current();
    if (needsEntry(journal)) {
      journal.record(this, UNLINK, changes, placeOf(link));
    }
    if (Marks.isKept(owner.batonMark())) {
      journal.removals().add(link);
    }
    unlink(link);
    changes++;
  }

  /** Journals nothing, so it is only for a table that is being made. */
  void append(Link<K, V> link) {
    link(link, ends.before, ends.before.rank + 1);
  }

  /** Gives the links these hashes, in order. Even a frozen map may need that. */
  void rehash(int[] hashes) {
    Place<K, V>[] places = saveWhole(Journal.current());
    reset();
    for (int i = 0; i < places.length; i++) {
      places[i].link.hash = hashes[i];
      append(places[i].link);
    }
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
    if (!journal.isOldOnceTakenBack(owner, owner.batonMark()) || savedEpoch == journal.epoch()) {
      return false;
    }
    entriesSinceSaved = Math.min(entriesSinceSaved + 1, Journal.MOST_COUNTED_ENTRIES);
    if (!journal.shouldSaveWhole(count, entriesSinceSaved)) {
      return true;
    }
    saveWhole(journal);
    return false;
  }

  private Place<K, V>[] saveWhole(Journal journal) {
    @SuppressWarnings("unchecked")
    Place<K, V>[] places = new Place[count];
    int index = 0;
    for (Link<K, V> link = ends.after; link != ends; link = link.after) {
      places[index++] = placeOf(link);
    }
    journal.record(this, WHOLE, changes, places);
    savedEpoch = journal.epoch();
    entriesSinceSaved = 0;
    return places;
  }

  private Place<K, V> placeOf(Link<K, V> link) {
    return new Place<>(link, link.before, link.rank, link.hash);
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
    link(place.link, place.before, place.rank);
  }

  private void reset() {
    buckets = newBuckets(buckets.length);
    ends.before = ends;
    ends.after = ends;
    count = 0;
  }

  private void link(Link<K, V> link, Link<K, V> before, long rank) {
    if (count >= buckets.length) {
      buckets = newBuckets(Math.max(8, 4 * buckets.length));
      for (Link<K, V> each = ends.before; each != ends; each = each.before) {
        addToBucket(each);
      }
    }
    link.rank = rank;
    link.before = before;
    link.after = before.after;
    link.after.before = link;
    before.after = link;
    addToBucket(link);
    count++;
  }

  private void addToBucket(Link<K, V> link) {
    int index = indexOf(link.hash);
    Link<K, V> previous = null;
    Link<K, V> next = buckets[index];
    for (; next != null && next.rank < link.rank; next = next.sameBucket) {
      previous = next;
    }
    link.sameBucket = next;
    if (previous == null) {
      buckets[index] = link;
    } else {
      previous.sameBucket = link;
    }
  }

  private void unlink(Link<K, V> link) {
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
    link.before.after = link.after;
    link.after.before = link.before;
    count--;
  }

  private int indexOf(int hash) {
    return (int) ((hash * MULTIPLIER) >>> Integer.SIZE) & (buckets.length - 1);
  }

  @SuppressWarnings("unchecked")
  private static <K, V> Link<K, V>[] newBuckets(int length) {
    return new Link[length];
  }
}
