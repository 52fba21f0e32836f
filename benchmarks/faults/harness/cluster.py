"""Three log nodes and some workers on this host, each a process of its own."""
import json
import os
import re
import ssl
import subprocess
import sys
import time
import urllib.error
import urllib.request
from typing import NamedTuple

from . import network
from .host import BATON, BLKIO, allows, run, say
from .node import Node


class Sizes(NamedTuple):
    worker_options: list
    log_options: list = []


def sized_by_heap(heap):
    return Sizes(*([f"-Xms{each}", f"-Xmx{each}", "-XX:ActiveProcessorCount=4"] for each in (heap, "1g")))


def sized_like_cluster_up(workers, megabytes):
    """What `baton cluster up --worker-memory` chooses for 512 MB or more, and at most two workers for each core."""
    cores, heap = len(os.sched_getaffinity(0)), megabytes * 3 // 5
    if megabytes < 512 or workers > 2 * cores:
        sys.exit("Each worker needs 512 MB and half a core.")
    log_heap = min(1024, max(320, os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") // 2**20 // 32))
    return Sizes([f"-XX:ActiveProcessorCount={min(cores, 2 * cores // workers)}", f"-Xms{heap}m", f"-Xmx{heap}m",
                  f"-Xmn{min(heap // 2, 2048)}m", "-XX:-UseAdaptiveSizePolicy", "-XX:SurvivorRatio=14",
                  "-XX:MaxTenuringThreshold=2"],
                 [f"-Xmx{log_heap}m", *(["-XX:TieredStopAtLevel=1"] if cores <= 2 else [])])


def compiled(sources, folder, baton=BATON):
    run(baton, "compile", sources, "-o", folder / "app.jar", stdout=subprocess.DEVNULL)
    return folder / "app.jar"


class Cluster:
    def __init__(self, flags, cleanup, app, workers, sizes, kit=None, worker_flags=(), zones=(), disks=None,
                 timeout_seconds=150, baton=BATON):
        """No workers means one `baton dev`.

        With `disks="own"` every node has a disk that can fill up and lose power. With "slow" each log node has one that can be
        throttled.
        """
        self.folder, self.port, self.kit, self.timeout_seconds = flags.dir, flags.port, kit, timeout_seconds
        self.problems, self.faults, self.skipped = [], [], []
        self.trust = ssl.create_default_context(cafile=kit / "secrets/ca.pem") if kit else None
        logs = [f"127.0.0.1:{self.port + 990 + 3 * i}" for i in range(3 if workers else 0)]
        worker_flags = [*worker_flags, *flags.worker_flag,
                        *(["--expect-workers", workers] if workers else [])]

        def make(role, i, address, own_flags, **more):
            home, zone = self.folder / f"{role}-{i}", ["--zone", zones[i % len(zones)]] if zones else []
            return Node(home.name, address, ",".join(logs), home, home / "disk", app, kit, [*own_flags, *zone], **more)
        self.logs = [make("log", i, address, [], java_options=sizes.log_options) for i, address in enumerate(logs)]
        self.workers = [make("worker", i, f"127.0.0.1:{self.port + 300 + 2 * i}", worker_flags,
                             java_options=sizes.worker_options, http_port=self.port + i) for i in range(workers or 1)]
        self.nodes, self.urls = self.logs + self.workers, [worker.url for worker in self.workers]
        if allows("firewall"):
            network.follow_connections()
        if disks == "own" and allows("disks"):
            self.mount_disks(self.nodes, cleanup, "3G", ["-m0"], "loop,discard")
        if disks == "slow" and allows("slow disks"):
            # A journal's writes escape the throttle.
            self.mount_disks(self.logs, cleanup, "4G", ["-O", "^has_journal"], "loop")
            self.cgroup = BLKIO / f"baton-{os.getpid()}"
            self.cgroup.mkdir()
            cleanup.callback(self.cgroup.rmdir)
        for node in self.nodes:
            node.baton = baton
            cleanup.callback(node.kill)

    @staticmethod
    def mount_disks(nodes, cleanup, size, format_options, mount_options):
        for node in nodes:
            image = node.home / "image"
            run("truncate", f"--size={size}", image)
            cleanup.callback(image.unlink)
            run("mkfs.ext4", "-q", *format_options, image)
            run("mount", "-o", mount_options, image, node.disk)
            cleanup.callback(run, "umount", "--lazy", node.disk)

    def open(self, begins_restarted=False):
        if self.logs:
            self.start(self.logs)
            self.workers[0].found_cluster()
        self.settle()
        if begins_restarted:
            for node in self.nodes:
                node.kill()
            self.start(self.nodes)
            self.await_workers(self.timeout_seconds)

    def start(self, nodes):
        """Also lists the nodes as `baton cluster up` does, for the commands that take --running or --dir."""
        for node in nodes:
            node.start()
        listed = [{"name": node.name, "role": node.name.split("-")[0], "pid": node.process.pid if node.process else -1,
                   "data": str(node.data), "address": node.address} | ({"http": node.url} if node.url else {})
                  for node in self.workers + self.logs]
        (self.folder / "cluster.new").write_text(json.dumps({"nodes": listed}))
        (self.folder / "cluster.new").replace(self.folder / "cluster.json")

    def others(self, nodes):
        return [node for node in self.nodes if node not in nodes]

    def token(self, kind):
        return self.kit and (self.kit / f"secrets/{kind}.tokens").read_text().split()[0]

    def ask(self, worker, path, token=None, body=None, headers=(), seconds=2):
        """Returns the status, or 0 if there is none, and the text."""
        headers = dict(headers) | ({"Authorization": f"Bearer {token}"} if token else {})
        try:
            request = urllib.request.Request(worker.url + path, body, headers)
            with urllib.request.urlopen(request, timeout=seconds, context=self.trust) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as refusal:
            return refusal.code, refusal.read().decode()
        except OSError as trouble:
            return 0, str(trouble)

    def worker_with(self, metric):
        return next((worker for worker in self.workers
                     if "\n" + metric in self.ask(worker, "/metrics", self.token("admin"))[1]), None)

    def leader_first(self):
        """The workers, by the last generation that any of them has entered. Their output tells, even while they cannot."""
        output = "".join(worker.output.read_text(errors="replace") for worker in self.workers)
        entered = re.findall(r"entered generation: (\d+), .* led by (\S+),", output)
        leader = max(entered, key=lambda found: int(found[0]))[1]
        return sorted(self.workers, key=lambda worker: worker.name != leader)

    def controller_first(self):
        """The log nodes. Kafka takes longest to replace the one that is its active controller."""
        states = [json.loads(next(node.data.glob("*/quorum-state")).read_text()) for node in self.logs]
        controller = self.logs[max(states, key=lambda state: state["leaderEpoch"])["leaderId"]]
        return sorted(self.logs, key=lambda node: node is not controller)

    def serves(self, node):
        """A rest may last 15 minutes, so a resting worker counts while it takes calls. Only the second probe passes it."""
        if node.is_log:
            return " serves" in node.since_start()
        status, text = self.ask(node, "/readyz")
        return status == 200 or ("resting" in text and self.ask(node, "/readyz?once")[0] == 200)

    def await_workers(self, seconds):
        """Returns as soon as the workers serve, for which they need only two log nodes."""
        deadline = time.monotonic() + seconds
        while not all(map(self.serves, self.workers)):
            if stopped := [f"{node.name}: {node.last_words()}" for node in self.nodes if node.has_stopped_by_itself()]:
                sys.exit(f"FAILED: these have stopped: {stopped}")
            if time.monotonic() > deadline:
                sys.exit(f"FAILED: not all workers serve after {seconds} s")
            time.sleep(0.05)

    def settle(self, may_stop=()):
        """Acts as the supervisor that the documents ask for, until every node serves."""
        deadline = time.monotonic() + self.timeout_seconds
        while time.monotonic() < deadline:
            for node in self.nodes:
                if node.has_stopped_by_itself():
                    report = say if node in may_stop or node.found_damage() else self.fail
                    report(f"{node.name} stopped: {node.last_words()}")
                if not node.is_alive():
                    self.start([node])
            if all(node.is_alive() and self.serves(node) for node in self.nodes):
                return
            time.sleep(0.5)
        sys.exit(f"FAILED: these do not serve again: {[node.name for node in self.nodes if not self.serves(node)]}")

    def expect(self, holds, otherwise):
        if not holds:
            self.fail(otherwise)

    def expect_none_stopped(self):
        for node in self.nodes:
            if node.has_stopped_by_itself():
                self.fail(f"{node.name} stopped: {node.last_words()}")

    def fail(self, problem):
        self.problems.append(problem)
        say("FAILED: " + problem)
