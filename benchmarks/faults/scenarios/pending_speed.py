"""Measures timers and runs with millions pending, and whole sales by hold, pay and confirm.

It fails if a timer wakes early or never, if one that is not due is lost, if a payment gets no order, or if a node stops.
"""
import asyncio
import json
import multiprocessing
import re
import signal
import subprocess
import time
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from harness.cluster import Cluster, compiled, sized_like_cluster_up
from harness.host import BATON, HOME, KESTREL
from pending.client import Client, call, have_committed, open_events

ALARMS_IN_A_CALL = 10
CALLS_IN_A_REQUEST = 500
PROCESSES = 8
STEPS = 4
STUCK_SECONDS = 60
forked = multiprocessing.get_context("fork")


def set_alarms(client, workflow, task):
    name, first, first_millis, millis_between = task
    replies = client.insist([call(workflow, f"{name}{number}", ALARMS_IN_A_CALL, first_millis + int(number * ALARMS_IN_A_CALL * millis_between))
                             for number in range(first, first + CALLS_IN_A_REQUEST)])
    if not have_committed(replies):
        raise RuntimeError(f"some alarms of {name} were not set")


def which_exist(client, name, count):
    """Of a sample of the alarms that `load` has set. Setting one again aborts if it still exists."""
    calls = count // ALARMS_IN_A_CALL
    replies = client.ask([call("Alarm.set", f"{name}{number}", 1, 2**52) for number in range(0, calls, max(1, calls // 2000))])
    return [reply.get("error", {}).get("type") == "baton.AlreadyExists" for reply in replies]


def reaches(read, wanted):
    """Waits for as long as the count keeps changing, so that a slow machine passes too."""
    count, changed = read(), time.monotonic()
    while count < wanted and time.monotonic() < changed + STUCK_SECONDS:
        time.sleep(1)
        if (latest := read()) != count:
            count, changed = latest, time.monotonic()
    return count


def load(client, name, count, first_millis, per_second, workflow="Alarm.set"):
    started = time.time()
    with forked.Pool(PROCESSES) as pool:
        pool.map(partial(set_alarms, client, workflow), [(name, first, first_millis, 1000 / per_second) for first in range(0, count // ALARMS_IN_A_CALL, CALLS_IN_A_REQUEST)], 1)
    rate = count / (time.time() - started)
    print(f"set {count:,} timers at {rate:,.0f} a second", flush=True)
    return rate


def report_heaps(cluster, when):
    def live_megabytes(node):
        jcmd = Path(f"/proc/{node.pid()}/exe").resolve().with_name("jcmd")
        histogram = subprocess.run([jcmd, str(node.pid()), "GC.class_histogram"], capture_output=True, text=True).stdout
        return int(histogram.split()[-1]) >> 20

    time.sleep(3)
    print(f"live heaps {when}: {[live_megabytes(node) for node in cluster.workers]} MB", flush=True)


def report_failover(cluster, when):
    time.sleep(3)
    started = time.time()
    cluster.workers[-1].send(signal.SIGKILL)
    Client(cluster.urls[:1]).insist([call("Alarm.set", "none", 0, 0)])
    print(f"first reply after a kill, {when}: {1000 * (time.time() - started):.0f} ms", flush=True)
    cluster.workers[-1].kill()
    cluster.settle()


def timers(flags, cluster, client):
    day_millis = 86_400_000
    load(client, "warm", flags.pending // 20, int(time.time() * 1000) + day_millis, flags.rate)
    report_heaps(cluster, f"with {flags.pending // 20:,} pending")
    report_failover(cluster, f"with {flags.pending // 20:,} pending")
    for step in range(1, STEPS + 1):
        rate = load(client, f"far{step}-", flags.pending // STEPS, int(time.time() * 1000) + (1 + step) * day_millis, flags.rate)
        report_heaps(cluster, f"with {step * flags.pending // STEPS:,} more")
    firing = flags.rate * flags.seconds
    begins = time.time() + 1.5 * firing / rate + 3
    load(client, "near", firing, int(begins * 1000), flags.rate)
    assert time.time() < begins, "the timers were due before they had all been set"
    totals = [(0, 0)]
    while totals[-1][0] < firing and len(totals) <= 3 * flags.seconds:
        time.sleep(max(0, begins + len(totals) - time.time()))
        totals.append((client.counter("wakes_committed"), client.counter("wakes_late")))
    print("thousands woken in each second, and how many of them late:",
          *(f"{(woken - woken_before) // 1000}" + (f"({late - late_before})" if late > late_before else "")
            for (woken_before, late_before), (woken, late) in zip(totals, totals[1:])))
    woken, late, failed = map(client.counter, ("wakes_committed", "wakes_late", "wakes_failed"))
    print(f"{woken:,} of {firing:,} woke in {time.time() - begins:.1f} s; {100 * late / max(1, woken):.2f}% over 1 s late; {failed} failed", flush=True)
    woken = reaches(lambda: client.counter("wakes_committed"), firing)
    cluster.expect(woken >= firing, f"only {woken:,} of {firing:,} timers ever woke")
    cluster.expect(not client.counter("wakes_failed"), "some timers woke early")
    report_heaps(cluster, "after those")
    report_failover(cluster, f"with {flags.pending:,} more")
    cluster.expect(not any(which_exist(client, "near", firing)), "some alarms that were due still exist")
    for step in range(1, STEPS + 1):
        cluster.expect(all(which_exist(client, f"far{step}-", flags.pending // STEPS)), "some alarms that are not due have gone")


def runs(flags, cluster, client):
    for step in range(1, STEPS + 1):
        load(client, f"run{step}-", flags.pending // STEPS, int(time.time() + step * 86_400) * 1000, flags.rate, "Sleeper.set")
        report_heaps(cluster, f"with {step * flags.pending // STEPS:,} waiting runs")
    started = time.time()
    counts = json.loads(subprocess.check_output([BATON, "runs", "Sleeper", "--url", cluster.urls[0]]))["waiting"]
    print(f"counted {counts} in {time.time() - started:.0f} s", flush=True)
    cluster.expect(counts == {"morning": flags.pending}, "some runs are not waiting")


def accept_every_charge(port):
    body = b'{"ok":true,"ref":"p"}'

    async def serve(reader, writer):
        try:
            while head := await reader.readuntil(b"\r\n\r\n"):
                await reader.readexactly(int(re.search(rb"(?i)content-length: (\d+)", head)[1]))
                writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))
        except (asyncio.IncompleteReadError, OSError):
            writer.close()

    async def listen():
        await (await asyncio.start_server(serve, "127.0.0.1", port, reuse_port=True, backlog=4096)).serve_forever()

    asyncio.run(listen())


def sell(client, until):
    """Returns how many payments have committed."""
    paid = 0
    while time.time() < until:
        replies = client.insist([call("Reservation.reserve", f"e{number % 20}", 2) for number in range(250)])
        replies = client.insist([call("Reservation.pay", "tok", key=reply["result"]) for reply in replies])
        paid += sum(reply["status"] == "committed" for reply in replies)
    return paid


def sales(flags, cluster, client):
    open_events(client, 20, 1000)
    with forked.Pool(flags.clients) as pool:
        selling = pool.map_async(partial(sell, client), [time.time() + flags.warmup + flags.seconds] * flags.clients, 1)
        time.sleep(flags.warmup)
        before, started = client.counter("answers_committed"), time.time()
        paid = sum(selling.get())
    rate = (client.counter("answers_committed") - before) / (time.time() - started)
    ended = time.time()
    while client.pending():
        time.sleep(0.1)
    print(f"{rate:,.0f} whole sales a second; the charges that were left took {time.time() - ended:.1f} s more")
    orders = reaches(lambda: subprocess.check_output([BATON, "list", "CardOrder", "--url", cluster.urls[0]]).count(b"\n"), paid)
    cluster.expect(0 < paid == orders, f"{paid:,} payments have {orders:,} orders")


def main(flags):
    is_sales = flags.what == "sales"
    for _ in range(4 if is_sales else 0):
        forked.Process(target=accept_every_charge, args=[flags.port + 900], daemon=True).start()
    with ExitStack() as cleanup:
        cluster = Cluster(flags, cleanup, compiled(KESTREL if is_sales else HOME / "benchmarks/faults/pending/alarms", flags.dir),
                          flags.workers, sized_like_cluster_up(flags.workers, flags.worker_memory), timeout_seconds=570,
                          worker_flags=[f"--effect=Charge=http://127.0.0.1:{flags.port + 900}/"] if is_sales else [])
        cluster.open()
        client = Client(cluster.urls)
        {"timers": timers, "runs": runs, "sales": sales}[flags.what](flags, cluster, client)
        cluster.expect_none_stopped()
    return not cluster.problems


def add_flags(parser):
    parser.add_argument("what", choices=["timers", "runs", "sales"])
    parser.add_argument("--workers", type=int, default=3)
    parser.add_argument("--worker-memory", type=int, default=4096, help="in MB")
    parser.add_argument("--pending", type=int, default=10_000_000)
    parser.add_argument("--rate", type=int, default=50_000, help="timers that fall due in a second")
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--clients", type=int, default=PROCESSES, help="for sales; each has 250 in flight, so too few bound the rate")
    parser.add_argument("--warmup", type=int, default=10, help="seconds of sales before the measured ones")
