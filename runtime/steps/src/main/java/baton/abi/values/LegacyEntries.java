package baton.abi.values;

import baton.abi.codec.MapEntry;
import baton.abi.journal.MarkWord;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.Set;

/**
 * Decides which stored entries stay frozen in the replay of a {@linkplain Context#isLegacy legacy}
 * jar. Its entries do not know their maps, so all of them stay frozen if any map may have passed.
 * Frozen marks are stored, so a replay must make the same choice as the logged run.
 */
final class LegacyEntries {
  private final Context context;
  private final Borrows borrows;

  /** The stored copies of entries, and all beneath them. */
  private final RangeSet stored = new RangeSet();

  private boolean staysFrozen;

  LegacyEntries(Context context, Borrows borrows) {
    this.context = context;
    this.borrows = borrows;
  }

  void clear() {
    stored.clear();
    staysFrozen = false;
  }

  void save(ByteWriter out) {
    stored.write(out.writeBoolean(staysFrozen));
  }

  void restore(ByteReader in) {
    staysFrozen = in.readBoolean();
    stored.read(in);
  }

  void borrowed(MapEntry entry) {
    staysFrozen |=
        MarkWord.isFrozen(MarkWord.of(entry.owner())) && !borrows.isOriginal(Borrows.mapOf(entry));
  }

  void moved(EntryMap<?, ?> map) {
    map.batonEntries()
        .forEachRemaining(entry -> staysFrozen |= borrows.isBorrowed(MarkWord.of(entry)));
  }

  /** Searches the parts of one entity's state, and adds to what is sure to stay frozen. */
  void search(Set<Object> parts, Parts staying, boolean hasBorrowedEntry) {
    Parts entries = context.values.newSearch();
    for (Object part : parts) {
      long mark = MarkWord.of(part);
      staysFrozen |= hasBorrowedEntry && part instanceof EntryMap && borrows.isCopy(part);
      if (borrows.originalOf(mark) instanceof MapEntry lent
          && (parts.contains(lent) || parts.contains(Borrows.mapOf(lent)))) {
        staying.ofValue(part);
      } else if (hasBorrowedEntry && part instanceof MapEntry && borrows.isBorrowed(mark)) {
        entries.ofValue(part);
      }
    }
    entries.addCopiesTo(stored);
  }

  void afterSearches(RangeSet shared) {
    if (staysFrozen) {
      shared.addAll(stored);
    }
  }
}
