/** The form of the lines that a process logs. */
package baton.command.output;
