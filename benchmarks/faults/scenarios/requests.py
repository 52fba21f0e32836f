"""Takes any application through ten faults that need no root, while `baton faults run` records and judges. Other flags go to that command.

One fault strikes at a time, until the load has ended and each has had its turn.
"""
import argparse
import itertools
import random
import sys
import time
from collections.abc import Callable
from pathlib import Path

from harness import faults
from harness.cluster import Cluster, sized_like_cluster_up
from harness.host import BATON, HOME, KESTREL, run
from harness.node import Node
from harness.recording import Recording
from harness.trial import attempt, run_trial

HERE = Path(__file__).resolve().parents[1]
FAULTS = ["kill", "pause", "wipe", "stale", "log-kill", "log-pause", "log-wipe", "log-stale", "wipe-all", "blackout"]
SHORTEST_SECONDS, LONGEST_SECONDS = 0.3, 4.0
LOAD_SECONDS_FOR_EACH_FAULT = 20
RETURN_SECONDS = 180
RECEIVER_PORT_OFFSET = 900

# The examples that have a profile, which is what they are driven by unless --profile names another.
PROFILES = {"kestrel": "stadium", "tpcc": "tpcc", "transfers": "transfers"}
# The sources of each other application, and the program that prints its requests.
GENERATED = {
    "bazaar": (HERE / "bazaar/app", HERE / "bazaar/gen.py"),
    "freight": (HERE / "freight/app", HERE / "freight/gen.py"),
    "timers": (KESTREL, HERE / "pending/gen.py"),
}
ANSWERS = {"timers": ['Charge={"ok":true,"ref":"p{n}"}', 'Charge={"ok":false,"ref":""}', "Refund=null"]}


class Striker:
    def __init__(self, cluster: Cluster, rng: random.Random) -> None:
        self.cluster, self.rng = cluster, rng
        # Baton survives the loss of one log disk in three, so it is always the same one.
        self.unlucky_log = rng.choice(cluster.logs)

    def strike(self, fault: str) -> None:
        self.linger()
        victims = self.victims_of(fault)
        with attempt(self.cluster, f"{fault} {','.join(node.name for node in victims)}"):
            if fault.endswith("pause"):
                with faults.frozen(victims):
                    self.linger()
                    self.linger()
            elif fault.endswith("stale"):
                faults.kill(victims)
                with faults.old_disks(victims):
                    self.revive(victims)
                    time.sleep(LONGEST_SECONDS)
                    faults.kill(victims)
                    self.linger()
            else:
                faults.kill(victims)
                if "wipe" in fault:
                    faults.wipe(victims)
                self.linger()
            self.revive(victims)

    def victims_of(self, fault: str) -> list[Node]:
        if fault in ("wipe-all", "blackout"):
            return list(self.cluster.workers if fault == "wipe-all" else self.cluster.nodes)
        if fault in ("log-wipe", "log-stale"):
            return [self.unlucky_log]
        return [self.rng.choice(self.cluster.logs if fault.startswith("log-") else self.cluster.workers)]

    def revive(self, victims: list[Node]) -> None:
        self.cluster.start(victims)
        self.cluster.settle()

    def linger(self) -> None:
        time.sleep(self.rng.uniform(SHORTEST_SECONDS, LONGEST_SECONDS))


def application_of(flags: argparse.Namespace, count: int) -> tuple[Path, list[object]]:
    """Returns its sources, and the arguments of `baton faults run` that say what to send. The count is for a profile."""
    if flags.app in PROFILES:
        return HOME / "examples" / flags.app / "src/main/java", ["--profile", flags.profile or PROFILES[flags.app], "--count", count]
    if flags.app not in GENERATED:
        if not flags.requests:
            sys.exit(f"Give --requests with an application of your own, or name one of {', '.join([*PROFILES, *GENERATED])}.")
        return Path(flags.app), [flags.app, "--requests", flags.requests]
    sources, generator = GENERATED[flags.app]
    with open(flags.dir / "requests.ndjson", "w") as requests:
        run(sys.executable, generator, *flags.generator_flag, stdout=requests)
    return sources, [sources, "--requests", requests.name]


def run_recorded(flags: argparse.Namespace, count: int, schedule: Callable[[Cluster, Recording], None], baton: Path = BATON) -> bool:
    sources, arguments = application_of(flags, count)
    answers, port = flags.answer or ANSWERS.get(flags.app, []), flags.port + RECEIVER_PORT_OFFSET
    arguments += [f"--answer={answer}" for answer in answers]
    arguments += ["--receiver-port", port, "--rate", flags.rate, "--seed", flags.seed, *flags.others]
    recording = Recording(flags, sources, arguments, baton)
    effects = [f"--effect={name}=http://127.0.0.1:{port}/" for name in sorted({answer.split("=")[0] for answer in answers})]
    return bool(run_trial(flags, recording, lambda cluster: schedule(cluster, recording), workers=flags.workers, worker_flags=effects,
                          timeout_seconds=RETURN_SECONDS, sizes=sized_like_cluster_up(flags.workers, flags.worker_memory)))


def main(flags: argparse.Namespace) -> bool:
    def schedule(cluster: Cluster, recording: Recording) -> None:
        rng = random.Random(flags.seed)
        striker = Striker(cluster, rng)
        for count, fault in enumerate(itertools.cycle(rng.sample(flags.faults, len(flags.faults)))):
            if count >= len(flags.faults) and recording.load_has_ended.is_set():
                return
            striker.strike(fault)

    return run_recorded(flags, flags.count or max(1000, flags.rate) * LOAD_SECONDS_FOR_EACH_FAULT * len(flags.faults), schedule)


def fault_names(text: str) -> list[str]:
    if unknown := set(text.split(",")) - set(FAULTS):
        raise argparse.ArgumentTypeError(f"{', '.join(sorted(unknown))} is none of {', '.join(FAULTS)}")
    return text.split(",")


def add_flags(parser: argparse.ArgumentParser) -> None:
    add_load_flags(parser)
    parser.add_argument("--faults", type=fault_names, default=FAULTS, help=f"of {','.join(FAULTS)}; by default all")
    parser.add_argument("--count", type=int, help=f"requests of a profile; by default {LOAD_SECONDS_FOR_EACH_FAULT} s for each fault")


def add_load_flags(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("app", help=f"{', '.join([*PROFILES, *GENERATED])}, or the path of your own")
    parser.add_argument("--requests", help="the file of requests for an application of your own")
    parser.add_argument("--answer", action="append", default=[], metavar="CLASS=JSON", help="receive those effects, and answer so")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--worker-memory", type=int, default=2000, metavar="MB")
    parser.add_argument("--profile", help="another of that example's, as in `baton bench`")
    parser.add_argument("--rate", type=int, default=1000, help="requests a second; 0 is flat out")
    parser.add_argument("--seed", type=int, default=random.randrange(2**48), help="decides the requests and the faults")
    parser.add_argument("--generator-flag", action="append", default=[], help="for its gen.py, as in --generator-flag=--count=100000")
    parser.set_defaults(takes_other_flags=True)
