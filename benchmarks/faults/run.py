#!/usr/bin/env python3
"""Harms a cluster of real processes on this host while clients record, and then judges the record.

As root on Linux it works in network and mount namespaces of its own. A fault that the machine does not allow is skipped, with the reason,
and the run then fails. Only `brief` and `dev-power` forgive that, and only to a user who is not root.
"""
import argparse
import importlib
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import tools
from harness import host

SCENARIOS = ["brief", "dev-power", "arcade", "town", "log-trouble", "holds", "runs", "requests", "probes", "hostile", "outages", "restarts",
             "replay", "pending-speed", "runs-and-indexes", "refunds", "upgrade", "upgrade-runs"]


def parse():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True, metavar="SCENARIO-OR-TOOL")
    for name in SCENARIOS:
        scenario = importlib.import_module("scenarios." + name.replace("-", "_"))
        own = commands.add_parser(name, help=scenario.__doc__.splitlines()[0], description=scenario.__doc__, allow_abbrev=False)
        own.set_defaults(scenario=scenario)
        own.add_argument("--dir", type=tools.folder, help="a new folder for the nodes' output and the record, kept afterwards")
        own.add_argument("--port", type=int, default=27000, help="the first of 1,000")
        own.add_argument("--worker-flag", action="append", default=[], help="handed to every worker")
        scenario.add_flags(own)
    tools.add_commands(commands)
    flags, others = parser.parse_known_args()
    if others and "takes_other_flags" not in flags:
        parser.error(f"unknown arguments: {' '.join(others)}")
    flags.others = others
    return flags


def run_scenario(flags):
    if not getattr(flags, "urls", None):
        host.enter_namespaces()
    # Builds if need be, and only now, so that every node of the run has the same code.
    host.run(host.BATON, "--help", stdout=subprocess.DEVNULL)
    os.environ["BATON_NO_BUILD"] = "1"
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))  # Or the nodes would outlive this.
    os.register_at_fork(after_in_child=lambda: signal.signal(signal.SIGTERM, signal.SIG_DFL))  # A pool ends its processes so.
    is_kept, passed = bool(flags.dir), False
    folder = flags.dir = flags.dir or Path(tempfile.mkdtemp(prefix="baton-faults-"))
    folder.mkdir(parents=True, exist_ok=True)
    if any(folder.iterdir()):
        sys.exit(f"{folder} is not empty.")
    try:
        passed = flags.scenario.main(flags)
    finally:
        if not passed:
            print(f"FAILED. The nodes' output and the record are in {folder}")
        elif not is_kept:
            shutil.rmtree(folder)
    return passed


if __name__ == "__main__":
    flags = parse()
    sys.exit((flags.tool(flags) is False) if "tool" in flags else not run_scenario(flags))
