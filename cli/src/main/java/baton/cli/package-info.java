/** The {@code baton} command: one class for each subcommand, listed in {@link baton.cli.Main}. */
package baton.cli;
