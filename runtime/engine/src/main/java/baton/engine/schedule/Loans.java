package baton.engine.schedule;

import baton.abi.EntityType;
import baton.engine.run.SlotTable;
import baton.engine.run.StepExecutor;
import baton.engine.run.ValueSlot;
import baton.engine.schedule.objects.ObjectSlot;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * The objects that this host has borrowed for one batch. Each arrives with the number of the first
 * transaction that claimed it, which is usually its only user. So it is decoded when that
 * transaction begins, and found by a linear search of that transaction's few loans. A hash index is
 * built only if some look-up fails that way.
 */
final class Loans {
  /**
   * What an owner allows a host.
   *
   * @param writableFrom the holder may write from that transaction on, and others may read before
   * @param isKept whether the host is to keep it for later batches
   * @param hasOneUser whether only one transaction has claimed it
   * @param isLogged whether the owner has logged its key for a replay of that host's huddle
   */
  record Terms(
      boolean isHolder, int writableFrom, boolean isKept, boolean hasOneUser, boolean isLogged) {}

  private static final int HOLDER = 1;
  private static final int ONE_USER = 2;
  private static final int LOGGED = 4;

  /** For more of one transaction's loans than this, the index is quicker than a search. */
  private static final int MAX_SEARCHED = 8;

  private final StepExecutor executor;
  private final LoanCache kept;
  private final Inbox inbox = new Inbox();

  /** By the number of their messages. Null for one that is still packed. */
  private ObjectSlot[] slots = {};

  /**
   * An open-addressing table. An entry has a name's hash in the high 32 bits and its loan's number
   * plus one in the low, or is zero. Null until it is first needed.
   */
  private long[] index;

  // The numbers of the running transaction's loans.
  private int ownFrom;
  private int ownTo;

  Loans(StepExecutor executor, LoanCache kept) {
    this.executor = executor;
    this.kept = kept;
  }

  static void send(
      RoundOutbox outbox, int host, int firstUser, ObjectSlot slot, byte[] stored, Terms terms) {
    ByteWriter out =
        outbox.to(host, MessageKind.LOAN).writeUnsigned(firstUser).writeBoolean(terms.isKept);
    ValueSlot.writeStored(out.writeUnsigned(slot.type.number()).writeString(slot.key), stored);
    out.writeUnsigned(slot.ownerIndex())
        .writeUnsigned(terms.writableFrom)
        .writeByte(
            (terms.isHolder ? HOLDER : 0)
                | (terms.hasOneUser ? ONE_USER : 0)
                | (terms.isLogged ? LOGGED : 0));
  }

  void receive(ByteReader in) {
    int firstUser = (int) in.readUnsigned();
    if (in.readBoolean()) {
      kept.keep(read(in));
      return;
    }
    inbox.add(firstUser, in);
    in.readUnsigned();
    in.skipString();
    ValueSlot.skipStored(in);
    in.readUnsigned();
    in.readUnsigned();
    in.readByte();
  }

  /** Must be called once all loans have arrived, and before {@link #begin}. */
  void sort(int transactionCount) {
    inbox.sort(transactionCount);
    slots = new ObjectSlot[inbox.size()];
  }

  /** Decodes that transaction's loans. Transactions must begin in ascending order. */
  void begin(int transaction) {
    int from = ownTo;
    while (from < slots.length && inbox.transactionOf(from) < transaction) {
      from++;
    }
    int to = from;
    while (to < slots.length && inbox.transactionOf(to) == transaction) {
      to++;
    }
    ownFrom = to - from <= MAX_SEARCHED ? from : to;
    ownTo = to;
    for (int number = ownFrom; number < to; number++) {
      if (slots[number] == null) {
        slots[number] = read(inbox.openInTurn(number));
      }
    }
  }

  /** Looks only among a few that the running transaction has claimed, and may return null. */
  ObjectSlot findOwn(EntityType type, String key) {
    for (int number = ownFrom; number < ownTo; number++) {
      if (slots[number].hasName(type, key)) {
        return slots[number];
      }
    }
    return null;
  }

  /** Returns null if there is none. The hash is the name's {@link SlotTable#hashOf}. */
  ObjectSlot find(EntityType type, String key, int hash) {
    if (index == null) {
      buildIndex();
    }
    int mask = index.length - 1;
    for (int at = hash & mask; index[at] != 0; at = (at + 1) & mask) {
      int number = (int) index[at] - 1;
      if ((int) (index[at] >>> Integer.SIZE) == hash) {
        if (slots[number] == null) {
          slots[number] = read(inbox.open(number));
        }
        if (slots[number].hasName(type, key)) {
          return slots[number];
        }
      }
    }
    return null;
  }

  /** In two loops, so that the cache misses of the second overlap. */
  private void buildIndex() {
    int[] hashes = new int[slots.length];
    for (int number = 0; number < hashes.length; number++) {
      ByteReader in = inbox.open(number);
      hashes[number] = SlotTable.hashOf(executor.readType(in), in.readString());
    }
    index = new long[HashCommon.nextPowerOfTwo(2 * hashes.length + 1)];
    int mask = index.length - 1;
    for (int number = 0; number < hashes.length; number++) {
      int at = hashes[number] & mask;
      while (index[at] != 0) {
        at = (at + 1) & mask;
      }
      index[at] = (long) hashes[number] << Integer.SIZE | (number + 1);
    }
  }

  private ObjectSlot read(ByteReader in) {
    ObjectSlot copy =
        ObjectSlot.borrowed(executor.readType(in), in.readString(), ValueSlot.readStored(in));
    copy.setOwnerIndex((int) in.readUnsigned());
    int writableFrom = (int) in.readUnsigned();
    int flags = in.readByte();
    if ((flags & HOLDER) != 0) {
      copy.allow(ObjectSlot.NEVER, writableFrom);
    } else {
      copy.allow(writableFrom, ObjectSlot.NEVER);
    }
    if ((flags & ONE_USER) != 0) {
      copy.setReturn(ObjectSlot.Return.AT_FIRST_WRITE);
    }
    if ((flags & LOGGED) != 0) {
      copy.noteLogged();
    }
    return copy;
  }
}
