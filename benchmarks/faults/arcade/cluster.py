"""Three log nodes and some workers on this host, each with a disk, a clock and a firewall group of its own."""
import fcntl
import itertools
import os
import ssl
import struct
import sys
import time
import urllib.error
import urllib.request
from pathlib import Path

from node import Node
from tools import run

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from log_trouble import firewall, group_of, prepare_network, say

SHUT_DOWN, WITHOUT_FLUSH = 0x8004587D, 2  # ext4's way to lose what was not synced.
PATIENCE_SECONDS = 150


def enter_namespaces():
    if "IN_OWN_NAMESPACES" not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv],
                   os.environ | {"IN_OWN_NAMESPACES": "1"})
    prepare_network()


class Cluster:
    def __init__(self, folder, workers, cleanup, heap="1g", worker_flags=()):
        """No workers means one `baton dev`."""
        self.kit, self.problems = folder / "kit", []
        self.trust = ssl.create_default_context(cafile=self.kit / "secrets/ca.pem")
        logs = [f"127.0.0.1:{27900 + 3 * i}" for i in range(3 if workers else 0)]
        worker_flags = [*worker_flags, "--expect-workers", workers] if workers else worker_flags

        def make(name, address, flags=()):
            node = Node(name, address, ",".join(logs), self.kit, folder / name, folder / name / "disk", flags)
            node.group = group_of(name)
            self.make_disk(node, cleanup)
            cleanup.callback(node.kill)
            return node
        self.logs = [make(f"log-{i}", address) for i, address in enumerate(logs)]
        self.workers = [make(f"worker-{i}", f"127.0.0.1:{27300 + 2 * i}", ["--port", 27000 + i, *worker_flags])
                        for i in range(workers or 1)]
        self.urls = {worker: f"https://127.0.0.1:{27000 + i}" for i, worker in enumerate(self.workers)}
        self.nodes = self.logs + self.workers
        for worker in self.workers:
            worker.heap = heap

    @staticmethod
    def make_disk(node, cleanup):
        image = node.home / "image"
        run("truncate", "--size=3G", image)
        cleanup.callback(image.unlink)
        run("mkfs.ext4", "-q", "-m0", image)
        node.disk.mkdir()
        run("mount", "-o", "loop,discard", image, node.disk)
        cleanup.callback(run, "umount", "--lazy", node.disk)

    def cut_power(self, nodes):
        for node in nodes:
            node.pause()
        for node in nodes:
            (node.disk / "unsynced").write_text("lost")
            disk = os.open(node.disk, os.O_RDONLY)
            fcntl.ioctl(disk, SHUT_DOWN, struct.pack("I", WITHOUT_FLUSH))
            os.close(disk)
        for node in nodes:
            node.kill()
            run("umount", node.disk)
            run("mount", "-o", "loop,discard", node.home / "image", node.disk)
            (node.disk / "unsynced").touch()
            if (node.disk / "unsynced").read_text():
                self.fail(f"{node.name} kept an unsynced write, so that was no loss of power")

    @staticmethod
    def cut(side, other_side, one_way=False):
        def ports(node):
            first = int(node.address.split(":")[1])
            return f"{first}-{first + (2 if node.is_log else 1)}"
        pairs = list(itertools.product(side, other_side))
        return firewall([f"meta skgid {one.group} tcp dport {ports(two)}"
                         for one, two in pairs + ([] if one_way else [pair[::-1] for pair in pairs])])

    def token(self, kind):
        return (self.kit / f"secrets/{kind}.tokens").read_text().split()[0]

    def ask(self, worker, path, token=None, body=None, headers=(), seconds=2):
        """Returns the status, or 0 if there is none, and the text."""
        headers = dict(headers) | ({"Authorization": f"Bearer {token}"} if token else {})
        try:
            request = urllib.request.Request(self.urls[worker] + path, body, headers)
            with urllib.request.urlopen(request, timeout=seconds, context=self.trust) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as refusal:
            return refusal.code, refusal.read().decode()
        except OSError as trouble:
            return 0, str(trouble)

    def worker_with(self, metric):
        return next((worker for worker in self.workers
                     if "\n" + metric in self.ask(worker, "/metrics", self.token("admin"))[1]), None)

    def serves(self, node):
        return " serves" in node.since_start() if node.is_log else self.ask(node, "/readyz")[0] == 200

    def settle(self, may_stop=()):
        """Acts as the supervisor that the documents ask for, until every node serves."""
        deadline = time.monotonic() + PATIENCE_SECONDS
        while time.monotonic() < deadline:
            for node in self.nodes:
                if not node.is_alive() and (node.home / "pid").exists():
                    report = say if node in may_stop or node.found_damage() else self.fail
                    report(f"{node.name} stopped: {node.last_words()}")
                node.start()
            if all(node.is_alive() and self.serves(node) for node in self.nodes):
                return
            time.sleep(0.5)
        sys.exit(f"FAILED: these do not serve again: {[node.name for node in self.nodes if not self.serves(node)]}")

    def fail(self, problem):
        self.problems.append(problem)
        say("FAILED: " + problem)
