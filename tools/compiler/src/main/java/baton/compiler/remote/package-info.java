/** Finds the calls that may leave the entity, and the frames that cannot be split there. */
package baton.compiler.remote;
