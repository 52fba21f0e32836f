"""Takes waiting runs and indexes through the steps of `upgrade`, and then through a deploy that migrates a field and the runs.

The earlier release compiles the hostel and stores its first state. The hostel's twin judges every reply.
"""
import argparse
import random
import re
import sys
from pathlib import Path

from harness.cluster import compiled
from scenarios.runs_and_indexes import MIGRATIONS, Trial, run_hostel, write_version
from scenarios.upgrade import Operator, add_upgrade_flags

FIELD_MIGRATION = """
  @baton.Migration(2)
  private void migrate(String email) {
    address = email;
  }
}
"""


def compile_migrating(folder: Path) -> Path:
    """Each guest's `email` becomes its `address`, which only the migration fills. The final audit reads them all."""
    sources = write_version(folder, True, MIGRATIONS)
    guest = sources / "Guest.java"
    guest.write_text(re.sub(r"\bemail\b", "address", guest.read_text()).rstrip().removesuffix("}") + FIELD_MIGRATION)
    return Path(compiled(sources, folder))


def main(flags: argparse.Namespace) -> bool:
    def schedule(trial: Trial) -> None:
        operator = Operator(trial.cluster, flags.earlier, random.Random(flags.seed), trial.record.add)
        for step in flags.steps:
            operator.take(step)
        trial.operate(edited)
        operator.crash(trial.cluster.workers)

    if flags.steps[-1] != "raise":
        sys.exit("The last step must be `raise`, since the edit needs the new compiler.")
    first = compiled(write_version(flags.dir / "first", False), flags.dir / "first", flags.earlier)
    edited = compile_migrating(flags.dir / "edited")
    return run_hostel(flags, first, schedule, flags.earlier)


def add_flags(parser: argparse.ArgumentParser) -> None:
    add_upgrade_flags(parser)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--lanes", type=int, default=1, help="clients that each send one batch at a time")
