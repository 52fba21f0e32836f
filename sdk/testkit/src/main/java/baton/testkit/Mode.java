package baton.testkit;

/** Where a compiled program's entities live, and how hard its steps are tried. */
public enum Mode {
  /** Every entity is on one worker, and stays in memory. */
  LOCAL(1, false, false),

  /** Every entity has a worker to itself, and is stored and decoded between transactions. */
  REMOTE(Mode.MANY_WORKERS, true, false),

  /**
   * Every entity has a worker to itself, and every split first gets a wrong answer and a rewind.
   */
  REWOUND(Mode.MANY_WORKERS, false, true),

  /** Local and remote calls alternate, with storing and rewinding too. */
  MIXED(2, true, true);

  private static final int MANY_WORKERS = 1_000;

  final int workers;
  final boolean reloads;
  final boolean rewinds;

  Mode(int workers, boolean reloads, boolean rewinds) {
    this.workers = workers;
    this.reloads = reloads;
    this.rewinds = rewinds;
  }
}
