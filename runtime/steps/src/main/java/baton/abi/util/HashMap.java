package baton.abi.util;

import baton.abi.charges.JdkLoops;
import baton.abi.codec.Sizes;
import baton.abi.codec.ValueReader;
import baton.abi.codec.ValueWriter;
import baton.abi.digest.Container;
import baton.abi.journal.Journal;
import baton.abi.journal.MarkWord;
import baton.abi.journal.Restorable;
import baton.abi.util.HashTable.Link;
import baton.abi.values.Barriers;
import baton.abi.values.Context;
import baton.steps.release.CompilerRelease;
import java.io.Serializable;
import java.lang.ref.WeakReference;
import java.util.Iterator;
import java.util.Map;
import java.util.NoSuchElementException;

/**
 * Stands in for {@link java.util.HashMap}, and iterates in order of insertion.
 *
 * <p>Hashes that the application computes are stored with the map, so that decoding need not run
 * its code. If the code has changed since, they are computed afresh at the first look-up.
 */
public class HashMap<K, V> extends TrackedMap<K, V> implements Container, Cloneable, Serializable {
  HashTable<K, V> table = new HashTable<>(this);

  private long mark = Barriers.newMark();

  /**
   * The digest of the application's code that computed the stored hashes, if that is not the code
   * which runs now. They must then be computed again. Otherwise null.
   */
  private Integer staleBuild;

  /** Whether any key was ever hashed by its address. It affects only speed. */
  private boolean hasUnfrozenKeys;

  public HashMap() {}

  public HashMap(int capacity) {
    this(capacity, 1);
  }

  public HashMap(int capacity, float loadFactor) {
    if (capacity < 0) {
      throw new IllegalArgumentException("Illegal initial capacity: " + capacity);
    } else if (!(loadFactor > 0)) {
      throw new IllegalArgumentException("Illegal load factor: " + loadFactor);
    }
  }

  public HashMap(Map<? extends K, ? extends V> entries) {
    entries.entrySet().forEach(entry -> addQuietly(entry.getKey(), entry.getValue()));
  }

  public static <K, V> HashMap<K, V> newHashMap(int expectedCount) {
    return new HashMap<>(expectedCount);
  }

  @Override
  public long batonMark() {
    return mark;
  }

  @Override
  public void batonMark(long mark) {
    this.mark = mark;
  }

  @Override
  final int count() {
    Barriers.beforeReading(mark);
    return table.count;
  }

  @Override
  final int changes() {
    Barriers.beforeReading(mark);
    return table.changes;
  }

  @Override
  final Link<K, V> find(Object key) {
    return find(key, TableKeys.hashOf(key));
  }

  @Override
  Node<K, V> findOrAdd(K key, V value) {
    return findOrAddAtEnd(key, value, false);
  }

  @Override
  final Node<K, V> delete(Object key) {
    Link<K, V> link = find(key);
    if (link != null) {
      table.take(link);
    }
    return link;
  }

  final Link<K, V> findOrAddAtEnd(K key, V value, boolean first) {
    int hash = TableKeys.hashOf(key);
    Link<K, V> existing = find(key, hash);
    if (existing == null) {
      table.add(newLink(key, value, hash), first);
      noteKey(key);
      if (MarkWord.isInState(mark)) {
        Barriers.journal().additions().add(this, key);
        Barriers.journal().additions().add(this, value);
      }
    }
    return existing;
  }

  private void addQuietly(K key, V value) {
    Link<K, V> existing = findOrAddAtEnd(key, value, false);
    if (existing != null) {
      existing.value = value;
    }
  }

  private Link<K, V> newLink(K key, V value, int hash) {
    Link<K, V> link = new Link<>();
    link.owner = this;
    link.key = key;
    link.value = value;
    link.hash = hash;
    link.mark = Barriers.newMark();
    return link;
  }

  private Link<K, V> find(Object key, int hash) {
    Barriers.beforeReading(mark);
    if (staleBuild != null) {
      rehash();
    }
    if (TableKeys.isOrdered(key)) {
      return table.findOrdered(key, hash);
    } else if (TableKeys.hasNoHashOfItsOwn(key)) {
      return findSame(key, hash);
    }
    int expectedChanges = table.changes;
    Link<K, V> first = table.first(hash);
    for (Link<K, V> link = first; link != null; link = table.next(link, first)) {
      if (!TableKeys.hasNoHashOfItsOwn(link.key)) {
        boolean matches = Hashes.isSameKey(key, link.key);
        requireUnchanged(expectedChanges);
        if (matches) {
          return link;
        }
        JdkLoops.collided();
      }
    }
    return null;
  }

  private Link<K, V> findSame(Object key, int hash) {
    Link<K, V> first = table.first(hash);
    for (Link<K, V> link = first; link != null; link = table.next(link, first)) {
      if (Identity.isKnownSame(key, link.key)) {
        return link;
      }
    }
    // A key that has been borrowed is hashed differently before and after it is frozen, so an
    // original and its copies may be in different buckets. A miss must then search all keys, and
    // aborts if it meets an outdated copy.
    boolean mayBeOutdated =
        Context.current() instanceof Context context && context.values.borrows.hasOutdatedCopies();
    if (mayBeOutdated
        || (MarkWord.isFrozen(MarkWord.of(key))
            && (hasUnfrozenKeys || !TableKeys.isFiledByName(key)))) {
      for (Link<K, V> link = table.ends.after; link != table.ends; link = link.after) {
        if (Identity.isKnownSame(key, link.key)) {
          return link;
        }
      }
      // Only a miss is charged for. Whether a key that is present needs this search depends on
      // where the entities live, and a charge must not.
      for (int i = 0; mayBeOutdated && i < table.count; i++) {
        JdkLoops.collided();
      }
    }
    // Buckets differ between processes, so a key that may be this one is sought among all.
    if (Lookalikes.concerns(key)) {
      for (Link<K, V> link = table.ends.after; link != table.ends; link = link.after) {
        Lookalikes.requireDistinct(key, link.key);
      }
    }
    return null;
  }

