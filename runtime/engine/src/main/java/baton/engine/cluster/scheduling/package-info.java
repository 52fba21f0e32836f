/**
 * The values that pass between a generation and its scheduler: what that is built from, what it has
 * {@code Ready}, and how far it has got.
 */
package baton.engine.cluster.scheduling;
