#!/usr/bin/env python3
"""Kills a worker with millions of continuations in flight, and checks that each request counts once.

It starts a cluster on this host with examples/chains, and with bounds so high that every parcel
is admitted at once. The victim is frozen before the parcels are sent, and killed later. Only those
that need it stay in flight, so there are few workers.
"""
import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HOME = Path(__file__).resolve().parent.parent
CALL_SIZE = 10_000
BULK = 20
PARCELS_FOR_EACH_HUB_VISIT = 1_000
TIMEOUT_SECONDS = 600
START = time.monotonic()


def say(text):
    print(f"{time.monotonic() - START:6.1f} s  {text}", flush=True)


def until(what, condition):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            sys.exit(f"FAILED: gave up waiting until {what}.")
        time.sleep(0.05)


def in_calls(count):
    return [range(first, min(count, first + CALL_SIZE)) for first in range(0, count, CALL_SIZE)]


def entry(request_id, method, args, key=None):
    target = {"class": "Depot", "key": key} if key else {"class": "Network"}
    return {"id": request_id, **target, "method": method, "args": args}


def post(worker, body):
    """The replies, or None unless all of them are final."""
    try:
        with urllib.request.urlopen(worker["http"] + "/v1/batch", body, TIMEOUT_SECONDS) as answer:
            replies = json.load(answer)
    except OSError:
        return None
    return replies if all(reply["status"] in ("committed", "aborted") for reply in replies) else None


def insist(workers, bodies):
    """Yields each body's replies in turn, sending it again until they are final."""

    def send(number):
        replies = []

        def is_answered():
            replies[:] = post(workers[number % len(workers)], bodies[number]) or []
            return replies

        until("a call is answered", is_answered)
        return replies

    with ThreadPoolExecutor(len(workers)) as pool:
        yield from pool.map(send, range(len(bodies)))


def metric(workers, name):
    """Its value on each worker."""
    values = []
    for worker in workers:
        with urllib.request.urlopen(worker["http"] + "/metrics", timeout=TIMEOUT_SECONDS) as page:
            lines = page.read().decode().splitlines()
        values.append(sum(int(float(line.split()[-1])) for line in lines if line.startswith(name)))
    return values


