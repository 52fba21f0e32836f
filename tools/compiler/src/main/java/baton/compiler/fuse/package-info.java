/**
 * Saves the hop of an {@code Entity.get} whose result is called before anything can be observed.
 */
package baton.compiler.fuse;
