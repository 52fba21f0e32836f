/** The flags and files that tell a worker how to deliver effects. */
package baton.cli.effects;
