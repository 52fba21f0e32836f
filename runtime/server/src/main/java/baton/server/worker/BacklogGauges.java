package baton.server.worker;

import baton.engine.cluster.pending.EffectBacklog;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** Publishes a worker's backlog of each class of effect. */
final class BacklogGauges {
  /** Keeps the metrics in existence for dashboards. To Prometheus, an empty label is no label. */
  private static final EffectBacklog NOTHING = new EffectBacklog("", 0, 0, 0, "", 0);

  private final Map<MultiGauge, ToDoubleFunction<EffectBacklog>> gauges = new HashMap<>();

  BacklogGauges(MeterRegistry registry) {
    add("effects_pending", EffectBacklog::count, registry);
    add("effects_failing", EffectBacklog::failing, registry);
    add("effects_age_millis", EffectBacklog::ageMillis, registry);
    add("effects_last_error_status", EffectBacklog::lastStatus, registry);
  }

  /**
   * A worker that does not serve does not know its backlogs, so its gauges are NaN and not zero.
   */
  void refresh(List<EffectBacklog> backlogs, boolean isServing) {
    List<EffectBacklog> shown = backlogs.isEmpty() ? List.of(NOTHING) : backlogs;
    gauges.forEach(
        (gauge, level) -> gauge.register(rows(shown, isServing ? level : _ -> Double.NaN), true));
  }

  private static List<MultiGauge.Row<?>> rows(
      List<EffectBacklog> backlogs, ToDoubleFunction<EffectBacklog> level) {
    return backlogs.stream()
        .<MultiGauge.Row<?>>map(
            each -> MultiGauge.Row.of(Tags.of("effect", each.type()), level.applyAsDouble(each)))
        .toList();
  }

  private void add(String name, ToDoubleFunction<EffectBacklog> level, MeterRegistry registry) {
    gauges.put(
        MultiGauge.builder("baton." + name).description(MetricHelp.of(name)).register(registry),
        level);
  }
}