def peak_megabytes(worker):
    status = Path(f"/proc/{worker['pid']}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) // 1024


class Parcels:
    """Each parcel has two depots of its own, and a few go on to the one hub that they share."""

    def __init__(self, count):
        self.count = count
        self.depot_count = 2 * count + 1

    def route(self, number):
        hub = [2 * self.count] if number % PARCELS_FOR_EACH_HUB_VISIT == 0 else []
        return [2 * number, 2 * number + 1] + hub

    def kilos(self, number):
        return 1 + number % 23

    def fees(self, number):
        """What each depot on the route earns, as Depot.carry reckons it."""
        fees = {}
        for depot in reversed(self.route(number)):
            fees[depot] = self.kilos(number) * (20 + depot % 10) + sum(fees.values()) // 10
        return fees

    def sendings(self):
        def carry(number):
            first, *onward = (f"d{depot}" for depot in self.route(number))
            return entry(f"p{number}", "carry", [self.kilos(number), onward], first)

        return [json.dumps(list(map(carry, call))).encode() for call in in_calls(self.count)]

    def for_all_depots(self, make_entry):
        count = self.depot_count
        entries = [make_entry(range(at, min(count, at + BULK))) for at in range(0, count, BULK)]
        return [json.dumps(entries[at : at + 1000]).encode() for at in range(0, len(entries), 1000)]

    def openings(self):
        return self.for_all_depots(lambda ds: entry(f"o{ds.start}", "open", ["d", ds.start, ds.stop]))

    def readings(self):
        return self.for_all_depots(lambda ds: entry(f"r{ds.start}", "books", [[f"d{d}" for d in ds]]))

    def books(self):
        parcels, cents = [0] * self.depot_count, [0] * self.depot_count
        for number in range(self.count):
            for depot, fee in self.fees(number).items():
                parcels[depot] += 1
                cents[depot] += fee
        return ({"parcels": count, "earnedCents": earned} for count, earned in zip(parcels, cents))


def start_cluster(flags, folder):
    bounds = {
        "maxBatchSize": 2 * flags.parcels,
        "maxHeldSubmissions": flags.parcels,
        "maxHeldBytes": flags.worker_memory << 19,
        "maxUnsnapshotted": 8 * flags.parcels,
        "budgetBytes": flags.worker_memory << 19,
        # The other parcels commit meanwhile, and no snapshot can end.
        "maxUncutBytes": flags.worker_memory << 19,
    }
    # Only the kill may end the generation, however long a freeze takes.
    for timeout in ("maxQueue", "queueTimeout", "silence", "slowness", "stuck", "logTimeout"):
        bounds[timeout + "Millis"] = 1000 * TIMEOUT_SECONDS
    subprocess.run(
        [HOME / "bin/baton", "cluster", "up", HOME / "examples/chains/src/main/java"]
        + [f"--dir={folder}", f"--port={flags.port}", f"--workers={flags.workers}"]
        + [f"--worker-memory={flags.worker_memory}", "--"]
        + [f"--set={name}={value}" for name, value in bounds.items()],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    nodes = json.loads((folder / "cluster.json").read_text())["nodes"]
    return [node for node in nodes if node["role"] == "worker"]


def settled_in_flight(survivors):
    """A worker that is still running its round has yet to report it, so wait for all to be idle."""

    def are_idle():
        before = cpu_seconds(survivors)
        time.sleep(1)
        return max(now - then for now, then in zip(cpu_seconds(survivors), before)) < 0.05

    until("the others wait for the frozen worker", are_idle)
    return sum(metric(survivors, "baton_continuations_in_flight"))


def cpu_seconds(workers):
    """Of each worker's engine thread."""
    stats = (
        task.read_text()
        for worker in workers
        for task in Path(f"/proc/{worker['pid']}/task").glob("*/stat")
    )
    return [sum(map(int, stat.split()[13:15])) / 100 for stat in stats if " (engine) " in stat]


def storm(flags, workers):
    parcels = Parcels(flags.parcels)
    victim = workers[metric(workers, "baton_leader").index(0)]
    survivors = [worker for worker in workers if worker is not victim]
    for replies in insist(workers, parcels.openings()):
        assert all(reply["status"] == "committed" for reply in replies), replies[0]
    bodies = parcels.sendings()
    say(f"Opened {parcels.depot_count:,} depots.")

    os.kill(victim["pid"], signal.SIGSTOP)
    pool = ThreadPoolExecutor(len(bodies))
    calls = [pool.submit(post, survivors[i % len(survivors)], body) for i, body in enumerate(bodies)]
    until("enough are in flight", lambda: sum(metric(survivors, "baton_continuations_in_flight")) >= flags.least)
    end_position = max(metric(survivors, "baton_position ")) + flags.least
    in_flight = settled_in_flight(survivors)

    os.kill(victim["pid"], signal.SIGKILL)
    killed_at = time.monotonic()
    shutil.rmtree(victim["data"], ignore_errors=True)
    say(f"Killed {victim['name']} with its disk, and {in_flight:,} continuations in flight.")
    until("they have run", lambda: max(metric(survivors, "baton_position ")) >= end_position)
    run_seconds = time.monotonic() - killed_at
    say("The batch has run again.")
    until("none waits", lambda: sum(metric(survivors, "baton_unanswered_sub")) == 0)
    say("No worker holds a request. Sending every parcel again, under its old ID.")
    wrong_count = count_wrong_replies(parcels, calls, insist(survivors, bodies))
    answered_seconds = time.monotonic() - killed_at
    megabytes = [peak_megabytes(worker) for worker in survivors]

    read = insist(survivors, parcels.readings())
    books = (one for replies in read for reply in replies for one in reply["result"])
    wrong_books = sum(found != due for found, due in zip(books, parcels.books(), strict=True))
    say(f"{wrong_count} wrong replies, and {wrong_books} depots with wrong books.")
    print(
        f"{in_flight:,} in flight; all had run {run_seconds:.1f} s after the kill, and were asked and "
        f"answered again by {answered_seconds:.1f} s; peak resident memory {max(megabytes):,} MB "
        f"on one worker, {sum(megabytes):,} MB on all."
    )
    return in_flight >= flags.least and wrong_count == wrong_books == 0


def count_wrong_replies(parcels, first_calls, later_replies):
    """A first call may have been told to retry. If it was answered, the answers must be the same."""
    wrong_count, positions = 0, set()
    for numbers, first_call, replies in zip(in_calls(parcels.count), first_calls, later_replies):
        for number, first, reply in zip(numbers, first_call.result() or replies, replies, strict=True):
            wrong_count += first != reply or reply.get("result") != sum(parcels.fees(number).values())
            positions.add(reply["position"])
    return wrong_count + parcels.count - len(positions)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parcels", type=int, default=2_400_000)
    parser.add_argument("--least", type=int, default=1_500_000, help="in flight, or it fails")
    parser.add_argument("--workers", type=int, default=3)
    parser.add_argument("--worker-memory", type=int, default=8_000, metavar="MB")
    parser.add_argument("--port", type=int, default=8080, help="the first of 1,000")
    flags = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix="baton-storm"))
    try:
        passed = storm(flags, start_cluster(flags, folder))
    finally:
        subprocess.run([HOME / "bin/baton", "cluster", "down", f"--dir={folder}"], check=False)
    if passed:
        shutil.rmtree(folder)
    print("PASSED" if passed else f"FAILED. The nodes' output is in {folder}.")
    sys.exit(0 if passed else 1)


if __name__ == "__main__":
    main()
