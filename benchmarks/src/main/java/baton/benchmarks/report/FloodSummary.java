package baton.benchmarks.report;

import baton.benchmarks.report.RunSummary.Percentiles;

/**
 * The seconds of a flood.
 *
 * @param waits of those who arrived then, but for the flood's refused and unsent buyers
 * @param refusals from a buyer's arrival to its refusal
 * @param unsent buyers who were neither served nor refused, since the driver fell behind
 */
public record FloodSummary(
    double soldPerSecond, Percentiles waits, Percentiles refusals, long unsent) {
  static FloodSummary of(RunSamples samples, FaultSpan flood) {
    RunSamples.Second during = samples.total((int) flood.startSecond(), (int) flood.endSecond());
    return new FloodSummary(
        during.sold / (flood.endSecond() - flood.startSecond()),
        Percentiles.of(during.waits),
        Percentiles.of(samples.refusals),
        samples.unsentOfFlood);
  }
}
