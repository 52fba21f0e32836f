package baton.engine.cluster.support;

import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.port.Platform;
import baton.engine.waits.PauseStage;
import java.util.EnumMap;
import java.util.Map;
import java.util.StringJoiner;

/**
 * Times the stages of a change of generation. Only the new leader sees them all, so only it reports
 * them. If it needs several generations, their stages are added up.
 */
public final class PauseTimeline {
  private final Platform platform;
  private final Telemetry telemetry;

  /** Empty unless a change is under way. */
  private final Map<PauseStage, Long> millisByStage = new EnumMap<>(PauseStage.class);

  /** The counters do not wait for the end, since a backlog may last for long. */
  private final Map<PauseStage, Long> counted = new EnumMap<>(PauseStage.class);

  private long markMillis;

  PauseTimeline(Platform platform, Telemetry telemetry) {
    this.platform = platform;
    this.telemetry = telemetry;
  }

  /** Says that the cluster is not stalled, so no pause has begun yet. */
  public void moved() {
    if (millisByStage.isEmpty()) {
      markMillis = nowMillis();
    }
  }

  /** A change begins, of which that stage is over already, and took at least so long. */
  public void beginAfter(PauseStage stage, long leastMillis) {
    if (millisByStage.isEmpty()) {
      markMillis = Math.min(markMillis, nowMillis() - leastMillis);
    }
    millisByStage.putIfAbsent(stage, 0L);
    ended(stage);
  }

  /** Does nothing unless a change is under way. */
  public void ended(PauseStage stage) {
    if (!millisByStage.isEmpty()) {
      long nowMillis = nowMillis();
      millisByStage.merge(stage, nowMillis - markMillis, Long::sum);
      markMillis = nowMillis;
    }
  }

  /** Call it while serving, whenever requests have been answered or none is waiting. */
  public void answered(boolean hasBacklog) {
    if (!millisByStage.containsKey(PauseStage.REPLAY)) {
      return;
    }
    boolean isFirst = !millisByStage.containsKey(PauseStage.FIRST_ANSWER);
    ended(isFirst ? PauseStage.FIRST_ANSWER : PauseStage.BACKLOG);
    millisByStage.forEach(
        (stage, millis) ->
            telemetry.count(stage.counter(), millis - counted.getOrDefault(stage, 0L)));
    counted.putAll(millisByStage);
    if (!hasBacklog) {
      report();
    }
  }

  /** Another worker leads the next generation. */
  public void forget() {
    millisByStage.clear();
    counted.clear();
    moved();
  }

  private void report() {
    StringJoiner stages = new StringJoiner(", ", "in ms, ", "");
    millisByStage.forEach((stage, millis) -> stages.add(stage.label() + " " + millis));
    telemetry.notice(LifecycleEvent.CAUGHT_UP, stages.toString());
    forget();
  }

  private long nowMillis() {
    return platform.monotonicNanos() / 1_000_000;
  }
}
