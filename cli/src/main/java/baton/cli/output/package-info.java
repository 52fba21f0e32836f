/** The form of the lines that a process logs. */
package baton.cli.output;
