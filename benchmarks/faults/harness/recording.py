"""Any application, whose replies `baton faults run` records, and judges by its uncompiled classes."""
import subprocess
import sys
import threading
import time
from argparse import Namespace
from collections.abc import Iterable
from contextlib import ExitStack, suppress
from pathlib import Path

from harness.cluster import Cluster, compiled
from harness.host import BATON
from harness.trial import Application


class Recording(Application):
    """The recorder reads nothing back until `end`, so every fault comes before that."""

    def __init__(self, flags: Namespace, sources: Path, arguments: Iterable[object], baton: Path = BATON) -> None:
        """That release compiles the application, and the cluster begins on it."""
        self.baton = baton
        self.folder, self.sources, self.arguments = flags.dir, sources, [str(word) for word in arguments]
        self.history = flags.dir / "history.ndjson"
        self.clock_start: float | None = None
        self.load_has_begun, self.load_has_ended = threading.Event(), threading.Event()

    def prepare(self) -> dict[str, object]:
        return {"app": compiled(self.sources, self.folder, self.baton), "baton": self.baton}

    def begin(self, cluster: Cluster, cleanup: ExitStack) -> None:
        self.recorder = subprocess.Popen(
            [BATON, "faults", "run", "--running", cluster.folder, "--history", self.history, "--wait-after-load", *self.arguments],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        cleanup.callback(self.recorder.terminate)
        self.follower = threading.Thread(target=self.follow, daemon=True)
        self.follower.start()
        while not self.load_has_begun.wait(0.1):
            if not self.follower.is_alive() and not self.load_has_begun.is_set():
                sys.exit("FAILED: the load never began")

    def follow(self) -> None:
        for line in self.recorder.stdout or ():
            print(line, end="", flush=True)
            if line.startswith("Sending") and self.clock_start is None:
                self.clock_start = time.monotonic()
            if line.startswith("Sending the load"):
                self.load_has_begun.set()
            if line.startswith("The load has ended"):
                self.load_has_ended.set()
        self.load_has_ended.set()

    def end(self) -> None:
        assert self.recorder.stdin
        with suppress(BrokenPipeError):
            self.recorder.stdin.close()
        self.follower.join()
        self.recorder.wait()

    def passes(self) -> bool:
        return self.recorder.returncode == 0
