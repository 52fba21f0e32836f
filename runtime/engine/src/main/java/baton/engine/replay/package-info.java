/**
 * Runs logged batches again, in bounded memory, and checks them against the log. It knows no
 * scheduler.
 */
package baton.engine.replay;
