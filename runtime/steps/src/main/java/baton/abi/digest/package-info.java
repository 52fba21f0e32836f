/**
 * Hashes an entity's content as the batches of a leader of 0.4.0 do, so that those can be replayed,
 * and run beside that release. Every other batch hashes the canonical form.
 *
 * <p>The hash is a sum of <em>terms</em>. A <em>plain</em> value is one with no identity anywhere
 * in it, such as a number, a string, a reference to an entity or a record of those. A {@code
 * Container} is an array, list, map or set that a field of the entity holds directly. Each plain
 * value in a field or a container is a term of its own, which depends on its place. All the rest is
 * one term.
 *
 * <p>The hashes are in the log, so which terms there are, and how they are computed, must never
 * change.
 */
package baton.abi.digest;
