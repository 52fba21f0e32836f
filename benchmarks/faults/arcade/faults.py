"""The faults. Each takes its victims, and returns those that may stop by themselves because of it."""
import signal
import subprocess
import time

from cluster import say
from tools import BATON

FOR_WORKERS = "kill pause wipe stale power leave cut half-cut clock full flip-live flip zero truncate delete".split()
FOR_LOGS = "kill pause wipe stale power cut clock full flip-live flip zero truncate".split()
ALL = ([f"{fault}:{victim}" for fault, victim in zip(FOR_WORKERS, ["hot", "leader", "worker"] * 5)]
       + [f"{fault}:log" for fault in FOR_LOGS]
       + "wipe:workers stale:workers flip:workers flip-live:workers full:workers clock:all full:logs cut:logs".split()
       + "zero:workers truncate:workers delete:workers skew:log skew:logs skew:leader clock-stale:all".split()
       + "zero-live:workers flip-keys:workers".split()
       + "power:all power-wipe:all power-stale:all power-flip:all cut:minority deploy:worker deploy:worker".split())


class Faults:
    def __init__(self, cluster, rng):
        self.cluster, self.rng, self.deploys = cluster, rng, 0

    def victims(self, kind):
        cluster = self.cluster
        worker, log = self.rng.choice(cluster.workers), self.rng.choice(cluster.logs or [None])
        if kind in ("hot", "leader"):
            return [cluster.worker_with("baton_hot_key_transactions" if kind == "hot" else "baton_leader 1") or worker]
        return {"worker": [worker], "log": [log], "minority": [worker, log], "workers": cluster.workers,
                "logs": cluster.logs, "all": cluster.nodes}[kind]

    def inflict(self, fault, victims):
        if fault in ("flip", "zero", "truncate", "delete"):
            self.kill(victims)
            return self.damage(victims, fault)
        return getattr(self, fault.replace("-", "_"))(victims) or ()

    def kill(self, victims, how=signal.SIGKILL):
        for node in victims:
            node.send(how)
        for node in victims:
            node.kill(how)

    def leave(self, victims):
        self.kill(victims, signal.SIGTERM)

    def pause(self, victims):
        for node in victims:
            node.pause()
        time.sleep(self.rng.choice([0.7, 1, 5]))
        for node in victims:
            node.resume()

    def wipe(self, victims):
        self.kill(victims)
        for node in victims:
            node.wipe()

    def stale(self, victims, bring_down=None, seconds=None):
        for node in victims:
            node.save()
        time.sleep(self.rng.choice([1, 6]) if seconds is None else seconds)
        (bring_down or self.kill)(victims)
        for node in victims:
            node.restore()

    def power(self, victims):
        self.cluster.cut_power(victims)

    def one_log_and_all_workers(self):
        return self.victims("log") + self.cluster.workers

    def power_wipe(self, victims):
        self.power(victims)
        self.wipe(self.one_log_and_all_workers())

    def power_stale(self, victims):
        self.stale(self.one_log_and_all_workers(), lambda _: self.power(victims))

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

    def cut(self, victims, one_way=False):
        with self.cluster.cut(victims, [node for node in self.cluster.nodes if node not in victims], one_way):
            time.sleep(7)

    def half_cut(self, victims):
        self.cut(victims, one_way=True)

    def clock(self, victims):
        for offsets in [-86400, -3600, -5], [-20, 3, 20], [0]:
            for node in victims:
                node.set_clock(self.rng.choice(offsets))
            time.sleep(4)

    def skew(self, victims):
        """Lasting, unlike a jump: the cluster must serve meanwhile."""
        for node in victims:
            node.set_clock(-7200)
        time.sleep(15)
        for worker in self.cluster.workers:
            if self.cluster.ask(worker, "/v1/requests/q0", self.cluster.token("call"), seconds=15)[0] != 200:
                self.cluster.fail(f"{worker.name} does not answer beside a clock that is two hours slow")
        for node in victims:
            node.set_clock(0)

    def clock_stale(self, victims):
        """An old disk whose clock was ahead looks newer than the current ones, to anyone who trusts clocks."""
        def jump_back_and_cut_power(_):
            for node in victims:
                node.set_clock(-600)
            time.sleep(5)
            self.power(victims)
        self.stale(self.one_log_and_all_workers(), jump_back_and_cut_power, seconds=0)
        self.cluster.settle()
        time.sleep(5)
        for node in victims:
            node.set_clock(0)

    def clock_ahead(self, victims):
        """After this, Request.time() stands still for the rest of the run."""
        for offset in 30 * 86400, 0:
            for node in victims:
                node.set_clock(offset)
            time.sleep(12)

    def full(self, victims):
        """A node that stops is started again while its disk is still full."""
        for turn in range(12):
            for node in victims:
                node.fill()
                if turn == 6:
                    node.start()
            time.sleep(1)
        for node in victims:
            node.unfill()
        return victims

    def deploy(self, victims):
        self.deploys += 1
        kit = self.cluster.kit
        jar = kit / f"edition-{self.deploys % 2}.jar"
        if subprocess.run([BATON, "deploy", jar, "--url", self.cluster.urls[victims[0]],
                           "--ca", kit / "secrets/ca.pem", "--token-file", kit / "secrets/admin.tokens"]).returncode:
            self.cluster.fail("a deploy")
