package baton.cli.remote;

import baton.abi.jar.CompilerVersion;
import baton.engine.cluster.WorkerStatus;
import baton.engine.cluster.code.ProgramCache;
import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One worker's answer to {@code GET /v1/admin/status}, as an operator wants to read it. */
final class ClusterStatus {
  /** A worker asks no more members than this for a report. */
  private static final int MAX_REPORTS = 256;

  private static final long MIN_STALL_MILLIS = 2_000;
  private static final String ROW = "%-14s %-22s %-11s %s";

  private final JsonNode json;

  private final List<URI> absentWorkers;

  ClusterStatus(JsonNode json) {
    this(json, List.of());
  }

  /** The absent workers are those that the operator named, and that do not serve. */
  ClusterStatus(JsonNode json, List<URI> absentWorkers) {
    this.json = json;
    this.absentWorkers = absentWorkers;
  }

  ClusterStatus withAbsent(List<URI> workers) {
    return new ClusterStatus(json, workers);
  }

  boolean hasLogNodes() {
    return json.path("hasLogNodes").asBoolean();
  }

  /** A worker of 0.3.0 does not say. */
  private boolean hasAllReports() {
    return json.path("hasAllReports").asBoolean(true);
  }

  private int memberCount() {
    return json.path("members").size();
  }

  /** False if asking again could tell more. */
  boolean isComplete() {
    return isServing() && !lacksLogNodes() && silentMembers().isEmpty() && hasAllReports();
  }

  /** One sentence for each reason not to take a node down now. */
  List<String> problems() {
    List<String> problems = new ArrayList<>();
    if (!isServing()) {
      problems.add("The worker that answered is not serving.");
    }
    int expected = json.at("/gauges/expected_workers").asInt();
    if (isServing() && memberCount() < expected) {
      problems.add(
          "Only %d of the %d workers of --expect-workers are members."
              .formatted(memberCount(), expected));
    }
    absentWorkers.forEach(url -> problems.add("No worker serves at " + url + "."));
    if (json.path("hasOutdatedCode").asBoolean()) {
      problems.add("The code is outdated: " + ProgramCache.OUTDATED + ".");
    }
    silentMembers().forEach(name -> problems.add("No report came from " + name + "."));
    for (JsonNode member : json.path("members")) {
      if (member.at("/report/isRestoring").asBoolean()) {
        problems.add(
            "The cluster is waiting for "
                + member.path("name").asText()
                + " to fetch its partitions and the code.");
      }
      long stalledMillis = member.at("/report/diskStalledMillis").asLong();
      if (stalledMillis >= MIN_STALL_MILLIS) {
        problems.add(
            "The disk of %s has made no progress for %d s."
                .formatted(member.path("name").asText(), stalledMillis / 1_000));
      }
      if (member.at("/report/standbySnapshotsBehind").asLong() > WorkerStatus.MAX_STANDBY_LAG) {
        problems.add(member.path("name").asText() + " has not caught up as a standby.");
      }
    }
    if (lacksLogNodes()) {
      problems.add("No log node answers.");
    }
    for (JsonNode node : json.path("logNodes")) {
      if (!node.path("up").asBoolean()) {
        problems.add("Log node " + node.path("id").asInt() + " does not answer.");
      } else if (node.path("streamsInSync").asInt() < node.path("streams").asInt()) {
        problems.add("Log node " + node.path("id").asInt() + " is not in sync.");
      }
    }
    return problems;
  }

