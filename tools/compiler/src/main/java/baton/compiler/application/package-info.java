/**
 * Reads an application's classes, and answers questions about types without loading any.
 *
 * <p>It erases locks, and puts the plain classes of {@code library} in the place of atomics,
 * concurrent collections and loggers.
 */
package baton.compiler.application;
