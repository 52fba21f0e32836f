package baton.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;

/** The cluster's unanswered effects, class by class, as an operator wants to read them. */
final class BacklogTable {
  /** A younger effect has had too few tries for its failure to mean much. */
  private static final long MIN_STUCK_MILLIS = 5_000;

  private static final String ROW = "%-20s %10s %10s %10s  %s";

  private final JsonNode backlogs;

  /** Takes the answer of the route for the status, or of that for what is pending. */
  BacklogTable(JsonNode answer) {
    backlogs = answer.path("effectBacklogs");
  }

  /** Empty if nothing is pending. Otherwise the last line is blank. */
  List<String> lines() {
    List<String> lines = new ArrayList<>();
    if (!backlogs.isEmpty()) {
      lines.add(ROW.formatted("effect", "pending", "failing", "oldest", "last error"));
      backlogs.forEach(backlog -> lines.add(row(backlog)));
      lines.add("");
    }
    return lines;
  }

  List<String> warnings() {
    return backlogs
        .valueStream()
        .filter(each -> each.path("failing").asLong() > 0)
        .filter(each -> each.path("ageMillis").asLong() >= MIN_STUCK_MILLIS)
        .map(each -> "Effects of " + each.path("type").asText() + " are failing.")
        .toList();
  }

  /** A receiver wrote the error, so it must not be able to steer the terminal. */
  private static String row(JsonNode backlog) {
    return ROW.formatted(
            backlog.path("type").asText(),
            backlog.path("count").asLong(),
            backlog.path("failing").asLong(),
            backlog.path("ageMillis").asLong() / 1_000 + " s",
            backlog.path("lastError").asText().replaceAll("[\\p{C}\\p{Z}]+", " "))
        .stripTrailing();
  }
}
