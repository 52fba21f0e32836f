package baton.engine.cluster.scheduling;

import baton.engine.batch.HotKey;
import java.util.List;
import java.util.Map;

/**
 * A copy of what one generation's scheduler has measured, by names fit for metrics.
 *
 * @param hottestKeys this worker's busiest entities, the busiest first
 * @param deferralsByWorkflow how often this worker's requests were struck from a batch
 */
public record SchedulerMetrics(
    Map<String, Long> counters,
    Map<String, Long> gauges,
    List<HotKey> hottestKeys,
    Map<String, Long> deferralsByWorkflow) {}
