/**
 * Computes digests of the code that stored objects run. The jar carries them, so that the review of
 * a deploy can tell what has changed.
 */
package baton.compiler.digests;
