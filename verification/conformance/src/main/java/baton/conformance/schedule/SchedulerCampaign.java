package baton.conformance.schedule;

import baton.engine.scheduler.common.SchedulerTuning;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;

/** The kinds of traffic that the async scheduler is judged on. */
public enum SchedulerCampaign {
  /** Checkouts, tangled calls, the compiler's suite and random programs, in turn. */
  MIXED(null),
  STEADY(Scenarios::market),
  PENDING(Scenarios::auction),
  RUNS(Scenarios::errands),
  INDEXES(Scenarios::registry),
  READS(Scenarios::census),
  RACES(Scenarios::races),
  CALLBACKS(Scenarios::exchange),
  SIZES(Scenarios::archive),
  PATTERNS(Scenarios::tills),
  RECEIPTS(Scenarios::receipts),
  GALLERY(Scenarios::gallery),
  /**
   * It crashes once a reservation is overtaken, which a crash at a random time hardly ever meets.
   */
  STORM_WITH_CRASHES(Scenarios::storm),
  STORM(Scenarios::storm),
  /** A storm whose slow request ends only at a reserved position. */
  FORECASTS(Scenarios::forecasts),
  /** A storm in which what a reserved position has written becomes the luggage of earlier ones. */
  TALLIES(Scenarios::tallies),
  /** A storm in which requests read busy objects that stay with other hosts. */
  POLLS(Scenarios::polls);

  @SuppressWarnings("ImmutableEnumChecker") // Each is a static method.
  private final Function<SplittableRandom, Scenario> scenarios;

  SchedulerCampaign(Function<SplittableRandom, Scenario> scenarios) {
    this.scenarios = scenarios;
  }

  /** Runs this traffic with a crash just after each path, which a random one may seldom meet. */
  public Map<String, Long> runAimed(long seed, Consumer<String> trace) {
    return SchedulerSeededRun.runAimed(scenarioOf(seed), seed, trace);
  }

  private Scenario scenarioOf(long seed) {
    return this == MIXED ? Scenarios.of(seed) : scenarios.apply(new SplittableRandom(~seed));
  }

  /** Returns what was counted, or throws. The trace may be null. */
  public Map<String, Long> run(long seed, Consumer<String> trace) {
    Scenario scenario = scenarioOf(seed);
    return switch (this) {
      case STORM, STORM_WITH_CRASHES ->
          SchedulerSeededRun.runStorm(scenario, seed, this == STORM_WITH_CRASHES, trace);
      case FORECASTS ->
          SchedulerSeededRun.runTunedStorm(
              scenario,
              seed,
              SchedulerTuning.DEFAULT
                  .with("strikesBeforeOverdue", 1)
                  .with("strikesBeforeReserving", 1),
              1_500,
              trace);
      case TALLIES ->
          SchedulerSeededRun.runTunedStorm(
              scenario,
              seed,
              SchedulerTuning.DEFAULT
                  .with("strikesBeforeOverdue", 1)
                  .with("strikesBeforeReserving", 0)
                  .with("hotUses", 1 << 20)
                  .with("idleMillis", 1),
              8_000,
              trace);
      case POLLS ->
          SchedulerSeededRun.runTunedStorm(
              scenario,
              seed,
              SchedulerTuning.DEFAULT
                  .with("minRemoteReads", 1)
                  .with("hotUses", 2)
                  .with("sharedUses", 1 << 20)
                  .with("strikesBeforeOverdue", 1 + Math.floorMod(seed, 3)),
              8_000,
              trace);
      default -> SchedulerSeededRun.run(scenario, seed, trace);
    };
  }
}
