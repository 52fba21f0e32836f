package baton.engine.schedule;

/**
 * A prefix's work on its critical path: that of the busiest worker, added up round by round.
 *
 * @param aftermath the part that came after its first huddle had run
 */
record Labour(long total, long aftermath) {
  static final Labour NONE = new Labour(0, 0);

  Labour plus(long work, boolean isAftermath) {
    return new Labour(total + work, aftermath + (isAftermath ? work : 0));
  }
}
