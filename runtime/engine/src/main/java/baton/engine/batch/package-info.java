/**
 * The plain data that goes into a batch and comes out of it: submissions, replies, and what the log
 * keeps.
 */
package baton.engine.batch;
