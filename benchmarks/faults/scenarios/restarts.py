"""Starts every node of a cluster at the same moment, again and again, and times it.

With --fresh the folders are emptied each time; without, the nodes are killed and come back on their data.
It fails if a node stops or does not serve. With Kestrel, a request after each start must also commit, and outlast every later start.
"""
import random
import resource
import time
from contextlib import ExitStack

from harness import faults
from harness.cluster import Cluster, Sizes
from harness.host import KESTREL
from pending.client import Client, call, have_committed

TIMEOUT_SECONDS = 90


def cpu_seconds():
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def check_history(cluster, calls, replies):
    """Adds a request, and asks for the earlier ones again. One that was lost would run again, at another time."""
    calls.append(call("Setup.buyer", f"buyer-{len(calls)}", [100], 1))
    again = Client(cluster.urls).ask(calls)
    cluster.expect(have_committed(again) and again[:-1] == replies, f"the replies were {replies}, and are now {again}")
    replies.append(again[-1])


def main(flags):
    calls, replies = [], []
    with ExitStack() as cleanup:
        cluster = Cluster(flags, cleanup, flags.app, flags.workers, Sizes(["-Xms1g", "-Xmx1g"]))
        for trial in range(flags.trials):
            if flags.fresh:
                faults.wipe(cluster.nodes)
                calls, replies = [], []
            started, cpu_before = time.monotonic(), cpu_seconds()
            for node in random.sample(cluster.nodes, len(cluster.nodes)):
                time.sleep(random.uniform(0, flags.stagger))
                cluster.start([node])
            launched = time.monotonic()
            if flags.fresh or trial == 0:
                cluster.workers[0].found_cluster()
            cluster.await_workers(TIMEOUT_SECONDS - (time.monotonic() - launched))
            seconds = time.monotonic() - started
            if flags.app == KESTREL:
                check_history(cluster, calls, replies)
            cluster.expect_none_stopped()
            faults.kill(cluster.nodes)
            print(f"start {trial}: all serve after {seconds:.1f} s, and {cpu_seconds() - cpu_before:.1f} s of CPU", flush=True)
    for node in cluster.logs[0], cluster.workers[0]:
        print(node.name, [line for line in node.output.read_text().splitlines() if "started in" in line][-1])
    return not cluster.problems


def add_flags(parser):
    parser.add_argument("--trials", type=int, default=5)
    parser.add_argument("--workers", type=int, default=3)
    parser.add_argument("--fresh", action="store_true")
    parser.add_argument("--stagger", type=float, default=0, help="the longest pause between two nodes, in seconds")
    parser.add_argument("--app", default=KESTREL)
