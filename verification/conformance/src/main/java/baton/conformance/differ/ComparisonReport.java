package baton.conformance.differ;

import java.util.List;

/** What comparing one application found. The counts show that the comparison had substance. */
public record ComparisonReport(String name, List<String> differences, Counts counts) {
  /** {@code refusals} are of whole applications, and the rest count requests and their messages. */
  public record Counts(
      long commits, long aborts, long limits, long unsupported, long refusals, long messages) {
    public static final Counts NONE = new Counts(0, 0, 0, 0, 0, 0);

    public Counts plus(Counts other) {
      return new Counts(
          commits + other.commits,
          aborts + other.aborts,
          limits + other.limits,
          unsupported + other.unsupported,
          refusals + other.refusals,
          messages + other.messages);
    }

    @Override
    public String toString() {
      return "%,d commits, %,d aborts, %,d over a limit, %,d unsupported, %,d applications refused, %,d messages"
          .formatted(commits, aborts, limits, unsupported, refusals, messages);
    }
  }
}
