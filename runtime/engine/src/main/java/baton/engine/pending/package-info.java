/**
 * Finds the entities whose timers are due, or whose effects have no answer. The index is derived
 * from the entities, and is stored beside them in their partitions. So snapshots, standbys and
 * restores cover it, and a new owner needs no scan.
 */
package baton.engine.pending;
