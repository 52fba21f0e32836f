/**
 * Hashes an entity's content, so that a replay can check that it writes what the first run did.
 *
 * <p>The hash is a sum of <em>terms</em>. A <em>plain</em> value is one with no identity anywhere
 * in it, such as a number, a string, a reference to an entity or a record of those. A {@code
 * Container} is an array, list, map or set that a field of the entity holds directly. Each plain
 * value in a field or a container is a term of its own, which depends on its place. All the rest is
 * one term.
 *
 * <p>{@code ContentHash} walks the whole entity. {@code ChangeHash} finds what a transaction has
 * added to that sum from the undo log alone, if it has changed only plain values. The two always
 * agree, so each worker may use whichever suits it. The hashes are in the log, so which terms there
 * are, and how they are computed, must never change.
 */
package baton.abi.digest;
