"""Takes runs that each wait for a timer, a signal and an answer through kills, and through a deploy that edits them.

No run can end before the deploy, since nothing answers until then. It renames a wait, adds one, drops a variable and changes the result.
Runs at the timer go on in kept code, and migrations move them all at the next two waits.
Every run must end exactly once, with the new result made of its old variables. Then `baton faults check` replays every request, wake and
answer on the uncompiled classes, in which each edit is a test of the time.
"""
import argparse
import asyncio
import json
import random
import re
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from harness import faults
from harness.cluster import Cluster, compiled, sized_like_cluster_up
from harness.host import BATON, HOME, run, say
from harness.secret import authorization
from harness.trial import attempt, verdict
from pending.client import Client, call, get, have_committed
from pending.holds import Recorder

Json = dict[str, Any]

WORKERS, WORKER_MEGABYTES = 3, 1500
REGISTERS = 64
WITHDRAWN = 100  # These come on top of --runs, and are cancelled.
SHORT_TIMER_MILLIS = 3_000
REST_SECONDS = 3
STUCK_SECONDS = 600  # Twice the longest backoff.
MIGRATIONS = """
  record AtTheSignal(long stamp) {}
  record AtTheAnswer(long stamp, int before) {}
  @baton.Migration(value = 2, from = "signal", to = "signature")
  private AtTheSignal atTheSignal(long stamp, String draft) { return new AtTheSignal(stamp); }
  @baton.Migration(value = 2, from = "answer", to = "answer")
  private AtTheAnswer atTheAnswer(long stamp, String draft, int before) { return new AtTheAnswer(stamp, before); }
"""


def write_version(folder: Path, is_edited: str) -> Path:
    """javac leaves out the branches that a constant rules out, so the first two versions are different programs."""
    source = (HOME / "benchmarks/faults/pending/permits/Permit.java").read_text().replace("IS_EDITED", is_edited)
    if is_edited == "true":
        source = source.replace("/* MIGRATIONS */", MIGRATIONS)
    (folder / "permits").mkdir(parents=True)
    (folder / "permits/Permit.java").write_text(source)
    return folder


def answer_to(number: int) -> int:
    return number * 7 % 1000


class Inspector:
    """Answers each Check once it has been opened, and keeps what it saw."""

    def __init__(self, port: int) -> None:
        self.port = port
        self.books: dict[str, Json] = {}

    def open(self) -> None:
        threading.Thread(target=asyncio.run, args=[self.listen()], daemon=True).start()

    async def listen(self) -> None:
        await (await asyncio.start_server(self.serve, "127.0.0.1", self.port, backlog=4096)).serve_forever()

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            while length := re.search(rb"(?i)content-length: (\d+)", await reader.readuntil(b"\r\n\r\n")):
                event = json.loads(await reader.readexactly(int(length[1])))
                answer = answer_to(event["data"]["number"])
                self.books[event["id"]] = {"event": event, "answer": answer}
                writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%d" % (len(str(answer)), answer))
        except (asyncio.IncompleteReadError, OSError):
            writer.close()


