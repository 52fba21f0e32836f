#!/usr/bin/env python3
"""Kills a worker while a mix runs flat out, and compares the replay with the first run.

Both are in microseconds of a batch's time for each position, from the leader's counters.
A run with only a few hundred positions to replay says nothing; repeat it with a larger --count.
"""
import argparse
import json
import os
import re
import signal
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

from log_trouble import BATON, run


def counters(node):
    text = urllib.request.urlopen(node["http"] + "/metrics", timeout=10).read().decode()
    return {name: float(value) for name, value in re.findall(r"^baton_(\w+)_total\S* (\S+)$", text, re.M)}


def await_workers(folder):
    """Returns them with the leader first."""
    while not (led := re.search(r"led by (\S+),", "".join(path.read_text() for path in folder.glob("output/worker-*")))):
        time.sleep(0.5)
    workers = [node for node in json.loads((folder / "cluster.json").read_text())["nodes"] if "http" in node]
    return sorted(workers, key=lambda node: node["name"] != led[1])


def measure(mix, folder, flags):
    requests = folder.parent / "requests.ndjson"
    run(BATON, "mix", mix, "--count", flags.count, "--requests", requests, "--generate-only")
    opening_count = sum(line.startswith('{"phase":0') for line in requests.open())
    driver = subprocess.Popen(
        [BATON, "mix", mix, "--dir", folder, "--workers", str(flags.workers), "--port", str(flags.port),
         "--requests", requests, "--no-check", "--out", folder / "mix.json", "--up-flag=--worker-memory=3000",
         *([f"--rate={flags.rate}"] if flags.rate else []),
         *(f"--worker-flag={flag}" for flag in flags.worker_flag)], stdout=subprocess.DEVNULL)
    try:
        workers = await_workers(folder)
        leader, victim = workers[:2]
        readings = [counters(leader)]
        while sum(counters(node).get("submissions_answered", 0) for node in workers) < opening_count + 0.7 * flags.count:
            time.sleep(0.25)
            readings.append(counters(leader))
        os.kill(victim["pid"], signal.SIGKILL)
        output = folder / "output" / f"{leader['name']}.log"
        while output.read_text().count("serving: in") < 2:
            time.sleep(0.05)
        time.sleep(1.5)  # The counters are published about once a second.
        early, late, after = readings[-min(9, len(readings))], readings[-1], counters(leader)
        first = (late["run_nanos"] - early["run_nanos"]) / (late["positions_opened"] - early["positions_opened"])
        positions = after.get("positions_replayed", 0)
        again = after.get("replay_nanos", 0) / max(1, positions)
        print(f"{mix}: first run {first / 1000:.1f} us, replay {again / 1000:.1f} us, for {positions:,.0f} positions", flush=True)
    finally:
        driver.terminate()
        driver.wait()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mixes", nargs="+")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--count", type=int, default=600_000, help="requests; the kill comes after 70%% of them")
    parser.add_argument("--rate", type=int, help="requests a second; by default flat out")
    parser.add_argument("--port", type=int, default=8080)
    parser.add_argument("--worker-flag", action="append", default=[], help="handed to every worker")
    parser.add_argument("--notices", action="store_true", help="print what the workers wrote")
    flags = parser.parse_args()
    for mix in flags.mixes:
        with tempfile.TemporaryDirectory(prefix="baton-replay") as name:
            try:
                measure(mix, Path(name, "cluster"), flags)
            finally:
                run(BATON, "cluster", "down", "--dir", Path(name, "cluster"))
            if flags.notices:
                print(*sorted(line for path in Path(name).glob("cluster/output/worker-*") for line in path.open()), sep="")
