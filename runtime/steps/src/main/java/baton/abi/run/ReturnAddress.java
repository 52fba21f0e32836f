package baton.abi.run;

/**
 * Identifies some parked frames, so that an answer can find them. It is the same whenever the
 * transaction is run again with the same answers. The site is there to tell the awaited answer from
 * one that belongs to a run which took another path.
 */
record ReturnAddress(int worker, long ticket, int site) {}
