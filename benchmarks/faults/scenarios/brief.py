"""About a minute of the arcade, with one fault of each kind, for the build. Then the judge must catch planted wrong answers.

Clients must be answered before and after every fault, and while a minority is cut off.
"""
import random
import time

from arcade import controls
from arcade.application import Arcade
from harness import faults
from harness.cluster import sized_by_heap
from harness.host import is_root, say
from harness.trial import run_trial

from .arcade import Schedule

FAULTS = ["kill:leader", "cut:minority", "flip:worker", "clock:all", "power-wipe:all", "power:all"]
REST_SECONDS = 1
# A client waits for a second or two. This tells a cluster that has stopped answering from one on a busy machine.
LONGEST_WAIT_SECONDS = 40


class AnsweredSchedule(Schedule):
    """A record in which nothing was answered between two faults shows nothing about the first, however right it is."""

    def __init__(self, cluster, rng, arcade):
        super().__init__(cluster, rng)
        self.arcade = arcade

    def run(self, names, rest_seconds):
        self.expect_answer("before the first fault")
        for name in names:
            super().run([name], rest_seconds)
            self.expect_answer(f"after {name}")

    def cut(self, victims):
        with faults.isolated(self.cluster, victims):
            time.sleep(7)
            self.expect_answer("during the cut")

    def expect_answer(self, when):
        began = time.monotonic()
        if self.arcade.answers_within(LONGEST_WAIT_SECONDS):
            say(f"a batch was answered {when}, in {time.monotonic() - began:.1f} s")
        else:
            self.cluster.fail(f"no batch was answered {when}, in {LONGEST_WAIT_SECONDS} s")


def main(flags):
    arcade = Arcade(flags)

    def schedule(cluster):
        AnsweredSchedule(cluster, random.Random(flags.seed), arcade).run(FAULTS, REST_SECONDS)
    return (run_trial(flags, arcade, schedule, workers=3, sizes=sized_by_heap("512m"), disks="own", may_skip=not is_root())
            and controls.are_caught(flags.dir, count=2))


def add_flags(parser):
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rate", type=int, default=1000, help="requests a second, at most")
