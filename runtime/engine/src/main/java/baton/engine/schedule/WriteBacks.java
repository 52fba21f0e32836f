package baton.engine.schedule;

import baton.engine.run.StepExecutor;
import baton.engine.run.ValueSlot;
import baton.engine.schedule.objects.ObjectSlot;
import baton.engine.schedule.objects.OwnedObjects;
import baton.engine.schedule.plan.Plan;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.Predicate;

/**
 * The owner's side of the end of a batch. It holds the new values that hosts send back until the
 * batch ends, and validates the keys that hosts assumed to be absent when they created entities.
 */
final class WriteBacks {
  private record Change(int host, ObjectSlot slot, byte[] stored) {}

  /** {@code transaction} is the first on its host to use that key. */
  private record Assumption(int transaction, ObjectSlot slot) {}

  private final StepExecutor executor;
  private final OwnedObjects owned;
  private final List<Change> changes = new ArrayList<>();

  /** Each replaces one of the changes, which a host sent before its huddle had ended. */
  private final List<Change> corrections = new ArrayList<>();

  private final List<Assumption> assumptions = new ArrayList<>();

  WriteBacks(StepExecutor executor, OwnedObjects owned) {
    this.executor = executor;
    this.owned = owned;
  }

  static void sendWriteBack(RoundOutbox outbox, ObjectSlot copy, byte[] stored) {
    ByteWriter out =
        outbox
            .to(outbox.ownerOf(copy.key), MessageKind.WRITE_BACK)
            .writeUnsigned(outbox.self())
            .writeBoolean(copy.whenReturned() == ObjectSlot.Return.AGAIN)
            .writeUnsigned(copy.ownerIndex() + 1L);
    if (copy.ownerIndex() == ObjectSlot.NOBODY) {
      out.writeUnsigned(copy.type.number()).writeString(copy.key);
    }
    ValueSlot.writeStored(out, stored);
  }

  void receiveWriteBack(ByteReader in) {
    int host = (int) in.readUnsigned();
    List<Change> list = in.readBoolean() ? corrections : changes;
    int index = (int) in.readUnsigned() - 1;
    ObjectSlot slot =
        index == ObjectSlot.NOBODY
            ? owned.slot(executor.readType(in), in.readString())
            : owned.at(index);
    if (index == ObjectSlot.NOBODY ? slot.keeper() != host : !slot.isInAHuddle()) {
      throw new IllegalStateException(
          slot + " was changed by a host that neither borrowed nor kept it");
    }
    list.add(new Change(host, slot, ValueSlot.readStored(in)));
  }

  /** {@code stored} is what the huddle has left there, which may be nothing. */
  static void sendAssumption(RoundOutbox outbox, int transaction, ObjectSlot copy, byte[] stored) {
    ByteWriter out =
        outbox
            .to(outbox.ownerOf(copy.key), MessageKind.ASSUMPTION)
            .writeUnsigned(outbox.self())
            .writeUnsigned(transaction);
    ValueSlot.writeStored(out.writeUnsigned(copy.type.number()).writeString(copy.key), stored);
  }

  void receiveAssumption(ByteReader in) {
    int host = (int) in.readUnsigned();
    int transaction = (int) in.readUnsigned();
    ObjectSlot slot = owned.slot(executor.readType(in), in.readString());
    assumptions.add(new Assumption(transaction, slot));
    byte[] stored = ValueSlot.readStored(in);
    if (stored != ValueSlot.ABSENT) {
      changes.add(new Change(host, slot, stored));
    }
  }

  /** Names the transactions that must be struck for the rest to equal a serial run. */
  void verify(Plan plan, Predicate<ObjectSlot> isReserved, IntConsumer wrong) {
    assumptions.sort(Comparator.comparingInt(Assumption::transaction));
    Set<ObjectSlot> taken = new HashSet<>();
    for (int from = 0; from < assumptions.size(); from += OwnedObjects.KEYS_IN_A_READ) {
      List<Assumption> some =
          assumptions.subList(
              from, Math.min(assumptions.size(), from + OwnedObjects.KEYS_IN_A_READ));
      owned.loadAll(some.stream().map(Assumption::slot).toList());
      for (Assumption assumption : some) {
        ObjectSlot slot = assumption.slot;
        // A host that keeps a copy of a deleted entity may create it again, unknown to its owner.
        if (slot.isInAHuddle()
            || slot.keeper() != ObjectSlot.NOBODY
            || isReserved.test(slot)
            || !slot.isKnownAbsent()
            || !taken.add(slot)) {
          wrong.accept(assumption.transaction);
        } else {
          verifyAgainstThoseThatStand(assumption, plan, wrong);
        }
      }
    }
  }

  /**
   * Drops the changes from those hosts. They have undone part of their huddles, and will send the
   * rest again.
   */
  void forgetFrom(IntSet hosts) {
    changes.removeIf(change -> hosts.contains(change.host));
    corrections.removeIf(change -> hosts.contains(change.host));
  }

  /**
   * Applies the hosts' changes. This worker's own must have been marked first, so that a second
   * writer is detected.
   */
  void commit() {
    for (Change change : changes) {
      if (change.slot.isChanged()) {
        throw new IllegalStateException(change.slot + " was changed in two places");
      }
      change.slot.load(change.stored);
      change.slot.setChanged(true);
    }
    applyCorrections();
  }

  private void applyCorrections() {
    for (Change correction : corrections) {
      if (!correction.slot.isChanged()) {
        throw new IllegalStateException(correction.slot + " has a correction, but no change");
      }
      correction.slot.load(correction.stored);
    }
  }

  /**
   * Resolves a conflict between a huddle that created a key and a transaction outside any huddle
   * that touched it. The later of the two is struck. If that is the one outside, no other is undone
   * with it.
   */
  private static void verifyAgainstThoseThatStand(
      Assumption assumption, Plan plan, IntConsumer wrong) {
    ObjectSlot slot = assumption.slot;
    for (int i = 0; i < slot.claimCount(); i++) {
      int other = slot.claimant(i);
      if (plan.stands(other) && other > assumption.transaction) {
        wrong.accept(other);
      } else if (plan.stands(other) && slot.isWriteClaim(i)) {
        wrong.accept(assumption.transaction);
      }
    }
  }
}
