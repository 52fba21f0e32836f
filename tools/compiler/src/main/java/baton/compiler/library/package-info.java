/**
 * Plain sequential classes that take the place of the JDK's concurrent ones, and of loggers. The
 * compiler never runs them. It copies them into an application as {@code baton.library}, and
 * compiles them with it. Stored state has their names and fields, so those cannot change.
 */
package baton.compiler.library;
