package baton.engine.schedule;

import baton.engine.state.StateKey;
import baton.steps.Cell;
import baton.steps.EntityType;
import baton.steps.Runner;
import baton.steps.Undo;
import java.util.List;

/** One object on this worker, and what the running prefix has done to it. */
final class Timeline extends Cell {
  /** Stands for the encoding of an entity that does not exist. */
  static final byte[] ABSENT = {};

  static final int HERE = -1;
  private static final int NOBODY = -1;
  private static final int FREE_RERUNS = 16;
  private static final int SMALL_BYTES = 512;

  /** The settled state, or null if it has not been read, or is only held decoded. */
  byte[] encoded;

  int encodedBytes;
  boolean isDecoded;

  /** The settled state is newer than the overlay's. */
  boolean isDirty;

  boolean isCached;
  boolean isUsedSinceCut;

  /** The entities that its state referred to when a scout first asked, or null. */
  List<Scouts.Reference> references;

  // The rest lasts for one prefix.
  int lentTo = HERE;
  boolean isBorrowed;

  /** The state that its borrower left it in, if that was changed. */
  byte[] givenBack;

  /** Its state at the end of the prefix, if a {@link Packer} has encoded that. */
  byte[] packed;

  /** What was given back as a belonging is void, even if it has yet to arrive. */
  boolean isRecalled;

  /** Several workers hold it, so nobody may write it. */
  boolean isCopied;

  /** It no longer rewinds, so its answers are guesses and its writes are in arrival order. */
  boolean isHot;

  /** Whether any visitor wrote it, even if that was undone since, or is likely to yet. */
  boolean wasWritten;

  /** Its visitors that took a shortcut, so that nobody knows whether they write it. */
  int scoutCount;

  final Visitors visitors = new Visitors();
  Touch lastWrite;
  Touch lastRead;
  int latestReader = NOBODY;
  int rerunCount;
  private int rerunAllowance = FREE_RERUNS;

  Timeline(EntityType type, String key) {
    super(type, key);
  }

  StateKey name() {
    return new StateKey(type.name(), key);
  }

  void setEncoded(byte[] state) {
    encoded = state == null || state.length == 0 ? ABSENT : state;
    encodedBytes = encoded.length;
  }

  /** From the settled state, which must have been read. */
  void decode(Runner runner) {
    entity = encoded == ABSENT ? null : runner.decode(type, key, encoded);
    isDecoded = true;
  }

  /** Whether it is cheaper to decode again than to keep. */
  boolean isSmall() {
    return encodedBytes < SMALL_BYTES;
  }

  /** Whether it should stay decoded for the next prefix. */
  boolean isWorthCaching() {
    return visitors.count() > 1 || !isSmall();
  }

  /** Whether this prefix leaves it with a state to store. */
  boolean isChanged() {
    return lastWrite != null && entity != null;
  }

  void addWrite(Stay stay, Visit visit, int fromMark, int toMark) {
    Touch write = new Touch(stay, visit, this, fromMark, toMark);
    write.earlierOnTimeline = lastWrite;
    write.earlierWriteOfStay = stay.lastWrite;
    lastWrite = write;
    stay.lastWrite = write;
    wasWritten = true;
  }

  void addRead(Stay stay, Visit visit) {
    if (!isHot && !isLiveTouchOf(stay, lastWrite) && !isLiveTouchOf(stay, lastRead)) {
      keepRead(new Touch(stay, visit, this, 0, 0));
    }
  }

  void keepRead(Touch read) {
    read.earlierOnTimeline = lastRead;
    lastRead = read;
    latestReader = Math.max(latestReader, read.stay.transaction);
  }

  boolean isWrittenAfter(int transaction) {
    return lastWrite != null && lastWrite.stay.transaction > transaction;
  }

  /** Undoes the newest write, and returns it. */
  Touch revertLastWrite(Undo undo) {
    Touch write = lastWrite;
    undo.revert(write.fromMark, write.toMark);
    write.isReverted = true;
    lastWrite = write.earlierOnTimeline;
    return write;
  }

  /** Returns the reads, linked newest first, and forgets them. */
  Touch takeReads() {
    Touch reads = lastRead;
    lastRead = null;
    latestReader = NOBODY;
    return reads;
  }

  boolean isThrashing() {
    if (rerunCount > rerunAllowance) { // Counting the visitors may sort them, so do it seldom.
      rerunAllowance = 2 * visitors.count() + FREE_RERUNS;
    }
    return rerunCount > rerunAllowance;
  }

  /** Goes back to the settled state, as if nobody had visited. */
  void rollBack(Undo undo) {
    while (lastWrite != null) {
      revertLastWrite(undo);
    }
    forgetVisits();
  }

  /** Like {@link #rollBack}, for an object that is cheaper to decode again. */
  void discardWrites() {
    entity = null;
    isDecoded = false;
    forgetVisits();
  }

  void recall() {
    if (!isRecalled) {
      isRecalled = true;
      givenBack = null;
    }
  }

  void leavePrefix() {
    forgetVisits();
    isCopied = false;
    lentTo = HERE;
    isRecalled = false;
  }

  private void forgetVisits() {
    takeReads();
    lastWrite = null;
    visitors.clear();
    isHot = false;
    wasWritten = false;
    scoutCount = 0;
    rerunCount = 0;
    rerunAllowance = FREE_RERUNS;
  }

  private static boolean isLiveTouchOf(Stay stay, Touch touch) {
    return touch != null && touch.stay == stay && touch.isLive();
  }
}
