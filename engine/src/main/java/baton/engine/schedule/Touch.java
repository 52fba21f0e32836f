package baton.engine.schedule;

/** One stretch of a visit spent in one object. If it wrote, it owns a stretch of the journal. */
final class Touch {
  final Stay stay;
  final Visit visit;
  final Timeline timeline;
  final int fromMark;
  final int toMark;
  private final int runNumber;

  /** The previous write, or the previous read, on the same object. */
  Touch earlierOnTimeline;

  Touch earlierWriteOfStay;
  boolean isReverted;

  Touch(Stay stay, Visit visit, Timeline timeline, int fromMark, int toMark) {
    this.stay = stay;
    this.visit = visit;
    this.timeline = timeline;
    this.fromMark = fromMark;
    this.toMark = toMark;
    runNumber = visit.runNumber;
  }

  /** False once its visit has been rewound or dropped. */
  boolean isLive() {
    return runNumber == visit.runNumber;
  }
}
