#!/usr/bin/env python3
"""Cuts a log node off, or slows its disk, while `baton faults run` records and checks.

It needs Linux, root, nftables and the blkio controller of cgroup v1. Everything runs in a network
namespace of its own, and the slow disk is a loop device, so nothing else on the host is touched.
Each fault's stall is the longest time with no answer, from its start until the next fault.
"""
import argparse
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from contextlib import ExitStack, contextmanager, nullcontext
from datetime import datetime
from pathlib import Path

HOME = Path(__file__).resolve().parents[2]
BATON = str(HOME / "bin/baton")
WORKERS = 4
BLKIO = Path("/sys/fs/cgroup/blkio")
SPREAD_SECONDS = 60  # After a restart one node may lead every stream, for this long.
RESTART_SECONDS = 16
SECOND_FAULT_SECONDS = 6
PATIENCE_SECONDS = 180
MARKS = itertools.count(1)


def run(*command, **options):
    words = [str(word) for word in command]
    return subprocess.run(words, check=True, text=True, stdout=subprocess.PIPE, **options).stdout.strip()


def say(text):
    print(datetime.now().strftime("%H:%M:%S.%f")[:-3], text, flush=True)


def is_ready(worker):
    try:
        return urllib.request.urlopen(worker + "/readyz", timeout=2).status == 200
    except OSError:
        return False


def group_of(name):
    """Each node runs in a group of its own, by which the firewall knows its packets."""
    role, number = name.split("-")
    return (54_300 if role == "worker" else 54_400) + int(number)


def prepare_network():
    run("ip", "link", "set", "lo", "up")
    # If connections were followed only during cuts, one that outlived a cut could slip through the next.
    run("nft", "table inet follow { chain leaving { type filter hook output priority 0; ct state new accept; }; }")


@contextmanager
def firewall(connections, only=""):
    """Drops the packets of those connections as they arrive, so that the sender hears nothing."""
    mark = next(MARKS)  # A connection keeps its mark after the cut.
    marks = "".join(f"{connection} ct mark set {mark}; " for connection in connections)
    run("nft", "-f", "-", input=f"""table inet cut {{
        chain leaving {{ type filter hook output priority 0; {marks} }}
        chain arriving {{ type filter hook input priority 0; ct mark {mark} {only} drop; }}
    }}""")
    try:
        yield
    finally:
        run("nft", "delete", "table", "inet", "cut")


