package baton.abi.run;

import baton.abi.Cell;
import baton.abi.values.BorrowedOriginals;
import baton.steps.Runner;

/** The frames that one transaction has left on this worker, newest first. */
final class ParkedFrames implements Runner.Parking {
  /**
   * @param cell the cell that is to be current when the top frame resumes
   * @param next where the bottom frame's result goes, or null if it is the workflow's
   */
  record Segment(ReturnAddress address, Cell cell, Frame top, ReturnAddress next, Segment older) {}

  /** Null unless something has been borrowed from an entity on this worker. */
  BorrowedOriginals originals;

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

  @Override
  public boolean isEmpty() {
    return newest == null && originals == null;
  }

  @Override
  public boolean hasFiber() {
    for (Segment segment = newest; segment != null; segment = segment.older) {
      for (Frame frame = segment.top; frame != null; frame = frame.caller) {
        if (frame instanceof FiberFrame) {
          return true;
        }
      }
    }
    return false;
  }

  @Override
  public void clear() {
    originals = null;
    for (; newest != null; newest = newest.older) {
      FiberFrame.discardAll(newest.top);
    }
  }
}
