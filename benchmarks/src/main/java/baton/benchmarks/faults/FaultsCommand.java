package baton.benchmarks.faults;

import picocli.CommandLine.Command;

/** {@code baton faults}. */
@Command(
    name = "faults",
    description = "Checks Baton's five promises for any application, while nodes fail.",
    subcommands = {RunCommand.class, CheckCommand.class})
public final class FaultsCommand {}
