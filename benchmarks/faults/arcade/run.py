#!/usr/bin/env python3
"""Strikes a cluster on this host while a client records, and then judges the record.

It needs Linux, root, nftables, loop devices, gcc and openssl, and works in network and mount namespaces of its own.
"""
import argparse
import random
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

import tools
from cluster import Cluster, enter_namespaces, say
from faults import ALL, Faults


def strike(cluster, flags):
    rng = random.Random(flags.seed)
    faults, damaged = Faults(cluster, rng), set()
    for name in rng.sample(flags.faults, len(flags.faults)) + ["clock-ahead:all"]:
        time.sleep(flags.rest * rng.uniform(0.5, 1.5))
        cluster.settle(damaged)
        fault, kind = name.split(":")
        victims = faults.victims(kind)
        say(f"{time.time():.1f} {name} {' '.join(node.name for node in victims)}")
        damaged = set(faults.inflict(fault, victims))
        cluster.settle(damaged)


def record(flags, cleanup):
    cluster = Cluster(flags.dir, flags.workers, cleanup, flags.heap, flags.worker_flag)
    cluster.settle()
    client = subprocess.Popen(
        tools.drive_command(cluster.kit, flags.dir, ",".join(cluster.urls.values()), flags.seed, flags.rate))
    cleanup.callback(client.kill)
    while not (flags.dir / "loaded").exists() and client.poll() is None:
        time.sleep(0.5)
    strike(cluster, flags)
    for worker in cluster.workers:
        (worker.home / "metrics.txt").write_text(cluster.ask(worker, "/metrics", cluster.token("admin"))[1])
    (flags.dir / "stop").touch()
    client.wait()
    return cluster.problems


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=lambda text: Path(text).resolve(), required=True, help="a new folder")
    parser.add_argument("--faults", type=lambda text: text.split(","), default=ALL, help=", ".join(ALL))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rate", type=int, default=5000, help="requests a second, at most")
    parser.add_argument("--rest", type=int, default=5, help="seconds between faults")
    parser.add_argument("--workers", type=int, default=4, help="0 for `baton dev`")
    parser.add_argument("--heap", default="1g", help="of each worker")
    parser.add_argument("--worker-flag", action="append", default=[])
    flags = parser.parse_args()
    enter_namespaces()
    tools.prepare(flags.dir / "kit")
    with ExitStack() as stack:
        problems = record(flags, stack)
    status = tools.judge(flags.dir / "kit", flags.dir / "history.tsv", is_dev=not flags.workers).returncode
    print(f"{len(flags.faults) + 1} faults, and {len(problems)} problems with nodes", *problems, sep="\n")
    sys.exit(status or bool(problems))
