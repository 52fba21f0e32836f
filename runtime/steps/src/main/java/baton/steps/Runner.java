package baton.steps;

import baton.Entity;
import baton.abi.EntityType;
import baton.steps.bytes.ByteSlice;
import baton.steps.bytes.ContentHashes;
import java.util.List;

/**
 * Runs a program's steps for one worker, on one thread at a time. Many runners may share a thread.
 *
 * <p>A <em>visit</em> is what a transaction does on one worker between two messages. It follows
 * local calls until the transaction ends or must go elsewhere. It is deterministic: equal inputs on
 * equal state give an outcome with equal bytes. The scheduler runs transactions speculatively, so a
 * visit may be handed states and answers that no serial run produces, and must still come back with
 * an outcome. It undoes nothing itself, even on an abort. No mutable object is ever reachable from
 * two entities.
 */
public interface Runner {
  /**
   * Budgets and caches are set in stored bytes, and leave room for this much growth in decoding.
   */
  int HEAP_BYTES_FOR_A_STORED_BYTE = 4;

  /** What one transaction has left on this worker for its later visits, such as parked frames. */
  interface Parking {
    /** Forgets every frame, and frees what they hold. The parking may then be used afresh. */
    void clear();

    boolean isEmpty();
  }

  Parking newParking();

  /** The first visit of a transaction. {@code call} names the workflow and has its arguments. */
  Outcome start(Parking parking, Facts facts, String requestId, byte[] call);

  /** A later visit. If the message came from an {@link Outcome.Call}, its target is here. */
  Outcome resume(Parking parking, Facts facts, byte[] message);

  /**
   * What the last visit's transaction had used when that visit ended.
   *
   * @param turns in all its visits so far
   * @param allocatedBytes in the last visit alone, with what its parked frames may hold of its
   *     message, or what it added to entities if that is more
   * @param walkedBytes of the state that the last visit decoded or searched, its largest walk apart
   * @param exceededLimit whether the last visit was stopped by one of the {@link Limits}
   * @param readTime whether the last visit asked for the time
   */
  record Usage(
      long turns, long allocatedBytes, long walkedBytes, boolean exceededLimit, boolean readTime) {
    public static final Usage NONE = new Usage(0, 0, 0, false, false);
  }

  /** Whether the last visit met {@link Limits#allocatedBytes}. */
  default boolean exceededAllocation() {
    return false;
  }

  /** Whether the last visit was stopped as {@link Host#guardsHeap} allows. */
  default boolean foundHeapFull() {
    return false;
  }

  /**
   * Whether that visit itself had filled the heap. This collects garbage, so clear the undo log
   * first.
   */
  default boolean hadFilledHeap() {
    return false;
  }

  default Usage usage() {
    return Usage.NONE;
  }

  Undo undo();

  /** The entity's stored form, which later versions of the program can read too. */
  byte[] encode(Entity entity);

  /**
   * Journals nothing and enters no cell. It may be called in the middle of a visit.
   *
   * @throws UnreadableState which a {@link Host} lets pass, without changing the current cell
   */
  Entity decode(EntityType type, String key, byte[] state);

  /**
   * Bytes that depend only on the entity's values, and are valid until this runner is next used. A
   * stored form is not so: it also shows which version wrote it, and when it was last encoded.
   */
  default ByteSlice canonicalForm(Entity entity) {
    return ByteSlice.of(encode(entity));
  }

  /**
   * The same for an entity that has not changed since it was encoded as those bytes. If this runner
   * has just done that, it mostly needs no second walk.
   */
  default ByteSlice canonicalForm(byte[] encoded, Entity entity) {
    return canonicalForm(entity);
  }

  /** The same for a stored entity. Not during a visit. */
  default ByteSlice canonicalForm(EntityType type, String key, byte[] state) {
    return canonicalForm(decode(type, key, state));
  }

  /** A hash that depends only on the seed and the entity's values. Not during a visit. */
  default long contentHash(long seed, Entity entity) {
    ByteSlice form = canonicalForm(entity);
    return ContentHashes.of(seed, form.array(), form.offset(), form.length());
  }

  /** The same for a stored entity. */
  default long contentHash(long seed, EntityType type, String key, byte[] state) {
    return contentHash(seed, decode(type, key, state));
  }

  /** Whether the entity of the last {@link #contentHash} holds a view of a list. */
  default boolean lastHashMetListView() {
    return false;
  }

  /**
   * Roughly the heap that the entity which was last encoded or decoded takes as objects. Its stored
   * form says little about that: an array of a million zeros is stored in a few bytes.
   */
  default long lastHeapBytes() {
    return 0;
  }

  /** An entity's size as its limit counts it, unfinished changes included. It walks all of it. */
  default long measure(Entity entity) {
    return 0;
  }

  /**
   * At least the size of the entity's state. It rises by each value that is added, and falls only
   * to the exact size.
   */
  default long sizeBoundOf(Entity entity) {
    return 0;
  }

  /**
   * Like {@link #decode}, but from the state of another entity of the same class. A speculative run
   * uses that as a placeholder for an entity on another worker, to find out which keys the
   * transaction goes on to need. Every entity that the state refers to gets {@code referenceKey},
   * so that the host can tell them from real ones. Returns null if the state cannot be decoded that
   * way.
   */
  default Entity decodePlaceholder(EntityType type, String key, byte[] state, String referenceKey) {
    return decode(type, key, state);
  }

  /**
   * The effects that an entity has sent and that have no answer, oldest first. Not during a visit.
   */
  default List<PendingEffect> pendingEffects(EntityType type, String key, byte[] state) {
    return List.of();
  }

  /** Calls of entity methods and constructors so far, repeats included, for measuring work. */
  long callCount();
}
