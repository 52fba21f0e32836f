package baton.engine.schedule.plan;

import baton.engine.schedule.objects.ObjectSlot;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The message in which one worker tells the {@link Planner} what reconnaissance found there: which
 * transactions ended, which must be struck, and which share each contended object.
 */
public final class ConflictReport {
  /** Receives the entries of a report. */
  interface Listener {
    void ended(int transaction, boolean hasCommitted);

    void answered(int transaction);

    void struck(int transaction, Strike strike);

    void weighs(int transaction, int weight);

    void offer(int worker, long nanosPerRequest, long budgetBytes);

    /** Calls of {@link #touched} follow, for that object. */
    void contended(int preferredHost);

    void touched(int transaction);
  }

  private static final int COMMITTED = 0;
  private static final int ABORTED = 1;
  private static final int ANSWERED = 2;
  private static final int STRUCK = 3;
  private static final int WEIGHT = 4;
  private static final int OFFER = 5;
  private static final int CONTENDED = 6;

  private final ByteWriter out;

  public ConflictReport(ByteWriter out, int worker) {
    this.out = out.writeUnsigned(worker);
  }

  /** The transaction has run to its end on real objects, and knows of no conflict. */
  public void ended(int transaction, boolean hasCommitted) {
    out.writeByte(hasCommitted ? COMMITTED : ABORTED).writeUnsigned(transaction);
  }

  /** It is a retry, a look-up or an inspection, which has its reply without running. */
  public void answered(int transaction) {
    out.writeByte(ANSWERED).writeUnsigned(transaction);
  }

  public void struck(int transaction, Strike strike) {
    out.writeByte(STRUCK).writeUnsigned(transaction).writeByte(strike.ordinal());
  }

  /** It may take as long as that many ordinary transactions. */
  public void weighs(int transaction, int weight) {
    out.writeByte(WEIGHT).writeUnsigned(transaction).writeUnsigned(weight);
  }

  /**
   * The worker's speed and memory budget, for the choice of hosts. {@code nanosPerRequest} is zero
   * if unknown.
   */
  public void offer(int worker, long nanosPerRequest, long budgetBytes) {
    out.writeByte(OFFER).writeUnsigned(worker);
    out.writeUnsigned(nanosPerRequest).writeUnsigned(budgetBytes);
  }

  /** The transactions that claimed this object, from that claim on, must run on one worker. */
  public void contended(ObjectSlot slot, int firstClaim, int preferredHost) {
    out.writeByte(CONTENDED)
        .writeUnsigned(preferredHost)
        .writeUnsigned(slot.claimCount() - firstClaim);
    for (int i = firstClaim, previous = 0; i < slot.claimCount(); previous = slot.claimant(i++)) {
      out.writeUnsigned(slot.claimant(i) - previous);
    }
  }

  /** Reads them in the order of their workers, whatever order they came in. */
  static void readAll(List<ByteReader> reports, Listener listener) {
    Map<Long, ByteReader> byWorker = new TreeMap<>();
    reports.forEach(in -> byWorker.put(in.readUnsigned(), in));
    for (ByteReader in : byWorker.values()) {
      while (in.hasMore()) {
        read(in, listener);
      }
    }
  }

  private static void read(ByteReader in, Listener listener) {
    int kind = in.readBelow(CONTENDED + 1);
    int subject = (int) in.readUnsigned();
    switch (kind) {
      case COMMITTED, ABORTED -> listener.ended(subject, kind == COMMITTED);
      case ANSWERED -> listener.answered(subject);
      case STRUCK -> listener.struck(subject, Strike.withOrdinal(in.readByte()));
      case WEIGHT -> listener.weighs(subject, (int) in.readUnsigned());
      case OFFER -> listener.offer(subject, in.readUnsigned(), in.readUnsigned());
      default -> {
        listener.contended(subject);
        for (int left = (int) in.readUnsigned(), transaction = 0; left > 0; left--) {
          transaction += (int) in.readUnsigned();
          listener.touched(transaction);
        }
      }
    }
  }
}