class Trial:
    def __init__(self, flags: argparse.Namespace, cluster: Cluster, inspector: Inspector) -> None:
        self.flags, self.cluster, self.inspector = flags, cluster, inspector
        self.client = Client(cluster.urls)
        self.numbers = range(flags.runs)
        self.withdrawn = range(flags.runs, flags.runs + WITHDRAWN)

    def begin(self) -> None:
        """A third are left at each wait: those with long timers, those without a signal, and the rest, which get no answer."""
        long_millis = self.flags.long_timer * 1000
        self.send([call("Register.open")])
        self.send([call("Permit.apply", number, long_millis if number % 3 == 0 else random.randrange(SHORT_TIMER_MILLIS))
                   for number in [*self.numbers, *self.withdrawn]])
        self.sign([number for number in self.numbers if number % 3 != 1])

    def finish(self) -> None:
        self.inspector.open()
        self.sign([number for number in self.numbers if number % 3 == 1])
        for number in self.withdrawn:
            self.cancel(number, force=number % 2 == 0)
        ended, changed = 0, time.monotonic()
        while ended < self.flags.runs and time.monotonic() < changed + STUCK_SECONDS:
            time.sleep(1)
            if (latest := self.totals()[0]) != ended:
                ended, changed = latest, time.monotonic()

    def send(self, calls: list[Json]) -> None:
        self.cluster.expect(have_committed(self.client.ask(calls)), f"a call of {calls[0]['method']} aborted")

    def sign(self, numbers: list[int]) -> None:
        self.send([call("Permit.sign", f"s{number}", key=str(number)) for number in numbers])

    def cancel(self, number: int, force: bool) -> None:
        request, sent, status = call("Permit.$cancel", force, key=str(number)), time.monotonic_ns(), 0
        path = f"/v1/admin/runs/Permit/{number}/cancel{'?force' if force else ''}"
        while status in (0, 401, 503):  # A worker that restarts has a new secret.
            worker = random.choice(self.cluster.workers)
            headers = {"Idempotency-Key": request["id"]} | authorization(worker.url)
            status, text = self.cluster.ask(worker, path, body=b"", headers=headers, seconds=10)
            time.sleep(0 if status == 200 else 0.1)
        self.client.record(request, sent, json.loads(text))
        self.cluster.expect(json.loads(text).get("result") is True, f"cancelling {number} gave {text}")

    def totals(self) -> list[int]:
        replies = self.client.ask([call("Register.totals", key=str(register)) for register in range(REGISTERS)])
        return [sum(column) for column in zip(*(reply["result"] for reply in replies))]

    def waiting(self) -> dict[str, int]:
        counts: dict[str, int] = json.loads(subprocess.check_output([BATON, "runs", "Permit", "--url", self.cluster.urls[0]]))["waiting"]
        say(f"waiting: {counts}")
        return counts

    def under_kills(self, work: Callable[[], None], victims: dict[str, Callable[[], list[Any]]]) -> None:
        """Kills each group of nodes once, and goes round again for as long as the work lasts."""
        with ThreadPoolExecutor(1) as pool:
            working, rounds = pool.submit(work), 0
            while rounds == 0 or not working.done():
                for name, choose in victims.items():
                    time.sleep(REST_SECONDS * (1 + rounds))
                    if rounds == 0 or not working.done():
                        with attempt(self.cluster, name):
                            faults.kill(choose())
                        self.cluster.settle()
                rounds += 1
            working.result()

    def audit(self) -> None:
        expect = self.cluster.expect
        expect(self.totals() == [self.flags.runs, sum(self.numbers)], "the registers do not have each run's ending exactly once")
        outcomes = self.client.ask([call("Permit.outcome", key=str(number)) for number in [*self.numbers, *self.withdrawn]])
        wanted = [f"{3 * number} s{number} {len(f's{number}') + answer_to(number)}" for number in self.numbers]
        expect([reply["result"] for reply in outcomes] == [*wanted, *("withdrawn" if number % 2 else None for number in self.withdrawn)],
               "some runs have wrong results")
        asked = Counter(entry["event"]["data"]["number"] for entry in self.inspector.books.values())
        expect(asked == Counter(self.numbers), "some runs did not ask exactly once")
        expect(not self.waiting(), "some runs still wait")
        say(f"audited {self.flags.runs:,} endings and {WITHDRAWN} cancels")


def main(flags: argparse.Namespace) -> bool:
    first, second = write_version(flags.dir / "first", "false"), write_version(flags.dir / "second", "true")
    inspector, history = Inspector(flags.port + 900), flags.dir / "history.ndjson"
    with ExitStack() as cleanup:
        cluster = Cluster(flags, cleanup, compiled(first, flags.dir), WORKERS, sized_like_cluster_up(WORKERS, WORKER_MEGABYTES),
                          worker_flags=[f"--effect=Check=http://127.0.0.1:{inspector.port}/"], timeout_seconds=570)
        cluster.open()
        trial = Trial(flags, cluster, inspector)
        recorder = Recorder(trial.client)
        cleanup.callback(recorder.feed.terminate)
        workers: dict[str, Callable[[], list[Any]]] = {"kill the leader": lambda: [cluster.leader_first()[0]],
                                                       "kill another worker": lambda: [cluster.leader_first()[-1]]}
        trial.under_kills(trial.begin, workers)
        cluster.expect(sum(trial.waiting().values()) == flags.runs + WITHDRAWN, "some runs do not wait before the deploy")
        with attempt(cluster, "deploy"):
            run(BATON, "deploy", second, "--url", ",".join(cluster.urls))
        cluster.expect("signal" not in trial.waiting(), "some runs report the old name of their wait")
        trial.under_kills(trial.finish, workers | {"kill a log node": lambda: [random.choice(cluster.logs)],
                                                   "kill every node": lambda: cluster.nodes})
        trial.audit()
        deploy_position = get(f"{cluster.urls[0]}/v1/admin/application")["deployPositions"][-1]
        recorder.write(inspector.books.values(), history, call("Register.totals", key="0"))
    replies = (line.get("reply", line) for line in recorder.lines)
    deploy_millis = min(reply["time"] for reply in replies if reply.get("position", -1) >= deploy_position)
    both = write_version(flags.dir / "both", f"(baton.Request.time().toEpochMilli() >= {deploy_millis}L)")
    is_serial = subprocess.run([BATON, "faults", "check", both, "--history", history]).returncode == 0
    return bool(verdict(cluster, is_serial))


def add_flags(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--runs", type=int, default=100_000)
    parser.add_argument("--long-timer", type=int, default=90, help="in seconds; it should outlast the deploy")
