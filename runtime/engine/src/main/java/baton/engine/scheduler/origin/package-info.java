/**
 * A shard's part as the origin of its clients' requests. {@code RequestOrigin} sends each off as a
 * traveller, and decides whether it stands. {@code Scout} prepares the others for a host. {@code
 * HeldAnswers} keeps every answer until its batch is committed.
 */
package baton.engine.scheduler.origin;
