package baton.engine.scheduler.owner;

import baton.abi.EntityType;
import baton.engine.run.ValueSlot;
import baton.engine.scheduler.wire.Loan;
import baton.engine.state.HashedKey;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/**
 * What an owner knows of one key while it is lent, or its stamps are not yet settled. Other
 * packages only pass it on.
 */
public final class Home extends ValueSlot {
  // In place of the host that holds it.
  static final int NOBODY = -1;
  static final int LUGGAGE = -2;

  /** A host that waits, for its oldest request that reads or that writes. */
  record Waiter(int host, boolean writes, long age, boolean insists) {}

  final HashedKey storedKey;

  int handle;

  long written = Loan.NO_STAMP;
  long used = Loan.NO_STAMP;
  int holder = NOBODY;

  /** The request whose luggage it is. */
  long borrowerAge;

  /** What it counts as in {@link LentBytes} while it is luggage. */
  int lentBytes;

  /** Where its requests should go: the last host that held it, unless that is a slow one. */
  int preferredHost;

  /** What its holder last said of it. See {@link baton.engine.scheduler.wire.Demand}. */
  int weight;

  // How often it has moved to a lower host, in the last period that it did.
  private byte downCount;
  private byte downPeriod;
  private int lastHost;

  /** The hosts that have a copy. Null until there has been one. */
  IntArrayList copies;

  /** Null until a host has had to wait. */
  List<Waiter> waiters;

  /**
   * The asks that wait for its value to come from the disk, or null. It is lent to nobody before
   * they are answered, so no loan or return of it can overtake an ask.
   */
  List<OwnerInbox.Mail> coldAsks;

  /** The oldest age that its present holders have been told of. */
  long recalledAge = Long.MAX_VALUE;

  /** Whether its value belongs after the next snapshot, and so is not in the overlay yet. */
  boolean isHeldBack;

  /** Whether it has been opened or freed since its owner last looked for idle homes. */
  boolean isRecent;

  Home(EntityType type, String key, HashedKey storedKey, int preferredHost) {
    super(type, key);
    this.storedKey = storedKey;

    this.preferredHost = preferredHost;
  }

  int movesDownIn(int period) {
    return downPeriod == (byte) period ? downCount : 0;
  }

  void noteMoveTo(int host, int period) {
    if (host < lastHost) {
      downCount = (byte) Math.min(Byte.MAX_VALUE, movesDownIn(period) + 1);
      downPeriod = (byte) period;
    }
    lastHost = host;
  }

  boolean isLent() {
    return holder != NOBODY;
  }

  boolean isLuggageOf(long age) {
    return holder == LUGGAGE && borrowerAge == age;
  }

  boolean hasCopies() {
    return copies != null && !copies.isEmpty();
  }

  boolean hasCopyAt(int host) {
    return copies != null && copies.contains(host);
  }

  boolean hasWaiters() {
    return waiters != null && !waiters.isEmpty();
  }

  /** A free object has no waiters either, since they are served as soon as it is. */
  boolean isFree() {
    return !isLent() && !hasCopies();
  }

  void raiseUsed(long position) {
    used = Math.max(used, position);
  }

  Loan loan() {
    return loan(handle);
  }

  Loan loan(int shownHandle) {
    return new Loan(type, key, shownHandle, written, used, storedOrNull());
  }
}
