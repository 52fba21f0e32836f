/**
 * Runs a request outside the batches, on another thread and on private copies of its objects. That
 * finds the keys of one that batches have failed to find, and does the work of one that is too long
 * for them. Nothing here has any effect until a later batch has checked what the rehearsal read.
 */
package baton.engine.schedule.rehearsal;
