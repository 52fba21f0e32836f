/** Compiled applications: reading them from the log, and asking for a change of code. */
package baton.engine.cluster.code;
