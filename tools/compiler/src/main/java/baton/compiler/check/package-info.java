/**
 * Refuses code whose meaning on a cluster could differ from a plain sequential run. What cannot be
 * seen here is caught at run time, so where a check is in doubt it accepts.
 */
package baton.compiler.check;
