"""`baton dev`, a backup and a restore each lose power under the arcade, for the build. Nothing that was answered may be lost."""
import random
import subprocess

from arcade.application import Arcade
from harness import faults
from harness.cluster import sized_by_heap
from harness.host import BATON, is_root, require, run
from harness.trial import run_trial

from .brief import REST_SECONDS, AnsweredSchedule, add_flags  # noqa: F401

FAULTS = ["power:all", "power-backup:all", "power:all"]


class DevSchedule(AnsweredSchedule):
    def power_backup(self, victims):
        """The power fails as soon as each command has returned, and the backup is then the only copy."""
        require("disks")
        [dev] = victims
        backup = dev.disk / "backup"
        faults.kill(victims)
        run(BATON, "backup", "--log", dev.data, "-o", backup, stdout=subprocess.DEVNULL)
        self.power(victims)
        dev.wipe()
        run(BATON, "restore", backup, "--log", dev.data, stdout=subprocess.DEVNULL)
        self.power(victims)


def main(flags):
    arcade = Arcade(flags)

    def schedule(cluster):
        DevSchedule(cluster, random.Random(flags.seed), arcade).run(FAULTS, REST_SECONDS)
    return run_trial(flags, arcade, schedule, workers=0, sizes=sized_by_heap("1g"), disks="own", may_skip=not is_root())
