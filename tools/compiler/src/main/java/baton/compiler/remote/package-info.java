/**
 * Finds the calls that may leave the entity, and the frames that cannot be split there.
 *
 * <p>Other methods are not split. A remote call beneath a frame that cannot be split, such as a
 * stream's, sets the whole Java stack aside in a {@code Fiber}. Common cases such as {@code
 * forEach} become loops instead.
 */
package baton.compiler.remote;
