/**
 * The whole worker as one state machine around the scheduler. {@link baton.engine.cluster.Worker}
 * takes the events, and {@code port} lists what it needs from its process.
 */
package baton.engine.cluster;
