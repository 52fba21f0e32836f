package baton.engine.cluster.control;

/**
 * Something that a leader writes to the control log. Several may share one {@link ControlRecord}.
 */
public sealed interface ControlEntry
    permits AgreedSettings,
        LargestWorker,
        LastBlobs,
        LoggedBatch,
        Manifest,
        OpenSpools,
        Quarantine,
        Restored,
        Roster,
        Snapshot,
        Timeline,
        UnfinishedBase {}
