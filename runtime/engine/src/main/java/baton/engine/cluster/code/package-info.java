/**
 * Compiled applications: reading them from the log, and asking for a change of code.
 *
 * <p>A deploy's review compares the new jar with the classes that were ever stored. Where that
 * cannot decide, it reads a snapshot with the new code ({@code StateSearch}), and at the switch
 * what has changed since.
 */
package baton.engine.cluster.code;
