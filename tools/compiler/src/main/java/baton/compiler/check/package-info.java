/**
 * Refuses code whose meaning on a cluster could differ from a plain sequential run. What cannot be
 * seen here is caught at run time, so where a check is in doubt it accepts.
 *
 * <p>It drops what cannot run, by rapid type analysis, and holds every call that is left against an
 * allow-list of the JDK. In a dependency, a refused call becomes an abort.
 */
package baton.compiler.check;
