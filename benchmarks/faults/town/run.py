#!/usr/bin/env python3
"""Starts a cluster on this host, and strikes it while drive.py records. It needs what log_trouble.py needs."""
import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
import urllib.request
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import drive

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from log_trouble import BATON, BLKIO, WORKERS, Cluster, firewall, group_of, is_ready, prepare_network, run, say

FAULTS = ("kill,kill-leader,pause,pause-leader,throttle,wipe,stale,isolate,isolate-leader,half-cut,log-kill,"
          "log-pause,log-wipe,log-stale,log-cut,log-slow,cut-from-log,wipe-all,blackout,blackout-wipe,"
          "blackout-stale,leave,split")


class Town(Cluster):
    def __init__(self, flags, cleanup):
        self.folder, self.iops, self.disks, self.rng = flags.dir / "cluster", 40, [], random.Random(flags.seed)
        self.folder.mkdir()
        self.cgroup = BLKIO / f"baton-{os.getpid()}"
        self.cgroup.mkdir()
        cleanup.callback(self.cgroup.rmdir)
        for log in range(3):
            self.mount_disk(self.folder / f"log-{log}", cleanup)
        cleanup.callback(run, BATON, "cluster", "down", "--dir", self.folder)
        run(BATON, "cluster", "up", flags.dir / "edition-1.jar", "--workers", WORKERS, "--dir", self.folder,
            "--worker-memory", flags.worker_memory, "--", *flags.worker_flag)
        self.restart()
        self.workers = [f"worker-{i}" for i in range(WORKERS)]

    def is_alive(self, name):
        try:
            return bool(Path(f"/proc/{self.nodes()[name]['pid']}/cmdline").read_bytes())
        except OSError:
            return False

    def leader(self):
        for name in self.workers:
            with suppress(OSError), urllib.request.urlopen(self.nodes()[name]["http"] + "/metrics", timeout=2) as page:
                if b"\nbaton_leader 1" in page.read():
                    return name
        return self.workers[0]

    def start(self, *names):
        starts = [subprocess.Popen([BATON, "cluster", "start", name, "--dir", self.folder],
                                   stdout=subprocess.DEVNULL, group=group_of(name)) for name in names]
        for start in starts:
            start.wait()

    def wipe(self, name):
        for entry in (self.folder / name).iterdir():
            shutil.rmtree(entry) if entry.is_dir() else entry.unlink()

    def copy_disk(self, name):
        with self.paused(name):
            time.sleep(0.05)
            run("cp", "-a", "--sparse=always", self.folder / name, self.folder / "earlier")
        time.sleep(5)

    def roll_back(self, name):
        self.wipe(name)
        run("cp", "-a", "--sparse=always", f"{self.folder}/earlier/.", self.folder / name)
        shutil.rmtree(self.folder / "earlier")

    @contextmanager
    def paused(self, name):
        self.signal(name, signal.SIGSTOP)
        yield
        self.signal(name, signal.SIGCONT)

    @contextmanager
    def down(self, names, wiped=(), stale=(), how=signal.SIGKILL):
        for name in stale:
            self.copy_disk(name)
        for name in names:
            self.signal(name, how)
        while any(map(self.is_alive, names)):
            time.sleep(0.05)
        for name in wiped:
            self.wipe(name)
        for name in stale:
            self.roll_back(name)
        yield
        self.start(*names)

    def inflict(self, fault):
        kind, log = fault.removesuffix("-leader"), self.rng.randrange(3)
        name = self.leader() if kind != fault else self.rng.choice(self.workers)
        if kind.startswith("log-"):
            kind, name = kind.removeprefix("log-"), f"log-{log}"
        say(f"{fault}, drawing {name} and log node {log}")
        port, group = int(self.nodes()[name]["address"].split(":")[1]), f"meta skgid {group_of(name)}"
        if kind == "throttle":
            for _ in range(100):
                with self.paused(name):
                    time.sleep(0.09)
                time.sleep(0.01)
            return
        seconds, trouble = {
            "kill": (2, lambda: self.down([name])),
            "leave": (1, lambda: self.down([name], how=signal.SIGTERM)),
            "pause": (4, lambda: self.paused(name)),
            "wipe": (1, lambda: self.down([name], wiped=[name])),
            "stale": (1, lambda: self.down([name], stale=[name])),
            "isolate": (6, lambda: self.part([name], self.nodes().keys() - {name})),
            "half-cut": (6, lambda: firewall([f"tcp dport {port}-{port + 1}"])),
            "cut": (12, lambda: self.cut(log)),
            "slow": (12, lambda: self.slow(log)),
            "cut-from-log": (8, lambda: firewall([f"{group} tcp dport {self.ports(each)}" for each in range(3)])),
            "split": (8, lambda: self.part(self.workers[1:] + [f"log-{log}"],
                                           self.workers[:1] + [f"log-{each}" for each in {0, 1, 2} - {log}])),
            "wipe-all": (0, lambda: self.down(self.workers, wiped=self.workers)),
            "blackout": (0, lambda: self.down(list(self.nodes()))),
            "blackout-wipe": (0, lambda: self.down(list(self.nodes()), wiped=self.workers + [f"log-{log}"])),
            "blackout-stale": (0, lambda: self.down(list(self.nodes()), stale=[f"log-{log}"])),
        }[kind]
        with trouble():
            time.sleep(seconds)

    def settle(self):
        deadline = time.monotonic() + 120
        while not all(is_ready(self.nodes()[name]["http"]) for name in self.workers) and time.monotonic() < deadline:
            time.sleep(0.2)
        for name in self.nodes():
            if not self.is_alive(name):
                say(f"FAILED: {name} stopped by itself")
                self.start(name)
        if time.monotonic() > deadline:
            say("FAILED: not every worker serves again")


def strike_all(town, flags):
    with open(flags.dir / "faults.txt", "w", buffering=1) as faults:
        time.sleep(15)
        for fault in town.rng.sample(flags.faults, len(flags.faults)):
            print(time.time(), fault, file=faults)
            town.inflict(fault)
            town.settle()
            time.sleep(flags.rest)
    (flags.dir / "stop").touch()


def main(flags, cleanup):
    prepare_network()
    flags.dir.mkdir(parents=True, exist_ok=True)
    drive.compile_editions(flags.dir, flags.editions)
    town = Town(flags, cleanup)
    flags.urls = [town.nodes()[name]["http"] for name in town.workers]
    flags.seconds = 3600
    client = threading.Thread(target=drive.drive, args=[flags], daemon=True)
    client.start()
    strike_all(town, flags)
    client.join()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    drive.add_flags(parser)
    parser.add_argument("--faults", type=lambda text: text.split(","), default=FAULTS, help=FAULTS)
    parser.add_argument("--rest", type=int, default=4, help="seconds between faults")
    parser.add_argument("--worker-memory", type=int, default=2000, help="in MB")
    parser.add_argument("--worker-flag", action="append", default=[])
    parser.add_argument("--isolated", action="store_true", help=argparse.SUPPRESS)
    if not parser.parse_args().isolated:
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv, "--isolated"])
    with ExitStack() as stack:
        main(parser.parse_args(), stack)
