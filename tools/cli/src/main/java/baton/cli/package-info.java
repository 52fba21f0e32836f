/**
 * The {@code baton} command. {@link baton.cli.Main} lists the subcommands, which are in the
 * packages below. What they share with the log node is in {@code baton.command}.
 */
package baton.cli;
