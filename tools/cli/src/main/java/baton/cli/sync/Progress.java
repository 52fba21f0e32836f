package baton.cli.sync;

import baton.server.archive.Mark;

/**
 * What a database holds: the state at that mark, as that release shows it.
 *
 * @param release how many deploys came before it
 */
record Progress(Mark mark, long timeMillis, int release, Layout layout) {
  static final Progress NONE = new Progress(Mark.BEGINNING, 0, -1, Layout.EMPTY);

  /** Whether an entity that has not changed has the same row in both. */
  boolean showsAs(Progress other) {
    return release == other.release && layout.equals(other.layout);
  }
}
