package baton.abi.run;

/**
 * What is left to do of the running transaction: a stack of frames on this worker, and beneath them
 * the address of those that are parked.
 */
final class Continuation {
  Frame top;

  /** Where the bottom frame's result goes, or null if it is the workflow's. */
  ReturnAddress next;

  Frame pop() {
    Frame frame = top;
    top = frame.caller;
    frame.caller = null;
    return frame;
  }
}
