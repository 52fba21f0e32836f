/**
 * Small services that many parts of a worker use: clocks, background jobs, deferred events and
 * telemetry.
 */
package baton.engine.cluster.support;
