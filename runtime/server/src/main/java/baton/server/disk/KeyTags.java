package baton.server.disk;

import baton.engine.state.Change;
import baton.engine.state.HashedKey;
import baton.engine.state.Partitions;
import java.security.SecureRandom;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Chooses what is hashed to make a key's tag in the {@link IndexSlot}: the whole key, or its name
 * without its type. A request's record and the entities that are named after it lie in one block,
 * so with a tag made from the name alone they share one slot, and one lookup. Other keys of one
 * name lie apart, and would then have to be told apart by reading each.
 *
 * <p>So a type is tagged by name if its first stored change was cold, and else by the whole key.
 * The index is built anew at each start, so neither that choice nor the seed need be kept. Safe for
 * several threads.
 */
final class KeyTags {
  private static final int UNSEEN = 0;
  private static final int BY_KEY = 1;
  private static final int BY_NAME = 2;

  private final long seed = new SecureRandom().nextLong();

  private final long fingerprintSeed = new SecureRandom().nextLong();

  /** Types with the same summary share a choice, which can only cost some time. */
  private final AtomicIntegerArray choices = new AtomicIntegerArray(Change.TYPE_SUMMARIES + 1);

  long seed() {
    return seed;
  }

  /**
   * Two keys are taken to be the same if their partitions, their tags and these 64 bits agree. The
   * seeds are new and secret, so with a billion keys that is wrong in under one store in 10^12.
   */
  long fingerprintOf(Change change) {
    return change.keyHash(fingerprintSeed);
  }

  /** A type that has never been stored is absent under any tag. */
  int of(HashedKey key) {
    boolean isByName = choices.get(choiceOf(key.partition(), key.typeSummary())) == BY_NAME;
    return IndexSlot.tagOf(isByName ? key.nameHash(seed) : key.hash(), isByName);
  }

  /** For a change that is in the store. */
  int of(StoreEntry entry) {
    Change change = entry.change();
    int type = choiceOf(change.partition(), change.typeSummary());
    if (choices.get(type) == UNSEEN) {
      choices.compareAndSet(type, UNSEEN, entry.isInBlock() ? BY_NAME : BY_KEY);
    }
    boolean isByName = choices.get(type) == BY_NAME;
    return IndexSlot.tagOf(isByName ? change.nameHash(seed) : change.keyHash(seed), isByName);
  }

  /**
   * The worker's own records have no type, and are the first in every store. They must not choose
   * for the records of requests, whose type has no name either.
   */
  private static int choiceOf(int partition, int typeSummary) {
    return partition < Partitions.COUNT ? typeSummary : Change.TYPE_SUMMARIES;
  }
}
