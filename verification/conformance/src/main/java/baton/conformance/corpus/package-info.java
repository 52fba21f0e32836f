/**
 * Applications to test with, each with its requests. The hand-written ones are resources in {@code
 * corpus/}; {@link baton.conformance.corpus.Corpus} says how they are written.
 */
package baton.conformance.corpus;