class Cluster:
    def __init__(self, folder, iops, cleanup):
        self.folder, self.iops, self.disks = folder, iops, []
        self.cgroup = BLKIO / f"baton-{os.getpid()}"
        self.cgroup.mkdir()
        cleanup.callback(self.cgroup.rmdir)
        for log in range(3):
            self.mount_disk(folder / f"log-{log}", cleanup)
        cleanup.callback(run, BATON, "cluster", "down", "--dir", folder)
        app = HOME / "examples/kestrel/src/main/java"
        run(BATON, "cluster", "up", app, "--workers", WORKERS, "--dir", folder, "--worker-memory", 2000)
        self.restart()

    def mount_disk(self, data, cleanup):
        image = data.with_suffix(".image")
        run("truncate", "--size=4G", image)
        cleanup.callback(image.unlink)
        run("mkfs.ext4", "-q", "-O", "^has_journal", image)  # A journal's writes escape the throttle.
        device = run("losetup", "--find", "--show", image)
        cleanup.callback(run, "losetup", "--detach", device)
        data.mkdir()
        run("mount", device, data)
        cleanup.callback(run, "umount", "--lazy", data)
        (data / "lost+found").rmdir()
        self.disks.append(os.stat(device).st_rdev)

    def nodes(self):
        return {node["name"]: node for node in json.loads((self.folder / "cluster.json").read_text())["nodes"]}

    def signal(self, name, number):
        os.kill(self.nodes()[name]["pid"], number)

    def restart(self):
        """Returns as soon as the workers serve, for which they need only two log nodes."""
        for name in self.nodes():
            self.signal(name, signal.SIGKILL)
        time.sleep(0.5)
        for name in self.nodes():
            subprocess.Popen([BATON, "cluster", "start", name, "--dir", self.folder],
                             stdout=subprocess.DEVNULL, group=group_of(name))
        deadline = time.monotonic() + PATIENCE_SECONDS
        while not all(is_ready(node["http"]) for node in self.nodes().values() if "http" in node):
            if time.monotonic() > deadline:
                sys.exit("FAILED: the workers do not serve again.")
            time.sleep(0.05)

    def blackout(self, ragged):
        """In a ragged one the leading controller dies last, so the other two come back behind it."""
        if ragged:
            state = json.loads((self.folder / "log-0/__cluster_metadata-0/quorum-state").read_text())
            for log in {0, 1, 2} - {state["leaderId"]}:
                self.signal(f"log-{log}", signal.SIGSTOP)
            time.sleep(0.5)
        self.restart()

    def ports(self, log):
        first = int(self.nodes()[f"log-{log}"]["address"].split(":")[1])
        return f"{first}-{first + 2}"

    def cut(self, log, workers=WORKERS, only=""):
        return firewall([f"meta skgid {group_of(f'worker-{worker}')} tcp dport {self.ports(log)}"
                         for worker in range(workers)], only)

    def cut_between(self, log, other):
        return firewall([f"meta skgid {group_of(f'log-{one}')} tcp dport {self.ports(two)}"
                         for one, two in ((log, other), (other, log))])

    def part(self, side, other_side):
        """Cuts every node on one side from every node on the other."""
        def ports(name):
            first = int(self.nodes()[name]["address"].split(":")[1])
            return f"{first}-{first + (1 if name.startswith('worker') else 2)}"
        return firewall([f"meta skgid {group_of(one)} tcp dport {ports(two)}"
                         for pair in itertools.product(side, other_side) for one, two in (pair, pair[::-1])])

    def isolate(self, log):
        return firewall([f"meta skgid {group_of(f'log-{log}')}", f"tcp dport {self.ports(log)}"])

    @contextmanager
    def slow(self, log):
        limit = self.cgroup / "blkio.throttle.write_iops_device"
        device = f"{os.major(self.disks[log])}:{os.minor(self.disks[log])}"
        (self.cgroup / "cgroup.procs").write_text(str(self.nodes()[f"log-{log}"]["pid"]))
        limit.write_text(f"{device} {self.iops}")
        try:
            yield
        finally:
            limit.write_text(f"{device} 0")

    @contextmanager
    def freeze(self, log):
        self.signal(f"log-{log}", signal.SIGSTOP)
        try:
            yield
        finally:
            self.signal(f"log-{log}", signal.SIGCONT)

    @contextmanager
    def freeze_beside(self, fault, log):
        """A second fault, once the first has been dealt with."""
        with fault(log):
            time.sleep(SECOND_FAULT_SECONDS)
            with self.freeze((log + 1) % 3):
                yield

    def strike(self, fault, log):
        workers = [f"worker-{(log + step) % WORKERS}" for step in range(WORKERS)]
        logs = [f"log-{(log + step) % 3}" for step in range(3)]
        return {
            "cut": self.cut,
            "cut-replies": lambda log: self.cut(log, only=f"tcp sport {self.ports(log)}"),
            "cut-some": lambda log: self.cut(log, workers=WORKERS // 2),
            "cut-between": lambda log: self.cut_between(log, (log + 1) % 3),
            "cut-and-freeze": lambda log: self.freeze_beside(self.cut, log),
            "two-workers-apart": lambda _: self.part(workers[:1], workers[1:2]),
            "two-workers-from-log": lambda _: self.part(workers[:2], logs),
            "split": lambda _: self.part(workers[1:] + logs[:1], workers[:1] + logs[1:]),
            "isolate": self.isolate,
            "slow": self.slow,
            "slow-and-freeze": lambda log: self.freeze_beside(self.slow, log),
            "freeze": self.freeze,
            "nothing": nullcontext,
        }[fault.split("-then-")[-1]](log)


def lead_in_seconds(fault):
    return RESTART_SECONDS if "blackout" in fault else SECOND_FAULT_SECONDS if "-and-" in fault else 0


def strike_all(cluster, trials, flags):
    """Returns when each fault began and when the rest after it ended, on the monotonic clock."""
    windows = []
    for fault, log in trials:
        if "blackout" in fault:
            cluster.blackout(ragged="ragged" in fault)
            time.sleep(0.5)
        say(f"{fault} log-{log}")
        start = time.monotonic()
        with cluster.strike(fault, log):
            time.sleep(flags.seconds)
        say("mended")
        time.sleep(flags.rest)
        windows.append((start, time.monotonic()))
    return windows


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


def main(flags, cleanup):
    folder = Path(flags.dir or tempfile.mkdtemp(prefix="baton-log-trouble")).resolve()
    folder.mkdir(exist_ok=True)
    if not flags.dir:
        cleanup.callback(shutil.rmtree, folder)
    prepare_network()
    cluster = Cluster(folder, flags.iops, cleanup)
    trials = [(fault, log) for fault in flags.faults.split(",") for log in range(3)]
    seconds = SPREAD_SECONDS + 5 + sum(flags.seconds + flags.rest + lead_in_seconds(fault) for fault, _ in trials)
    history = folder / "history.ndjson"
    driver = subprocess.Popen(
        [BATON, "faults", "run", "--running", folder, "--faults", "none", "--history", history,
         "--profile", "checkout", "--rate", str(flags.rate), "--count", str(seconds * flags.rate)],
        stdout=subprocess.PIPE, text=True)
    cleanup.callback(driver.terminate)
    clock_start = None
    for line in driver.stdout:
        print(line, end="", flush=True)
        if line.startswith("Sending") and clock_start is None:
            clock_start = time.monotonic()
        if line.startswith("Sending: load"):
            time.sleep(SPREAD_SECONDS)
            windows = strike_all(cluster, trials, flags)
    report(history, clock_start, trials, windows)
    return driver.wait()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--faults", default="cut,cut-replies,cut-some,slow",
                        help="also cut-between (two log nodes), isolate, freeze, nothing, cut-and-freeze and"
                             " slow-and-freeze, and any after blackout-then- or ragged-blackout-then-."
                             " Each strikes the three log nodes in turn. So do two-workers-apart,"
                             " two-workers-from-log and split, with the workers from the same number on")
    parser.add_argument("--seconds", type=int, default=10, help="how long a fault lasts")
    parser.add_argument("--rest", type=int, default=15, help="seconds between faults")
    parser.add_argument("--rate", type=int, default=1000, help="requests a second")
    parser.add_argument("--iops", type=int, default=40, help="writes a second of a slow disk")
    parser.add_argument("--dir", help="keep the nodes' output and the history here")
    parser.add_argument("--isolated", action="store_true", help=argparse.SUPPRESS)
    if not parser.parse_args().isolated:
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv, "--isolated"])
    with ExitStack() as stack:
        status = main(parser.parse_args(), stack)
    sys.exit(status)
