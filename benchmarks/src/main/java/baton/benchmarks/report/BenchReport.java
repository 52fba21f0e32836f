package baton.benchmarks.report;

import baton.command.UsageException;
import baton.workloads.AuditSums;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * All that one benchmark found, or some shares of it.
 *
 * @param shares the drivers whose results are in here
 * @param openedAfterSeconds from the start or the deploy to the opening, or null without one
 * @param faultyAnswers requests that were wrongly answered, or not at all
 */
@JsonIgnoreProperties(
    value = {"audit", "opening"},
    allowGetters = true)
public record BenchReport(
    BenchSettings settings,
    List<Integer> shares,
    int workers,
    Hardware hardware,
    double loadSeconds,
    Double openedAfterSeconds,
    List<MeasuredRun> runs,
    Map<String, AuditSums.Entry> books,
    List<String> faultyAnswers) {
  public enum Audit {
    PASSED,
    FAILED,
    /** The books of some shares alone need not balance. */
    AWAITS_MERGE
  }

  private static final ObjectMapper JSON = new ObjectMapper();

  public static BenchReport read(Path file) throws IOException {
    return JSON.readValue(Files.readAllBytes(file), BenchReport.class);
  }

  public void write(Path file) throws IOException {
    Files.write(file, JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(this));
  }

  @JsonProperty
  public Audit audit() {
    return !problems().isEmpty()
        ? Audit.FAILED
        : hasAllShares() ? Audit.PASSED : Audit.AWAITS_MERGE;
  }

  /** Null unless the first run was an opening. */
  @JsonProperty
  public OpeningSummary opening() {
    return settings.opening() == null || runs.isEmpty()
        ? null
        : OpeningSummary.of(runs.getFirst().tally());
  }

  /** If there are any, the benchmark has no result. */
  public List<String> problems() {
    return faultyAnswers.isEmpty() && hasAllShares() ? opened().differences() : faultyAnswers;
  }

  public BenchReport plus(BenchReport other) {
    boolean sameRun =
        settings.seed() == other.settings.seed()
            && settings.shares() == other.settings.shares()
            && settings.rates().equals(other.settings.rates())
            && settings.seconds().equals(other.settings.seconds());
    if (!sameRun || !Collections.disjoint(shares, other.shares)) {
      throw new UsageException("Only different shares of one run can be merged.");
    }
    AuditSums sum = opened();
    other.books.forEach(sum::add);
    return new BenchReport(
        settings,
        joined(shares, other.shares),
        workers,
        hardware,
        Math.max(loadSeconds, other.loadSeconds),
        openedAfterSeconds,
        IntStream.range(0, Math.min(runs.size(), other.runs.size()))
            .mapToObj(number -> runs.get(number).plus(other.runs.get(number)))
            .toList(),
        sum.entries(),
        joined(faultyAnswers, other.faultyAnswers));
  }

  private boolean hasAllShares() {
    return shares.size() == settings.shares();
  }

  private AuditSums opened() {
    AuditSums opened = new AuditSums();
    books.forEach(opened::add);
    return opened;
  }

  private static <T> List<T> joined(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
