"""Every kind of fault, with power, full disks, damaged files and clocks, under the arcade and its own judge. Every connection uses TLS."""
import random
import signal
import subprocess
import time

from arcade.application import Arcade
from harness import faults
from harness.cluster import sized_by_heap
from harness.host import BATON, require, say
from harness.trial import attempt, run_trial

FOR_WORKERS = "kill pause wipe stale power leave cut half-cut clock full flip-live flip zero truncate delete".split()
FOR_LOGS = "kill pause wipe stale power cut clock full flip-live flip zero truncate".split()
ALL = ([f"{fault}:{victim}" for fault, victim in zip(FOR_WORKERS, ["hot", "leader", "worker"] * 5)]
       + [f"{fault}:log" for fault in FOR_LOGS]
       + "wipe:workers stale:workers flip:workers flip-live:workers full:workers clock:all full:logs cut:logs".split()
       + "zero:workers truncate:workers delete:workers skew:log skew:logs skew:leader clock-stale:all".split()
       + "zero-live:workers flip-keys:workers".split()
       + "power:all power-wipe:all power-stale:all power-flip:all cut:minority deploy:worker deploy:worker".split())


class Schedule:
    """Each fault takes its victims, and returns those that may stop by themselves because of it."""

    def __init__(self, cluster, rng):
        self.cluster, self.rng, self.deploys = cluster, rng, 0

    def victims(self, kind):
        cluster = self.cluster
        worker, log = self.rng.choice(cluster.workers), self.rng.choice(cluster.logs or [None])
        if kind in ("hot", "leader"):
            return [cluster.worker_with("baton_hot_key_transactions" if kind == "hot" else "baton_leader 1") or worker]
        return {"worker": [worker], "log": [log], "minority": [worker, log], "workers": cluster.workers,
                "logs": cluster.logs, "all": cluster.nodes}[kind]

    def run(self, names, rest_seconds):
        cluster, damaged = self.cluster, set()
        for name in names:
            time.sleep(rest_seconds * self.rng.uniform(0.5, 1.5))
            cluster.settle(damaged)
            fault, kind = name.split(":")
            victims, damaged = self.victims(kind), set()
            with attempt(cluster, f"{name} {' '.join(node.name for node in victims)}"):
                damaged = set(self.inflict(fault, victims))
            cluster.settle(damaged)
        for worker in cluster.workers:
            (worker.home / "metrics.txt").write_text(cluster.ask(worker, "/metrics", cluster.token("admin"))[1])

    def inflict(self, fault, victims):
        if fault in ("flip", "zero", "truncate", "delete"):
            self.kill(victims)
            return self.damage(victims, fault)
        return getattr(self, fault.replace("-", "_"))(victims) or ()

    def kill(self, victims):
        faults.kill(victims)

    def leave(self, victims):
        faults.kill(victims, signal.SIGTERM)

    def pause(self, victims):
        with faults.frozen(victims):
            time.sleep(self.rng.choice([0.7, 1, 5]))

    def wipe(self, victims):
        faults.wipe(victims)

    def stale(self, victims):
        with faults.old_disks(victims):
            time.sleep(self.rng.choice([1, 6]))
            faults.kill(victims)

    def power(self, victims):
        faults.cut_power(self.cluster, victims)

    def one_log_and_all_workers(self):
        return self.victims("log") + self.cluster.workers

    def power_wipe(self, victims):
        self.power(victims)
        self.wipe(self.one_log_and_all_workers())

    def power_stale(self, victims):
        require("disks")
        with faults.old_disks(self.one_log_and_all_workers()):
            time.sleep(self.rng.choice([1, 6]))
            self.power(victims)

    def power_flip(self, victims):
        self.power(victims)
        return self.damage(self.one_log_and_all_workers(), "flip")

    def damage(self, victims, how):
        for node in victims:
            node.damage(self.rng, how)
        return victims

    def flip_live(self, victims):
        """The nodes get time to read or copy the damage, and then start on it."""
        self.damage(victims, "flip")
        time.sleep(10)
        self.cluster.settle(victims)
        self.kill(victims)
        return victims

    def zero_live(self, victims):
        self.damage(victims, "zero")
        time.sleep(20)
        return victims

    def flip_keys(self, victims):
        for node in victims:
            node.damage_keys(self.rng)
        time.sleep(20)
        return victims

    def flip_index(self, victims, how="flip"):
        """A worker has these files only once its keys outgrow a share of its heap, so use a small --heap."""
        files = sum(node.damage(self.rng, how, nameless=True) for node in victims)
        (say if files else self.cluster.fail)(f"half of {files} index files are damaged")
        time.sleep(10)
        return victims

    def zero_index(self, victims):
        return self.flip_index(victims, "zero")

    def cut(self, victims):
        with faults.isolated(self.cluster, victims):
            time.sleep(7)

    def half_cut(self, victims):
        with faults.calls_cut(victims, self.cluster.others(victims)):
            time.sleep(7)

    def clock(self, victims):
        for offsets in [-86400, -3600, -5], [-20, 3, 20], [0]:
            for node in victims:
                faults.set_clocks([node], self.rng.choice(offsets))
            time.sleep(4)

    def skew(self, victims):
        """Lasting, unlike a jump: the cluster must serve meanwhile."""
        faults.set_clocks(victims, -7200)
        time.sleep(15)
        for worker in self.cluster.workers:
            if self.cluster.ask(worker, "/v1/requests/q0", self.cluster.token("call"), seconds=15)[0] != 200:
                self.cluster.fail(f"{worker.name} does not answer beside a clock that is two hours slow")
        faults.set_clocks(victims, 0)

    def clock_stale(self, victims):
        """An old disk whose clock was ahead looks newer than the current ones, to anyone who trusts clocks."""
        require("disks")
        require("clocks")
        with faults.old_disks(self.one_log_and_all_workers()):
            faults.set_clocks(victims, -600)
            time.sleep(5)
            self.power(victims)
        self.cluster.settle()
        time.sleep(5)
        faults.set_clocks(victims, 0)

    def clock_ahead(self, victims):
        """After this, Request.time() stands still for the rest of the run."""
        for offset in 30 * 86400, 0:
            faults.set_clocks(victims, offset)
            time.sleep(12)

    def full(self, victims):
        faults.fill_disks(self.cluster, victims, seconds=12)
        return victims

    def deploy(self, victims):
        self.deploys += 1
        kit = self.cluster.kit
        jar = kit / f"edition-{self.deploys % 2}.jar"
        drop = [] if self.deploys % 2 else ["--drop", "Machine.extra"]  # Only edition 1 has that field.
        if subprocess.run([BATON, "deploy", jar, *drop, "--url", victims[0].url,
                           "--ca", kit / "secrets/ca.pem", "--token-file", kit / "secrets/admin.tokens"]).returncode:
            self.cluster.fail("a deploy")


def main(flags):
    def schedule(cluster):
        rng = random.Random(flags.seed)
        Schedule(cluster, rng).run(rng.sample(flags.faults, len(flags.faults)) + ["clock-ahead:all"], flags.rest)
    return run_trial(flags, Arcade(flags), schedule, workers=flags.workers, sizes=sized_by_heap(flags.heap), disks="own")


def add_flags(parser):
    parser.add_argument("--faults", type=lambda text: text.split(","), default=ALL, help=", ".join(ALL))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rate", type=int, default=5000, help="requests a second, at most")
    parser.add_argument("--rest", type=int, default=5, help="seconds between faults")
    parser.add_argument("--workers", type=int, default=4, help="0 for `baton dev`")
    parser.add_argument("--heap", default="1g", help="of each worker")
