"""Runs and indexes under load and faults, with a deploy and an interrupted `baton each` in the middle.

Clients record every call and reply, and the feed gives the order of wakes and answers. A twin of the application in Python judges them.
"""
import argparse
import json
import random
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

from harness import faults
from harness.cluster import Cluster, compiled, sized_like_cluster_up
from harness.host import BATON, HOME, say
from harness.node import Node
from harness.trial import attempt, verdict
from hostel import judge
from hostel.traffic import Client, Follower, Record, Traffic, receive_effects
from pending.client import call, get

WORKERS, WORKER_MEGABYTES = 4, 1200
FAULTS = ("kill:worker,kill:leader,kill:log,kill:all,freeze:worker,freeze:leader,freeze:log,isolate:leader,"
          "wipe:worker,wipe:log,wipe:workers,power:all")
FAULT_SECONDS, REST_SECONDS = 5, 4
COMMAND_TRIES = 6
STUCK_SECONDS = 330  # A little over the longest backoff.
MIGRATIONS = """
  record Signing(long opened, Answer<Integer> quote) {}
  record Kept(long opened, Answer<Integer> quote, int price) {}
  @baton.Migration(value = 2, from = "signal", to = "signature")
  private Signing atTheSignal(long opened, Answer<Integer> quote) { return new Signing(opened, quote); }
  @baton.Migration(value = 2, from = "charge", to = "charge")
  private Kept atTheCharge(long opened, Answer<Integer> quote, int price) { return new Kept(opened, quote, price); }
"""


def write_version(folder: Path, is_edited: bool, migrations: str = "") -> Path:
    (folder / "hostel").mkdir(parents=True)
    for source in (HOME / "benchmarks/faults/hostel/app/hostel").iterdir():
        text = source.read_text().replace("IS_EDITED", str(is_edited).lower()).replace("/* MIGRATIONS */", migrations)
        (folder / "hostel" / source.name).write_text(text)
    return folder / "hostel"


def compile_version(folder: Path, is_edited: bool, migrations: str = "") -> Path:
    return Path(compiled(write_version(folder, is_edited, migrations), folder))


def in_background(task: Callable[[], None]) -> Future[None]:
    """An executor would outlive a run that has failed, since clients never give up."""
    future = Future[None]()

    def work() -> None:
        try:
            future.set_result(task())
        except Exception as failure:
            future.set_exception(failure)
    threading.Thread(target=work, daemon=True).start()
    return future


def choose_victims(cluster: Cluster, rng: random.Random, name: str) -> tuple[str, list[Node]]:
    kind, whom = name.split(":")
    leader, *others = cluster.leader_first()
    return kind, {"leader": [leader], "worker": [rng.choice(others)], "log": [rng.choice(cluster.logs)],
                  "workers": cluster.workers, "all": cluster.nodes}[whom]


def inflict(cluster: Cluster, kind: str, victims: list[Node]) -> None:
    if kind in ("freeze", "isolate"):
        with faults.frozen(victims) if kind == "freeze" else faults.isolated(cluster, victims):
            time.sleep(FAULT_SECONDS)
    elif kind == "power":
        faults.cut_power(cluster, victims)
    else:
        faults.kill(victims)
        faults.wipe({"kill": [], "wipe": victims}[kind])