  List<String> lines() {
    List<String> lines = new ArrayList<>();
    if (!json.path("members").isEmpty()) {
      lines.add(
          "%s is %s in generation %d, at position %d. The leader is %s."
              .formatted(
                  json.path("name").asText(),
                  json.path("phase").asText(),
                  json.path("generation").asLong(),
                  json.at("/gauges/position").asLong(),
                  json.at("/members/0/name").asText()));
      lines.add("");
      lines.add(ROW.formatted("worker", "address", "partitions", "standby lag in snapshots"));
      json.path("members").forEach(member -> lines.add(memberRow(member)));
      lines.add("");
      lines.addAll(warmthLines());
      lines.addAll(versionLines());
    }
    if (!json.path("logNodes").isEmpty()) {
      lines.add(ROW.formatted("log node", "address", "state", "streams in sync"));
      json.path("logNodes").forEach(node -> lines.add(logNodeRow(node)));
      lines.add("");
    }
    BacklogTable backlogs = new BacklogTable(json);
    lines.addAll(backlogs.lines());
    // A receiver's trouble is no reason to hold up a restart, so it does not fail the command.
    List<String> problems = new ArrayList<>(problems());
    problems.addAll(backlogs.warnings());
    if (!hasAllReports()) {
      problems.add("Not all unanswered effects are known, until every worker serves and reports.");
    }
    // Nor is code that an earlier release compiled.
    if (json.path("hasEarlierCompilersCode").asBoolean()
        && json.at("/gauges/cluster_version").asInt() >= CompilerVersion.CLUSTER_VERSION) {
      problems.add(
          "The code lacks the fixes of this release's compiler. Deploy the same class files again, with this release's command.");
    }
    lines.addAll(problems.isEmpty() ? List.of("No problem found.") : problems);
    return lines;
  }

  /** Empty if no worker says, as under 0.3. */
  private List<String> warmthLines() {
    Map<String, List<String>> namesByWarmth = new TreeMap<>();
    for (JsonNode member : json.path("members")) {
      if (member.at("/report/warmth").textValue() instanceof String warmth) {
        namesByWarmth
            .computeIfAbsent(warmth, _ -> new ArrayList<>())
            .add(member.path("name").asText());
      }
    }
    List<String> lines = new ArrayList<>();
    namesByWarmth.forEach(
        (warmth, names) ->
            lines.add(
                names.size() == memberCount()
                    ? "Every worker is %s.".formatted(warmth)
                    : "These workers are %s: %s.".formatted(warmth, String.join(", ", names))));
    return lines;
  }

  /** Empty for a worker of 0.2, which has no cluster version. */
  private List<String> versionLines() {
    int version = json.at("/gauges/cluster_version").asInt();
    List<String> newer =
        json.path("members")
            .valueStream()
            .filter(member -> member.path("newestVersion").asInt() > version)
            .map(member -> member.path("name").asText())
            .toList();
    String line = "The cluster version is " + version + ".";
    if (newer.size() == json.path("members").size()) {
      line += " Every worker supports a later one, so `baton raise-version` would end the upgrade.";
    } else if (!newer.isEmpty()) {
      line += " A later one is supported only by " + String.join(", ", newer) + ".";
    }
    return version == 0 ? List.of() : List.of(line, "");
  }

  boolean isServing() {
    return json.path("phase").asText().equals("serving");
  }

  /** An empty list is normal under {@code baton dev}, whose log is in local files. */
  private boolean lacksLogNodes() {
    return hasLogNodes() && json.path("logNodes").isEmpty();
  }

  private List<String> silentMembers() {
    return json.path("members")
        .valueStream()
        .limit(MAX_REPORTS)
        .filter(member -> !member.hasNonNull("report"))
        .map(member -> member.path("name").asText())
        .toList();
  }

  private static String memberRow(JsonNode member) {
    return ROW.formatted(
        member.path("name").asText(),
        member.path("address").asText(),
        member.path("partitions").asInt(),
        member.at("/report/standbySnapshotsBehind").asText("?"));
  }

  /** The count of a node that is down may be old, since it takes a live node to update it. */
  private static String logNodeRow(JsonNode node) {
    boolean isUp = node.path("up").asBoolean();
    String inSync =
        node.path("hasCurrentCounts").asBoolean(true) ? node.path("streamsInSync").asText() : "?";
    return ROW.formatted(
        node.path("id").asInt(),
        node.path("address").asText("?"),
        isUp ? "up" : "down",
        isUp ? inSync + " of " + node.path("streams").asInt() : "-");
  }
}
