package baton.engine.cluster.scheduling;

import baton.engine.cluster.admission.AdmissionQueue;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.port.WorkerPorts;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.support.DeferredEvents;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.MemberChannel;
import java.util.function.Consumer;

/**
 * What a {@code Scheduler} is built from.
 *
 * @param jobs ends with the generation
 * @param snapshot the one that the generation starts from
 */
public record SchedulerContext(
    Settings settings,
    WorkerClock clock,
    Telemetry telemetry,
    DeferredEvents deferred,
    WorkerPorts ports,
    Jobs jobs,
    MemberChannel channel,
    AdmissionQueue admission,
    Snapshot snapshot,
    Consumer<Ready> ready) {}
