package baton.engine.cluster.control;

/** A fact that a leader records. */
public sealed interface Entry permits Agreement, Manifest, Quarantine, Restored, Roster, Snapshot {}
