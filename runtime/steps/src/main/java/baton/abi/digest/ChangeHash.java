package baton.abi.digest;

import baton.abi.codec.CodecTable;
import baton.abi.codec.CompiledEntity;
import baton.abi.journal.ArrayWrites;
import baton.abi.journal.Bookkeeping;
import baton.abi.journal.Journal;
import baton.abi.journal.ObjectPart;
import baton.steps.Runner;
import java.util.Map;

/**
 * Finds what a transaction has added to an entity's {@link ContentHash}, in a time that follows its
 * writes. The first entry for each place has the old value, and the entity has the new one. It
 * gives up at any entry that is not for a place with a term, or whose values are not both plain.
 */
public final class ChangeHash {
  private static final int NO_FIELD = -1;

  // The places of a map's entry: that it has been met, and that its old value has been counted.
  private static final int MET = 0;
  private static final int VALUE = 1;

  private final Journal journal;
  private final Terms terms;
  private final Places written = new Places();
  private final Elements elements = new Elements();
  private long sum;
  private boolean isKnown;

  public ChangeHash(CodecTable codecs, Journal journal) {
    this.journal = journal;
    terms = new Terms(codecs);
  }

  /** See {@link Runner#changeOfContentHash}. */
  public long of(long seed, CompiledEntity entity, int[] savepoints, int count) {
    terms.begin(seed, entity);
    written.clear();
    sum = 0;
    isKnown = !journal.hasRevertedEntries();
    for (int i = 0; i < count; i += 2) {
      for (int entry = savepoints[i]; entry < savepoints[i + 1] && isKnown; entry++) {
        add(entity, entry);
      }
    }
    terms.end();
    return isKnown ? sum : Runner.UNKNOWN_CHANGE;
  }

  private void add(CompiledEntity entity, int entry) {
    Object target = journal.targetAt(entry);
    int slot = journal.slotAt(entry);
    long number = journal.numberAt(entry);
    Object reference = journal.referenceAt(entry);
    if (slot < 0) { // It is a creation or a freeze.
      isKnown = false;
    } else if (target == entity) {
      addField(entity, slot, number, reference);
    } else if (target.getClass().isArray()) {
      addArrayElement(holderOf(target), target, slot, number, reference);
    } else if (target instanceof ArrayWrites.Range(Object array, Object copy)) {
      int field = holderOf(array);
      for (int i = 0; i < number && isKnown; i++) {
        if (copy instanceof Object[] references) {
          addArrayElement(field, array, slot + i, 0, references[i]);
        } else {
          addArrayElement(field, array, slot + i, ArrayWrites.bitsAt(copy, i), null);
        }
      }
    } else if (target instanceof ElementWrites writes) {
      elements.container = target instanceof ObjectPart part ? part.batonWhole() : target;
      elements.field = holderOf(elements.container);
      boolean isDescribed =
          elements.field != NO_FIELD && writes.batonDescribe(slot, number, reference, elements);
      isKnown &= isDescribed;
      elements.container = null;
    } else {
      isKnown = target instanceof Bookkeeping;
    }
  }

  private void addField(CompiledEntity entity, int field, long oldBits, Object old) {
    if (!written.add(entity, field)) {
      return;
    } else if (!terms.isReference(field)) {
      sum += terms.ofPrimitiveField(field, terms.bits(field));
      sum -= terms.ofPrimitiveField(field, oldBits);
    } else if (terms.reference(field) != old) {
      sum += terms.ofPlainField(field, hashOf(terms.reference(field)));
      sum -= terms.ofPlainField(field, hashOf(old));
    }
  }

  private void addArrayElement(int field, Object array, int index, long oldBits, Object old) {
    if (field == NO_FIELD) {
      isKnown = false;
    } else if (!written.add(array, index)) {
      return;
    } else if (!(array instanceof Object[] references)) {
      char type = ArrayWrites.elementTypeOf(array);
      sum += terms.ofPrimitiveElement(field, index, type, ArrayWrites.bitsAt(array, index));
      sum -= terms.ofPrimitiveElement(field, index, type, oldBits);
    } else if (references[index] != old) {
      Object present = references[index];
      sum += present == null ? 0 : terms.ofPlainElement(field, index, hashOf(present));
      sum -= old == null ? 0 : terms.ofPlainElement(field, index, hashOf(old));
    }
  }

  /** The first field that holds it. Had that field held another before, its entry would say so. */
  private int holderOf(Object container) {
    for (int field = 0; field < terms.fieldCount(); field++) {
      if (Terms.elementsOf(terms.reference(field)) == container) {
        return field;
      }
    }
    return NO_FIELD;
  }

  private long hashOf(Object value) {
    long hash = terms.hashOf(value);
    isKnown &= hash != Terms.NOT_PLAIN;
    return hash;
  }

  private final class Elements implements ElementWrites.Listener {
    Object container;
    int field;

    @Override
    public void element(int index, Object old, Object present) {
      if (written.add(container, index) && old != present) {
        sum += elementTerm(index, present) - elementTerm(index, old);
      }
    }

    private long elementTerm(int index, Object value) {
      return value == ElementWrites.NONE ? 0 : terms.ofPlainElement(field, index, hashOf(value));
    }

    /**
     * An entry's term is taken with its last value whenever it is linked or taken out. So one that
     * was there before, and had another value, owes the difference.
     */
    @Override
    public void replaced(Map.Entry<?, ?> entry, Object old) {
      var _ = written.add(entry, MET);
      if (written.add(entry, VALUE)) {
        long keyHash = hashOf(entry.getKey());
        sum += terms.ofEntry(field, keyHash, hashOf(entry.getValue()));
        sum -= terms.ofEntry(field, keyHash, hashOf(old));
      }
    }

    @Override
    public void linked(
        Map.Entry<?, ?> earlier, Map.Entry<?, ?> entry, Map.Entry<?, ?> later, boolean isAdded) {
      if (written.add(entry, MET) && isAdded) {
        var _ = written.add(entry, VALUE); // It is new, so its earlier values never counted.
      }
      long own = hashOf(entry.getKey());
      long before = earlier == null ? Terms.END : hashOf(earlier.getKey());
      long after = later == null ? Terms.END : hashOf(later.getKey());
      long added =
          terms.ofEntry(field, own, hashOf(entry.getValue()))
              + terms.ofNeighbours(field, before, own)
              + terms.ofNeighbours(field, own, after)
              - terms.ofNeighbours(field, before, after);
      sum += isAdded ? added : -added;
    }
  }
}
