/** The queue in which a worker keeps the submissions that it has accepted, and its bounds. */
package baton.engine.cluster.admission;
