/**
 * Brings time and the outside world into the log. The owner of an entity submits a wake when its
 * timer is due ({@code TimerWakes}), and posts its effects and submits their answers ({@code
 * EffectDeliveries}), as a client would. Nothing here decides a result: a wake that is early or
 * repeated, and a second answer, do nothing. So all of it may be forgotten when a generation ends.
 */
package baton.engine.cluster.pending;
