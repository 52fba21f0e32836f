/**
 * Brings time and the outside world into the log. The owner of an entity submits a wake when its
 * timer is due ({@code TimerWakes}), and posts its effects and submits their answers ({@code
 * EffectDeliveries}), as a client would. Nothing here decides a result: a wake that is early or
 * repeated, and a second answer, do nothing. So all of it may be forgotten when a generation ends.
 *
 * <p>A wake checks the timer at its own position, and an answer checks that its effect is still
 * pending. An effect is posted only once its transaction is durable. Each call of a class with a
 * rate or a bound needs a permit from the leader, so that one worker can use the whole rate.
 */
package baton.engine.cluster.pending;
