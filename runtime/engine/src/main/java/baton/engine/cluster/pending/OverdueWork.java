package baton.engine.cluster.pending;

/**
 * A timer that is past its time, or an effect that has no answer.
 *
 * @param effectName null for a timer, as is {@code effectId}
 * @param sinceMillis when the timer was due, or the effect was sent
 * @param failures those that its present owner remembers
 * @param lastError null if there is none
 */
public record OverdueWork(
    String entity,
    String effectName,
    String effectId,
    long sinceMillis,
    int failures,
    String lastError) {}
