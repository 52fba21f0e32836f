/**
 * A shard's part as the origin of its clients' requests. {@code RequestOrigin} sends each off as a
 * traveller, and decides whether it stands. {@code Scout} prepares the others for a host. {@code
 * HeldAnswers} keeps every answer until its batch is committed.
 *
 * <p>Once the origin can predict a request's keys from its arguments, and knows one to be busy, it
 * sends no traveller. The call goes straight to that host, and each owner sends its cold object
 * there too, so all arrive after two hops. A chain of cold objects takes one hop for each link, in
 * a batch with a longer deadline ({@code JourneyLength}). At a lent object it <em>guesses</em> from
 * the owner's last value, and so still brings its host all its keys.
 *
 * <p>Identical reads that are admitted together share a run ({@code SharedReads}). A request that
 * turns out heavy comes back, and waits here under the rules of admission ({@code HeavyQueue}).
 * Each origin keeps two to eight at a slow host, and withdraws those that nobody awaits.
 */
package baton.engine.scheduler.origin;
