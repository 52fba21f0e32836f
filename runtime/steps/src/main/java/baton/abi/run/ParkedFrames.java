package baton.abi.run;

import baton.abi.Cell;
import baton.abi.journal.UncertainMarks;
import baton.abi.values.BorrowedOriginals;
import baton.steps.Runner;

/** The frames that one transaction has left on this worker, newest first. */
final class ParkedFrames implements Runner.Parking {
  /**
   * @param cell the cell that is to be current when the top frame resumes
   * @param next where the bottom frame's result goes, or null if it is the workflow's
   */
  record Segment(ReturnAddress address, Cell cell, Frame top, ReturnAddress next, Segment older) {}

  /** Null unless something has been borrowed on this worker, or a copy may be stored there. */
  BorrowedOriginals originals;

  final UncertainMarks uncertainMarks = new UncertainMarks();

  private Segment newest;

  void park(ReturnAddress address, Cell cell, Frame top, ReturnAddress next) {
    newest = new Segment(address, cell, top, next, newest);
  }

  /** Removes and returns those frames, or null. Calls nest, so only the newest can be answered. */
  Segment take(ReturnAddress address) {
    Segment taken = newest;
    if (taken == null || !taken.address.equals(address)) {
      return null;
    }
    newest = taken.older;
    return taken;
  }

  void endVisit(BorrowedOriginals left) {
    originals = left;
    if (newest == null) {
      uncertainMarks.clear();
    }
  }

  @Override
  public boolean isEmpty() {
    return newest == null && originals == null;
  }

  @Override
  public void clear() {
    originals = null;
    uncertainMarks.clear();
    for (; newest != null; newest = newest.older) {
      FiberFrame.discardAll(newest.top);
    }
  }
}
