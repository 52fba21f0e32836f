package baton.benchmarks.report;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;

/** The measured seconds at one rate. {@code fault} is null if there was no fault. */
@JsonIgnoreProperties(value = "summary", allowGetters = true)
@JsonPropertyOrder({"rate", "startEpochMillis", "fault", "summary"})
public record MeasuredRun(
    int rate, long startEpochMillis, FaultSpan fault, RunSamples tally, Usage usage) {
  @JsonProperty
  public RunSummary summary() {
    return RunSummary.of(this);
  }

  MeasuredRun plus(MeasuredRun other) {
    return new MeasuredRun(
        rate, startEpochMillis, fault, tally.plus(other.tally), usage.plus(other.usage));
  }
}
