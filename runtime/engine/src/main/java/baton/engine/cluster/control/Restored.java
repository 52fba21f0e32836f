package baton.engine.cluster.control;

/**
 * Begins a log that was filled from a backup. It stands in for a roster, since such a log has code
 * but no members yet.
 */
public record Restored(DeployedCode code) implements ControlEntry {}
