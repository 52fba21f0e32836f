package baton.conformance;

import baton.conformance.faults.FaultCampaign;
import baton.conformance.faults.OutageCampaign;
import baton.conformance.schedule.ScheduleCampaign;
import picocli.CommandLine.Command;

/** The seeded campaigns that run the real engine in one thread. */
@Command(
    name = "simulate",
    description = "Runs the real engine in a seeded simulator, against the uncompiled classes.",
    subcommands = {ScheduleCampaign.class, FaultCampaign.class, OutageCampaign.class})
final class SimulateCommand {}
