"""Holds and pays for Kestrel's seats while nodes fail and the payment server misbehaves, and then audits timers and effects.

With --urls it starts nothing and harms nothing. Start an empty cluster of Kestrel with pending/timed/Reservation.java, and the payment server, and cause the faults yourself.
Workers on other hosts need BATON_ADMIN_TOKEN, and so do this and the payment server.
"""
import random
import sys
import time
from contextlib import ExitStack

from harness import faults
from harness.cluster import sized_like_cluster_up
from harness.host import say
from harness.trial import attempt, run_trial
from pending.client import get
from pending.holds import Holds

WORKERS = 3
WORKER_MEGABYTES = 1500
CUT_SECONDS = 8  # Longer than a worker waits for the log, and than any hold lasts.
REST_SECONDS = 4
TIMEOUT_AFTER_CUT_SECONDS = 180
TIMEOUT_SECONDS = 570


class Schedule:
    def __init__(self, flags):
        self.flags, self.holds, self.cluster = flags, Holds(flags, self.bring_back_an_old_disk), None

    def __call__(self, cluster):
        self.cluster = cluster
        if self.flags.cuts:
            self.cut()
        self.stop_nodes()

    def cut(self):
        cluster, logs, history = self.cluster, self.cluster.logs, self.holds.client.history
        cuts = {
            "the leader is cut off": lambda workers: faults.isolated(cluster, workers[:1]),
            "another worker is cut off": lambda workers: faults.isolated(cluster, workers[1:2]),
            "the leader and a log node are cut off": lambda workers: faults.isolated(cluster, workers[:1] + logs[:1]),
            "the leader cannot reach the log": lambda workers: faults.calls_cut(workers[:1], logs),
            "no worker can reach the log": lambda workers: faults.isolated(cluster, workers),
            "the log's replies are lost": lambda workers: faults.replies_lost(workers, logs),
            "no worker can reach another": lambda workers: faults.calls_cut(workers, workers),
            "the payment server's replies are lost": lambda workers: faults.replies_lost_from_port(workers, self.holds.payments_port),
        }
        for name, cut in cuts.items():
            time.sleep(REST_SECONDS)
            with attempt(cluster, name), cut(cluster.leader_first()):
                replies = len(history)
                time.sleep(CUT_SECONDS)
                say(f"{len(history) - replies} replies, wakes and answers meanwhile")
            cluster.await_workers(TIMEOUT_AFTER_CUT_SECONDS)

    def stop_nodes(self):
        cluster, workers = self.cluster, self.cluster.workers

        def kill(nodes):
            faults.kill(nodes)
            time.sleep(0.5)

        def keep_a_disk():
            kill(workers[:1])
            workers[0].save()

        def wipe():
            node = random.choice(workers)
            kill([node])
            node.wipe()

        def freeze():
            with faults.frozen([random.choice(workers)]):
                time.sleep(5)

        def freeze_the_log():
            with faults.frozen(cluster.logs):  # Whatever has run by now does not count, and dies with its worker.
                time.sleep(1)
                kill(workers)

        for name, fault in {"keep a disk": keep_a_disk, "kill": lambda: kill([random.choice(workers)]), "wipe": wipe,
                            "freeze": freeze, "freeze the log": freeze_the_log,
                            "kill a log node": lambda: kill([random.choice(cluster.logs)]),
                            "blackout": lambda: kill(cluster.nodes)}.items():
            time.sleep(REST_SECONDS)
            with attempt(cluster, name):
                fault()
            cluster.settle()

    def bring_back_an_old_disk(self):
        with attempt(self.cluster, "one worker gets back an old disk, and the others lose theirs"):
            faults.wipe(self.cluster.workers)
            self.cluster.workers[0].restore()
        self.cluster.settle()
        time.sleep(2)  # For any timer or effect that has come back.


def sell_elsewhere(flags):
    holds, urls = Holds(flags), flags.urls.split(",")
    for url in [f"{flags.payments}/books", *(f"{url}/v1/admin/pending" for url in urls)]:
        get(url)  # A wrong address or token should not show only at the audit.
    with ExitStack() as cleanup:
        holds.sell(urls, cleanup)
        time.sleep(flags.seconds)
        holds.end()
    return holds.passes()


def main(flags):
    if bool(flags.urls) != bool(flags.payments) or (flags.urls and flags.cuts):
        sys.exit("--urls goes with --payments, and not with --cuts")
    if flags.urls:
        return sell_elsewhere(flags)
    schedule = Schedule(flags)
    return run_trial(flags, schedule.holds, schedule, workers=WORKERS, sizes=sized_like_cluster_up(WORKERS, WORKER_MEGABYTES),
                     timeout_seconds=TIMEOUT_SECONDS, begins_restarted=flags.cuts)


def add_flags(parser):
    parser.add_argument("--cuts", action="store_true", help="begin with eight cuts of the network")
    parser.add_argument("--shoppers", type=int, default=8, help="each makes about 40 holds a second")
    parser.add_argument("--urls", help="of the workers, with commas")
    parser.add_argument("--payments", help="with --urls: the URL of the payment server")
    parser.add_argument("--seconds", type=int, default=120, help="with --urls: how long to sell")