class Trial:
    def __init__(self, flags: argparse.Namespace, cluster: Cluster, record: Record) -> None:
        self.flags, self.cluster, self.record = flags, cluster, record
        self.traffic, self.follower = Traffic(Client(record, cluster.urls), flags.seed), Follower(record, cluster.urls)

    def command(self, *words: str | Path, seconds: float = STUCK_SECONDS) -> subprocess.CompletedProcess[str]:
        done = subprocess.run([BATON, *words, "--url", ",".join(self.cluster.urls)], capture_output=True, text=True, timeout=seconds)
        say(f"baton {words[0]} ended with {done.returncode}: {done.stdout.strip()[-100:]!r} {done.stderr.strip()[-200:]!r}")
        return done

    def insist(self, words: list[str | Path], has_ended: Callable[[str, int], bool]) -> subprocess.CompletedProcess[str]:
        """A command may fail during a fault, and is then run again."""
        for _ in range(COMMAND_TRIES):
            if has_ended((done := self.command(*words)).stdout, done.returncode):
                return done
            time.sleep(REST_SECONDS)
        raise RuntimeError(f"baton {words[0]} failed {COMMAND_TRIES} times")

    def operate(self, edited: Path) -> None:
        self.insist(["deploy", edited], lambda _, status: status == 0)
        guests = list(self.traffic.guests)
        job: list[str | Path] = ["each", "Guest.enrol", "--job", "roll", "--rate", str(len(guests) // 30)]
        with suppress(subprocess.TimeoutExpired):
            self.command(*job, seconds=20)
        say("killed baton each")
        done = self.insist(job, lambda output, _: '"job"' in output)
        self.record.add({"kind": "each", "guests": guests, "status": done.returncode,
                         "output": [json.loads(line) for line in done.stdout.splitlines()]})

    def harm(self, rng: random.Random, names: list[str]) -> None:
        for name in names:
            kind, victims = choose_victims(self.cluster, rng, name)
            with attempt(self.cluster, f"{name}: {', '.join(node.name for node in victims)}"):
                inflict(self.cluster, kind, victims)
            self.cluster.settle()
            time.sleep(REST_SECONDS)

    def deploy_under_faults(self, forgetful: Path, edited: Path) -> None:
        rng = random.Random(self.flags.seed)
        refusal = self.command("deploy", forgetful)
        self.cluster.expect(refusal.returncode and "int price" in refusal.stderr, "a deploy that loses a variable was not refused")
        names = rng.sample(self.flags.faults, len(self.flags.faults))
        self.harm(rng, names[:len(names) // 2])
        operator = in_background(partial(self.operate, edited))
        self.harm(rng, names[len(names) // 2:])
        operator.result()

    def run(self, schedule: Callable[["Trial"], None]) -> None:
        traffic = self.traffic
        traffic.populate()
        lanes = [*(in_background(partial(traffic.send_batches, lane)) for lane in range(self.flags.lanes)),
                 *(in_background(partial(traffic.use_routes, lane)) for lane in range(3))]
        time.sleep(10)
        schedule(self)
        traffic.must_stop.set()
        for lane in lanes:
            lane.result(STUCK_SECONDS)
        in_background(self.wind_down).result(2 * STUCK_SECONDS)
        self.cluster.expect_none_stopped()

    def wind_down(self) -> None:
        """Every booking ends and is deleted by itself. The judge names any that is still there after the deadline."""
        deadline = time.monotonic() + STUCK_SECONDS
        while self.command("list", "Booking").stdout and time.monotonic() < deadline:
            time.sleep(3)
        self.traffic.read_back()
        last = self.traffic.client.send([call("Shelves.remove", "roll", "none")])[0]["position"]
        while self.follower.through < last:
            time.sleep(0.2)
        self.record.add({"kind": "end", "deploy": get(f"{self.cluster.urls[0]}/v1/admin/application")["deployPositions"][-1]})


def main(flags: argparse.Namespace) -> bool:
    first = compile_version(flags.dir / "first", False)
    forgetful = compile_version(flags.dir / "forgetful", True, MIGRATIONS.replace("int price) { return new Kept(opened, quote, price)",
                                                                                  "int cost) { return new Kept(opened, quote, 0)"))
    edited = compile_version(flags.dir / "edited", True, MIGRATIONS)
    return run_hostel(flags, first, lambda trial: trial.deploy_under_faults(forgetful, edited))


def run_hostel(flags: argparse.Namespace, first: Path, schedule: Callable[[Trial], None], baton: Path = BATON) -> bool:
    """The cluster begins on that release. The schedule runs under load, and its last deploy must be that of `Trial.operate`."""
    record, port = Record(flags.dir / "record.ndjson"), flags.port + 900
    receive_effects(record, port)
    worker_flags = ["--set=keepFeedSeconds=3600", *(f"--effect={kind}=http://127.0.0.1:{port}/" for kind in ("Quote", "Charge", "Undo"))]
    with ExitStack() as cleanup:
        cluster = Cluster(flags, cleanup, first, WORKERS, sized_like_cluster_up(WORKERS, WORKER_MEGABYTES),
                          worker_flags=worker_flags, disks="own", baton=baton)
        cluster.open()
        Trial(flags, cluster, record).run(schedule)
    return bool(verdict(cluster, judge.passes(flags.dir)))


def add_flags(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--lanes", type=int, default=6, help="clients that each send one batch at a time")
    parser.add_argument("--faults", type=lambda text: text.split(","), default=FAULTS, help=FAULTS)
