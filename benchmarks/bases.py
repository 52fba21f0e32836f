#!/usr/bin/env python3
"""Shows what history costs: runs the sale on this host until it has ten times the first part's orders.

After each part it prints the bytes of the latest layers, the log nodes' disks, and how long a restart of all
workers takes. Last it times a start on empty disks. One audit covers it all. Arguments after -- go to every worker:

  benchmarks/bases.py --rate 100000 -- --bucket s3://BUCKET/PREFIX --bucket-endpoint URL
"""
import argparse
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

HOME = Path(__file__).resolve().parent.parent
QUIET_RATE = 200


class Cluster:
    def __init__(self, folder: Path, options: argparse.Namespace) -> None:
        self.folder = folder
        self.home = Path(options.baton)
        self.flags = ["--workers", str(options.workers), "--worker-memory", str(options.worker_memory),
                      "--", "--set", "rehearsalSeconds=0", *options.worker_flags]

    def run(self, *words: object) -> None:
        subprocess.run([str(self.home / "bin/baton"), *map(str, words)], check=True, stdout=subprocess.DEVNULL)

    def up(self) -> None:
        self.run("cluster", "up", self.home / "examples/kestrel/src/main/java", "--dir", self.folder,
                 "--timeout", 900, *self.flags)

    def restart(self, loses_disks: bool) -> float:
        """Kills every worker, and returns the seconds until all serve again."""
        workers = [node for node in json.loads((self.folder / "cluster.json").read_text())["nodes"]
                   if node["role"] == "worker"]
        for node in workers:
            os.kill(node["pid"], signal.SIGKILL)
        time.sleep(1)
        if loses_disks:
            for node in workers:
                shutil.rmtree(self.folder / node["name"] / "store")
        began = time.monotonic()
        self.up()
        return time.monotonic() - began

    def megabytes(self, pattern: str) -> int:
        sizes = subprocess.run(["du", "-smc", *map(str, self.folder.glob(pattern))], capture_output=True, text=True)
        return int(sizes.stdout.splitlines()[-1].split()[0])

    def written(self, kind: str) -> list[int]:
        """The bytes of each base or layer so far, before compression."""
        found = [match for output in self.folder.glob("output/worker-*.log")
                 for match in re.findall(kind + r" committed: (\d+) bytes at snapshot (\d+)", output.read_text())]
        return [int(size) for size, _ in sorted(found, key=lambda match: int(match[1]))]


def measure(cluster: Cluster, options: argparse.Namespace) -> int:
    rates = [options.rate, QUIET_RATE, options.rate, QUIET_RATE, QUIET_RATE]
    seconds = [options.seconds, options.pause, 9 * options.seconds, options.pause, options.pause]
    bench = subprocess.Popen(
        [str(HOME / "bin/baton"), "bench", "--running", str(cluster.folder), "--baton", options.baton, "--bulk", "100",
         "--scale", str(options.scale), "--warmup", "0", "--out", str(cluster.folder / "result"),
         "--rate", ",".join(map(str, rates)), "--seconds", ",".join(map(str, seconds))],
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert bench.stdout is not None
    run = -1
    log_megabytes: list[int] = []
    for line in bench.stdout:
        second = re.match(r" *(\d+) s +[\d,]+ sold", line)
        if second is None:
            print(line, end="", flush=True)
            continue
        run += second[1] == "1"
        if run in (0, 2):
            log_megabytes.append(cluster.megabytes("log-0"))
        elif run > 0 and second[1] == "1":
            if run < 4:
                recent = log_megabytes[-options.seconds // 2:]
                print(f"== stores {cluster.megabytes('worker-*')} MB; a log node {min(recent)} to {max(recent)} MB")
                print(f"== bases {cluster.written('base')}; the last layers {cluster.written('layer')[-3:]}")
            print(f"== a start on {'empty' if run == 4 else 'kept'} disks: {cluster.restart(run == 4):.1f} s", flush=True)
    return bench.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rate", type=int, default=100_000)
    parser.add_argument("--seconds", type=int, default=180, help="of the first part, which should have three layers")
    parser.add_argument("--pause", type=int, default=120, help="seconds of little traffic, for each restart")
    parser.add_argument("--scale", type=float, default=0.01)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--worker-memory", type=int, default=2_000, metavar="MB")
    parser.add_argument("--baton", default=str(HOME), metavar="DIR", help="the built clone or release to run")
    parser.add_argument("worker_flags", nargs="*")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(Path(folder), options)
        try:
            cluster.up()
            sys.exit(measure(cluster, options))
        finally:
            cluster.run("cluster", "down", "--dir", folder)


if __name__ == "__main__":
    main()
