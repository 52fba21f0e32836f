package baton.engine.schedule;

import baton.engine.grid.RoundExchange;
import baton.engine.run.RunAhead;
import baton.engine.run.StepExecutor;
import baton.engine.schedule.metrics.SchedulerCounters;
import baton.engine.schedule.objects.ObjectSlot;
import baton.engine.schedule.objects.OwnedObjects;
import baton.engine.schedule.objects.ParallelEncoder;
import baton.engine.schedule.objects.RequestKeyedClasses;
import baton.engine.state.Overlay;
import baton.steps.bytes.ByteWriter;

/**
 * The objects that every batch of a generation works on. {@link BatchRun} uses all of them, and
 * gives each step of the batch only those that it needs.
 */
record Workspace(
    RoundOutbox outbox,
    RoundExchange exchange,
    Overlay overlay,
    StepExecutor executor,
    ParallelEncoder encoder,
    OwnedObjects owned,
    LoanCache kept,
    RunAhead<ObjectSlot> runAhead,
    RequestKeyedClasses requestKeyedClasses,
    ProcessorSpeed speed,
    ByteWriter logBuffer,
    SchedulerCounters counters,
    long fingerprintKey,
    boolean isTracing) {}
