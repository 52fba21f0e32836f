/**
 * A shard's part as the origin of its clients' requests. {@code RequestOrigin} sends each off as a
 * traveller, and decides whether it stands. {@code Scout} prepares the others for a host. {@code
 * HeldAnswers} keeps every answer until its batch is committed.
 *
 * <p>Once the origin can predict a request's keys from its arguments, the traveller does not come
 * back to be scouted. It picks up the other cold objects and goes straight to the host ({@code
 * Itinerary}), unless something surprises it. A chain of cold objects takes one hop for each link,
 * in a batch with a longer deadline ({@code JourneyLength}). At a lent object it <em>guesses</em>
 * from the owner's last value, and so still brings its host all its keys.
 *
 * <p>Identical reads that are admitted together share a run ({@code SharedReads}). A request that
 * turns out heavy comes back, and waits here under the rules of admission ({@code HeavyQueue}).
 * Each origin keeps two to eight at a slow host, and withdraws those that nobody awaits.
 */
package baton.engine.scheduler.origin;
