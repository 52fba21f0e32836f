package baton.server.disk;

import baton.engine.state.Change;

/**
 * A change, and where it is stored.
 *
 * @param address of its record, which all the changes of a block share
 * @param sizeBytes its share of that record
 */
record StoreEntry(Change change, long address, int sizeBytes, boolean isInBlock) {
  /** A deletion is needed only until the files before it are gone, so it never has to be moved. */
  int liveBytes() {
    return change.isDeletion() ? 0 : sizeBytes;
  }
}
