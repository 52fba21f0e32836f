"""Upgrades from an earlier release as docs/deploys.md says, under recorded load, with kills while the releases are mixed.

By default it rolls forward, back and forward again, and then raises the cluster version and deploys. Other flags go to `baton faults run`.
"""
import argparse
import random
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

from harness import faults
from harness.cluster import Cluster
from harness.host import BATON, run
from harness.node import Node
from harness.recording import Recording
from harness.trial import attempt
from scenarios.requests import add_load_flags, run_recorded

STEPS = ["forward", "back", "crash-forward", "crash-back", "raise"]
LOAD_SECONDS_FOR_EACH_STEP = 240
SECONDS_BEFORE_A_KILL = 3


class Operator:
    def __init__(self, cluster: Cluster, earlier: Path, rng: random.Random,
                 record: Callable[[dict[str, object]], None] = lambda _: None) -> None:
        self.cluster, self.earlier, self.rng, self.record = cluster, earlier, rng, record
        self.url_flags = [f"--url={url}" for url in cluster.urls]

    def take(self, step: str) -> None:
        release = self.earlier if step.endswith("back") else BATON
        if step == "raise":
            self.raise_version()
        elif step.startswith("crash"):
            for node in self.cluster.nodes:
                node.baton = release
            self.crash(self.cluster.nodes)
        else:
            self.roll(self.cluster.logs, release)
            self.roll(self.cluster.workers, release)

    def roll(self, nodes: list[Node], release: Path) -> None:
        """Kills one node of each release on the way, so that each has to take over from the other."""
        order = self.rng.sample(nodes, len(nodes))
        for node in order:
            with attempt(self.cluster, f"restart {node.name} from {release}"):
                began = time.time()
                node.kill(signal.SIGTERM)
                self.record({"kind": "leave", "url": node.url, "began": began, "ended": time.time()})
                node.baton = release
                self.start([node])
            if node is order[0]:
                self.crash([order[-1]])
            if node is order[-2]:
                self.crash([order[0]])

    def raise_version(self) -> None:
        for command in (["raise-version"], ["deploy", self.cluster.workers[0].app]):
            with attempt(self.cluster, command[0]):
                run(BATON, *command, *self.url_flags)
            self.crash(self.cluster.leader_first()[:1])
        self.crash(self.cluster.workers)

    def crash(self, nodes: list[Node]) -> None:
        time.sleep(SECONDS_BEFORE_A_KILL)
        with attempt(self.cluster, f"kill {','.join(node.name for node in nodes)}"):
            self.cluster.expect_none_stopped()
            faults.kill(nodes)
            self.start(nodes)

    def start(self, nodes: list[Node]) -> None:
        self.cluster.start(nodes)
        self.cluster.settle()
        deadline = time.monotonic() + self.cluster.timeout_seconds
        while (status := subprocess.run([BATON, "status", *self.url_flags], capture_output=True, text=True)).returncode:
            if time.monotonic() > deadline:
                sys.exit(f"FAILED: baton status does not succeed again:\n{status.stdout}{status.stderr}")


def main(flags: argparse.Namespace) -> bool:
    def schedule(cluster: Cluster, recording: Recording) -> None:
        operator = Operator(cluster, flags.earlier, random.Random(flags.seed))
        for step in flags.steps:
            operator.take(step)
        cluster.expect(not recording.load_has_ended.is_set(), "the load ended before the last step; send more, or at a lower --rate")

    if flags.workers < 2:
        sys.exit("A rolling upgrade needs two workers or more.")
    count = flags.count or flags.rate * LOAD_SECONDS_FOR_EACH_STEP * len(flags.steps)
    return run_recorded(flags, count, schedule, flags.earlier)


def launcher(text: str) -> Path:
    if not (found := Path(text).resolve() / "bin/baton").is_file():
        raise argparse.ArgumentTypeError(f"there is no {found}")
    return found


def add_upgrade_flags(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("earlier", type=launcher, help="the folder of the earlier release, unpacked or built")
    parser.add_argument("--steps", nargs="+", choices=STEPS, default=["forward", "back", "forward", "raise"],
                        help="a crash kills every node at once, and starts them all from the other release")


def add_flags(parser: argparse.ArgumentParser) -> None:
    add_upgrade_flags(parser)
    add_load_flags(parser)
    parser.add_argument("--count", type=int, help=f"requests of a profile; by default {LOAD_SECONDS_FOR_EACH_STEP} s for each step")
