package baton.benchmarks.report;

/** When a run's fault acted, in seconds from the run's start. */
public record FaultSpan(Kind kind, double startSecond, double endSecond) {
  public enum Kind {
    /** A kill or a freeze. It ends as it starts. */
    SUDDEN,
    /** A join, a leave or a deploy. It takes effect at some time within its span. */
    PLANNED,
    /** It lasts until the run ends. */
    NOISE,
    FLOOD
  }
}
