"""Sends a backlog of refunds to a provider that limits its rate, kills the leader meanwhile, and times live charges.

It fails if the provider gets more calls in any second than it allows, or more at once, or if a refund or a charge never arrives.
"""
import argparse
import asyncio
import bisect
import contextlib
import json
import multiprocessing
import re
import threading
import time
from pathlib import Path

from harness import faults
from harness.cluster import Cluster, compiled, sized_like_cluster_up
from harness.host import HOME, say
from pending.client import Client, call, get, have_committed

WARM_UP_SECONDS = 20
QUIET_SECONDS = 10
FAULT_SECONDS = 5
RECOVERY_SECONDS = 10


def provide(port: int, record: Path, delay_seconds: float) -> None:
    """Accepts every call, and writes a line for each: its time, how many were open, and the one number in its body."""
    open_count = 0
    lines = record.open("w", buffering=1)

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        nonlocal open_count
        with contextlib.suppress(asyncio.IncompleteReadError, OSError), contextlib.closing(writer):
            while length := re.search(rb"(?i)content-length: (\d+)", await reader.readuntil(b"\r\n\r\n")):
                body = json.loads(await reader.readexactly(int(length[1])))
                open_count += 1
                print(time.time(), open_count, *body.values(), file=lines)
                await asyncio.sleep(delay_seconds)
                open_count -= 1
                writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nOK")

    async def listen() -> None:
        await (await asyncio.start_server(serve, "127.0.0.1", port, backlog=4096)).serve_forever()

    asyncio.run(listen())


def calls_in(record: Path) -> list[tuple[float, int, int]]:
    return [(float(at), int(open_count), int(number)) for at, open_count, number in map(str.split, record.read_text().splitlines())]


def keep_charging(client: Client, sent: set[int], stopping: threading.Event) -> None:
    while not stopping.wait(0.01):
        millis = int(time.time() * 1000)
        if have_committed(client.insist([call("Sale.charge", millis)])):
            sent.add(millis)


def send_refunds(flags: argparse.Namespace, cluster: Cluster, client: Client) -> None:
    if flags.one_sender:
        client.ask([call("Sale.refund", 0, 0)])
    calls = [call("Sale.refundMore", number, 1, key="refunded-0") if flags.one_sender else call("Sale.refund", number, 1)
             for number in range(flags.refunds)]
    cluster.expect(have_committed(client.ask(calls)), "some refunds were not sent")
    for _ in range(3):  # A worker polls the others only while it is being asked.
        time.sleep(1)
        backlogs = get(f"{cluster.urls[0]}/v1/admin/status")["effectBacklogs"]
    say(f"the refunds are sent, and the status shows {backlogs}")


def harm_the_leader(flags: argparse.Namespace, cluster: Cluster) -> None:
    leader = cluster.leader_first()[:1]
    if flags.fault == "kill":
        faults.kill(leader)
        time.sleep(FAULT_SECONDS)
    elif flags.fault != "none":
        with faults.frozen(leader) if flags.fault == "freeze" else faults.isolated(cluster, leader):
            time.sleep(FAULT_SECONDS)
    cluster.settle()
    time.sleep(RECOVERY_SECONDS)


def judge_refunds(flags: argparse.Namespace, cluster: Cluster) -> None:
    times, open_counts, numbers = zip(*calls_in(flags.dir / "Refund"))
    busiest = max(index + 1 - bisect.bisect_right(times, at - 1) for index, at in enumerate(times))
    seconds = times[-1] - times[0]
    print(f"{len(set(numbers)):,} refunds took {len(times):,} calls in {seconds:.1f} s, or {len(times) / seconds:,.0f} a second; "
          f"at most {busiest:,} in any second, and {max(open_counts)} at once")
    cluster.expect(set(numbers) == set(range(flags.refunds)), "some refunds never arrived")
    cluster.expect(busiest <= flags.rate, "the provider's rate was exceeded")
    cluster.expect(max(open_counts) <= flags.in_flight, "too many calls were in flight")


def judge_charges(flags: argparse.Namespace, cluster: Cluster, sent: set[int], phases: list[tuple[str, float]]) -> None:
    first_arrivals = {millis: at for at, _, millis in reversed(calls_in(flags.dir / "Charge"))}
    cluster.expect(first_arrivals.keys() == sent, "the charges that arrived are not those that were sent")
    for (name, began), (_, ended) in zip(phases, phases[1:]):
        if waits := sorted(1000 * at - millis for millis, at in first_arrivals.items() if began <= millis / 1000 < ended):
            print(f"{len(waits):5,} charges {name:28} from the call to the provider: "
                  f"median {waits[len(waits) // 2]:.0f} ms, p99 {waits[len(waits) * 99 // 100]:.0f} ms")


def main(flags: argparse.Namespace) -> bool:
    worker_flags = [f"--effect-rate=Refund={flags.rate}", f"--effect-in-flight=Refund={flags.in_flight}"]
    for name, port, delay in [("Refund", flags.port + 900, flags.provider_millis / 1000), ("Charge", flags.port + 901, 0)]:
        multiprocessing.get_context("fork").Process(target=provide, args=[port, flags.dir / name, delay], daemon=True).start()
        worker_flags += [f"--effect={name}=http://127.0.0.1:{port}/", f"--effect-body={name}=json"]
    with contextlib.ExitStack() as cleanup:
        cluster = Cluster(flags, cleanup, compiled(HOME / "benchmarks/faults/pending/refunds", flags.dir), 3,
                          sized_like_cluster_up(3, 1500), worker_flags=worker_flags, timeout_seconds=570)
        cluster.open()
        client, sent, stopping = Client(cluster.urls), set[int](), threading.Event()
        charging = threading.Thread(target=keep_charging, args=[client, sent, stopping], daemon=True)
        charging.start()
        time.sleep(WARM_UP_SECONDS)
        phases = [("with no backlog", time.time())]
        time.sleep(QUIET_SECONDS)
        phases.append(("while the refunds are made", time.time()))
        send_refunds(flags, cluster, client)
        phases.append(("around the fault", time.time()))
        harm_the_leader(flags, cluster)
        phases.append(("beside the backlog", time.time()))
        deadline = time.monotonic() + 60 + 3 * flags.refunds / flags.rate
        while time.monotonic() < deadline and any(isinstance(each, str) or each["type"] == "Refund" for each in client.pending()):
            time.sleep(2)
        phases.append(("afterwards", time.time()))
        time.sleep(QUIET_SECONDS)
        stopping.set()
        charging.join()
        while time.monotonic() < deadline and client.pending():
            time.sleep(1)
        judge_refunds(flags, cluster)
        judge_charges(flags, cluster, sent, [*phases, ("", time.time())])
        cluster.expect_none_stopped()
    return not cluster.problems


def add_flags(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--refunds", type=int, default=200_000)
    parser.add_argument("--rate", type=int, default=2_000, help="the calls that the provider allows in a second")
    parser.add_argument("--in-flight", type=int, default=200, help="the calls that it allows at once")
    parser.add_argument("--provider-millis", type=int, default=5, help="how long it takes over a refund")
    parser.add_argument("--one-sender", action="store_true", help="one entity sends every refund, so one worker has the whole backlog")
    parser.add_argument("--fault", choices=["kill", "freeze", "cut", "none"], default="kill", help="what befalls the leader")
