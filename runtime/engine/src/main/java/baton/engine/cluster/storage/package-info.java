/**
 * Snapshots as bytes in the log and on a disk. A delta only sets or deletes keys, so applying one
 * twice, or on top of part of a later one, does no harm. That is why nothing here needs to be
 * atomic.
 */
package baton.engine.cluster.storage;