  private void noteKey(Object key) {
    hasUnfrozenKeys |= TableKeys.hasNoHashOfItsOwn(key) && !TableKeys.isFiledByName(key);
  }

  /** Before 0.3.1 the request paid for this, and its later changes to the table went unseen. */
  private void rehash() {
    boolean isFree = Context.runningCompiler().isAtLeast(CompilerRelease.V0_3_1);
    int[] hashes =
        new Keys<>(this)
            .stream().mapToInt(isFree ? TableKeys::unchargedHashOf : TableKeys::hashOf).toArray();
    Journal journal = Barriers.journal();
    int mark = journal.savepoint();
    if (!isFree) {
      table.saveWhole(journal);
    }
    journal.record(new Rehashed(new WeakReference<>(this)), 0, staleBuild, table.rehash(hashes));
    staleBuild = null;
    journal.markInvisible(mark);
  }

  /**
   * Undoes a rehash. A loop over a getter makes and rehashes a copy in each turn, so the journal
   * must not keep the map alive.
   */
  private record Rehashed(WeakReference<HashMap<?, ?>> target) implements Restorable {
    @Override
    public void batonRestore(int slot, long oldBuild, Object reference) {
      if (target.get() instanceof HashMap<?, ?> map) {
        map.staleBuild = (int) oldBuild;
        int[] oldHashes = (int[]) reference;
        // Later changes are still there only if the map is new, or is about to be restored whole.
        if (oldHashes.length == map.table.count) {
          map.table.rehash(oldHashes);
        }
      }
    }
  }

  @Override
  final Iterator<Node<K, V>> nodes(boolean backwards) {
    Barriers.beforeReading(mark);
    return new Walker(backwards);
  }

  @Override
  @SuppressWarnings("unchecked")
  public Object clone() {
    try {
      HashMap<K, V> copy = (HashMap<K, V>) super.clone();
      copy.mark = Barriers.newMark();
      copy.table = new HashTable<>(copy);
      copy.staleBuild = null;
      nodes(false).forEachRemaining(node -> copy.addQuietly(node.key, node.value));
      return copy;
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public final Container batonElements() {
    return getClass() == HashMap.class || getClass() == LinkedHashMap.class ? this : null;
  }

  @Override
  public void batonList(Contents contents) {
    for (Link<K, V> link = table.ends.after; link != table.ends; link = link.after) {
      contents.entry(link.key, link.value);
    }
  }

  @Override
  public void writeContents(ValueWriter out) {
    NodeCodec.write(out, this);
    out.countHeap(Sizes.HEAP_BYTES_FOR_A_TABLE);
    boolean storesHashes =
        out.addsToCanonical(() -> !table.allMatch(link -> TableKeys.isSimple(link.key)));
    out.uncounted().writeBoolean(storesHashes);
    if (storesHashes) {
      out.uncounted().writeInt(staleBuild != null ? staleBuild : out.build());
      for (Link<K, V> link = table.ends.after; link != table.ends; link = link.after) {
        out.uncounted().writeInt(TableKeys.isSimple(link.key) ? 0 : link.hash);
      }
    }
  }

  @Override
  @SuppressWarnings("unchecked")
  public void readContents(ValueReader in) {
    Link<K, V>[] links = NodeCodec.read(in, Link[]::new, Link::new);
    in.countHeap(Sizes.HEAP_BYTES_FOR_A_TABLE);
    boolean storesHashes = in.readBoolean();
    int build = storesHashes ? in.uncounted().readInt() : in.build();
    staleBuild = build == in.build() ? null : build;
    table.reserve(links.length);
    for (Link<K, V> link : links) {
      link.owner = this;
      int storedHash = storesHashes ? in.uncounted().readInt() : 0;
      if (TableKeys.isSimple(link.key)
          || !(storesHashes || in.compiler().isAtLeast(CompilerRelease.V0_3_1))) {
        link.hash = TableKeys.hashOf(link.key);
      } else if (storesHashes) {
        link.hash = storedHash;
      } else {
        // A deploy has given the key a hashCode. To call it here would charge whichever request
        // happens to decode the entity, so it waits for the first search.
        staleBuild = ~in.build();
      }
      noteKey(link.key);
      table.append(link);
    }
  }

  private final class Walker implements Iterator<Node<K, V>> {
    private final boolean backwards;
    private int expectedChanges = table.changes;
    private Link<K, V> next;
    private Link<K, V> last;

    Walker(boolean backwards) {
      this.backwards = backwards;
      next = backwards ? table.ends.before : table.ends.after;
    }

    @Override
    public boolean hasNext() {
      return next != table.ends;
    }

    @Override
    public Node<K, V> next() {
      requireUnchanged(expectedChanges);
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      last = next;
      next = backwards ? last.before : last.after;
      return last;
    }

    @Override
    public void remove() {
      if (last == null) {
        throw new IllegalStateException();
      }
      requireUnchanged(expectedChanges);
      table.take(last);
      last = null;
      expectedChanges = table.changes;
    }
  }
}
