/**
 * The {@code baton} command. {@link baton.cli.Main} lists the subcommands, which are in the
 * packages below. Only what they share is here.
 */
package baton.cli;
