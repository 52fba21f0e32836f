"""Cuts each log node off in turn, or slows its disk, and prints each stall.

A fault's stall is the longest time with no answer, from its start until the next fault.
"""
import json
import time
from contextlib import contextmanager, nullcontext

from arcade.application import Arcade
from harness import faults
from harness.cluster import sized_like_cluster_up
from harness.host import KESTREL
from harness.recording import Recording
from harness.trial import attempt, run_trial

WORKERS = 4
WORKER_MEGABYTES = 2000
SPREAD_SECONDS = 60  # After a restart one node may lead every stream, for this long.
RESTART_SECONDS = 16
SECOND_FAULT_SECONDS = 6
TIMEOUT_SECONDS = 180


def blackout(cluster, is_ragged):
    """In a ragged one the leading controller dies last, so the other two come back behind it."""
    if is_ragged:
        for node in cluster.controller_first()[1:]:
            node.pause()
        time.sleep(0.5)
    faults.blackout(cluster)
    cluster.await_workers(TIMEOUT_SECONDS)


def strike(cluster, fault, number, iops):
    workers = [cluster.workers[(number + step) % WORKERS] for step in range(WORKERS)]
    logs = [cluster.logs[(number + step) % 3] for step in range(3)]

    @contextmanager
    def and_freeze(first_fault):
        """A second fault, once the first has been dealt with."""
        with first_fault:
            time.sleep(SECOND_FAULT_SECONDS)
            with faults.frozen(logs[1:2]):
                yield

    return {
        "cut": lambda: faults.calls_cut(workers, logs[:1]),
        "cut-replies": lambda: faults.replies_lost(workers, logs[:1]),
        "cut-some": lambda: faults.calls_cut(cluster.workers[:WORKERS // 2], logs[:1]),
        "cut-between": lambda: faults.parted(logs[:1], logs[1:2]),
        "cut-and-freeze": lambda: and_freeze(faults.calls_cut(workers, logs[:1])),
        "two-workers-apart": lambda: faults.parted(workers[:1], workers[1:2]),
        "two-workers-from-log": lambda: faults.parted(workers[:2], logs),
        "split": lambda: faults.parted(workers[1:] + logs[:1], workers[:1] + logs[1:]),
        "isolate": lambda: faults.unplugged(logs[0]),
        "slow": lambda: faults.slow_disk(cluster, logs[0], iops),
        "slow-and-freeze": lambda: and_freeze(faults.slow_disk(cluster, logs[0], iops)),
        "freeze": lambda: faults.frozen(logs[:1]),
        "nothing": nullcontext,
    }[fault.split("-then-")[-1]]()


def lead_in_seconds(fault):
    return RESTART_SECONDS if "blackout" in fault else SECOND_FAULT_SECONDS if "-and-" in fault else 0


def report(history, clock_start, trials, windows):
    seen = [json.loads(line) for line in history.open()]
    answers = sorted(line["answeredNanos"] / 1e9 for line in seen)
    for (fault, log), (start, end) in zip(trials, windows):
        start, end = start - clock_start, end - clock_start
        times = [start] + [moment for moment in answers if start < moment < end] + [end]
        stall, since = max((later - earlier, earlier) for earlier, later in zip(times, times[1:]))
        waits = [line["answeredNanos"] - line["sentNanos"] for line in seen if start < line["sentNanos"] / 1e9 < end]
        if not waits:
            print(f"{fault} log-{log}: the load had ended")
            continue
        print(f"{fault} log-{log}: a stall of {stall:.1f} s from {since - start:.1f} s on;"
              f" the longest wait was {max(waits) / 1e9:.1f} s")


def main(flags):
    trials = [(fault, log) for fault in flags.faults.split(",") for log in range(3)]
    windows = []

    def schedule(cluster):
        time.sleep(SPREAD_SECONDS)
        for fault, log in trials:
            if "blackout" in fault:
                blackout(cluster, is_ragged="ragged" in fault)
                time.sleep(0.5)
            start = time.monotonic()
            with attempt(cluster, f"{fault} log-{log}"), strike(cluster, fault, log, flags.iops):
                time.sleep(flags.seconds)
            time.sleep(flags.rest)
            windows.append((start, time.monotonic()))

    seconds = SPREAD_SECONDS + 5 + sum(flags.seconds + flags.rest + lead_in_seconds(fault) for fault, _ in trials)
    checkout = ["--profile", "checkout", "--rate", flags.rate, "--count", seconds * flags.rate]
    application = Arcade(flags) if flags.app == "arcade" else Recording(flags, KESTREL, checkout)
    passed = run_trial(flags, application, schedule, workers=WORKERS, disks="slow", timeout_seconds=TIMEOUT_SECONDS,
                       sizes=sized_like_cluster_up(WORKERS, WORKER_MEGABYTES), begins_restarted=True)
    if flags.app == "checkout":
        report(application.history, application.clock_start, trials, windows)
    return passed


def add_flags(parser):
    parser.add_argument("--faults", default="cut,cut-replies,cut-some,slow",
                        help="also cut-between (two log nodes), isolate, freeze, nothing, cut-and-freeze and"
                             " slow-and-freeze, and any after blackout-then- or ragged-blackout-then-."
                             " Each strikes the three log nodes in turn. So do two-workers-apart,"
                             " two-workers-from-log and split, with the workers from the same number on")
    parser.add_argument("--seconds", type=int, default=10, help="how long a fault lasts")
    parser.add_argument("--rest", type=int, default=15, help="seconds between faults")
    parser.add_argument("--rate", type=int, default=1000, help="requests a second")
    parser.add_argument("--iops", type=int, default=40, help="writes a second of a slow disk")
    parser.add_argument("--app", choices=["checkout", "arcade"], default="checkout")
    parser.add_argument("--seed", type=int, default=1, help="of the arcade's requests; checkout draws and prints its own")
