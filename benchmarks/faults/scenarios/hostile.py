"""Measures what bad receivers, bad wakes and idle readers of the feed cost innocent calls, timers and effects.

Each kind of trouble gets a fresh cluster. It must show in `baton pending` or a metric, all innocent work must end,
no timer may wake early, and no node may stop.
"""
import asyncio
import contextlib
import json
import multiprocessing
import re
import socket
import subprocess
import sys
import threading
import time

from harness.cluster import Cluster, compiled, sized_like_cluster_up
from harness.host import BATON, HOME
from harness.secret import authorization
from pending.client import Client, call, have_committed

# How many entities of each kind, and what must then be shown.
TROUBLES = {
    "none": (0, ""),
    "hangs": (100_000, "no answer within"),
    "drips": (100_000, "no answer within"),
    "floods": (10_000, "exceeds"),
    "nonsense": (100_000, "does not fit"),
    "unwelcome": (100_000, "no answer will do"),
    "throws": (100_000, "always throws"),
    "loops": (100_000, '"kind":"wake","entity":"Trouble/'),
    "readers": (0, r"baton_feed_blocked_readers [1-9]"),
}
EFFECTS = ["Ping", "Hangs", "Drips", "Floods", "Nonsense", "Unwelcome"]
ENTITIES_IN_A_CALL = 10
TIMEOUT_SECONDS = 60


def receive(port):
    async def respond(path, reader, writer):
        if path == "Hangs":
            await reader.readexactly(1)  # It fails once the worker gives up.
        elif path in ("Drips", "Floods"):
            writer.write(b"HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n")
            while True:
                writer.write(b" " * (1 if path == "Drips" else 1 << 16))
                await writer.drain()
                await asyncio.sleep(0.5 if path == "Drips" else 0)
        body = {"Ping": b"", "Nonsense": b"<html>", "Unwelcome": b"1"}[path]
        writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))

    async def serve(reader, writer):
        with contextlib.suppress(asyncio.IncompleteReadError, OSError), contextlib.closing(writer):
            while head := await reader.readuntil(b"\r\n\r\n"):
                await reader.readexactly(int(re.search(rb"(?i)content-length: (\d+)", head)[1]))
                await respond(head.split()[1][1:].decode(), reader, writer)

    async def listen():
        await (await asyncio.start_server(serve, "127.0.0.1", port, backlog=4096)).serve_forever()

    asyncio.run(listen())


def probe(client, seconds):
    """Returns the waits of calls, wakes and effects, in milliseconds."""
    waits, keys, until = [], [], time.monotonic() + seconds
    while (began := time.monotonic()) < until:
        keys += [reply["result"] for reply in client.insist([call("Probe.start") for _ in range(5)])]
        waits.append(1000 * (time.monotonic() - began))
        time.sleep(0.01)
    while not all(delays := [reply["result"] for reply in client.ask([call("Probe.delays", key=key) for key in keys])]):
        if time.monotonic() > until + TIMEOUT_SECONDS:
            sys.exit("FAILED: some innocent timer or effect has not ended")
        time.sleep(1)
    return waits, *zip(*delays)


def idle_reader(url):
    reader = socket.socket()
    reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    reader.connect(("127.0.0.1", int(url.rsplit(":", 1)[1])))
    reader.sendall(f"GET /v1/admin/feed HTTP/1.1\r\nHost: localhost\r\nAuthorization: {authorization(url)['Authorization']}\r\n\r\n".encode())
    return reader


def suffer(kind, flags, app):
    count, sign = TROUBLES[kind]
    # The innocent effect has a receiver of its own, so that the others do not slow it there.
    effects = [f"--effect={name}=http://127.0.0.1:{flags.port + 900 + (name != 'Ping')}/{name}" for name in EFFECTS]
    with contextlib.ExitStack() as cleanup:
        cluster = Cluster(flags, cleanup, app, 3, sized_like_cluster_up(3, 1500), worker_flags=[*effects, "--effect-timeout=5"],
                          timeout_seconds=570)
        cluster.open()
        client = Client(cluster.urls)
        probe(client, 8)
        if kind == "readers":  # They block only once there is more to send than the sockets hold.
            client.ask([call("Probe.start") for _ in range(30_000)])
        readers = [idle_reader(url) for url in cluster.urls * 3 if kind == "readers"]
        troubles, made = [call("Trouble.make", kind, ENTITIES_IN_A_CALL) for _ in range(count // ENTITIES_IN_A_CALL)], []
        making = threading.Thread(target=lambda: made.extend(client.ask(troubles)), daemon=True)
        making.start()
        calls, wakes, effects = probe(client, flags.seconds)
        p99s = [sorted(waits)[len(waits) * 99 // 100] for waits in (calls, wakes, effects)]
        making.join()
        shown = (subprocess.check_output([BATON, "pending", "--dir", cluster.folder, "--limit=1000"], text=True)
                 + cluster.ask(cluster.workers[0], "/metrics", seconds=20)[1])
        errors = {json.loads(line).get("lastError") for line in shown.splitlines() if line.startswith("{")} - {None}
        print(f"{kind:10} {count or len(readers):7,}   p99 of calls {p99s[0]:5.0f} ms, wakes {p99s[1]:5} ms, effects {p99s[2]:5} ms   "
              + "; ".join(sorted(errors))[:70], flush=True)
        cluster.expect(re.search(sign, shown), f"nothing shows {sign}")
        cluster.expect(len(made) == len(troubles) and have_committed(made), "not all of the trouble was made")
        cluster.expect(min(wakes) >= 0, f"a timer woke {-min(wakes)} ms early")
        cluster.expect_none_stopped()
    return not cluster.problems


def main(flags):
    for offset in (900, 901):
        multiprocessing.get_context("fork").Process(target=receive, args=[flags.port + offset], daemon=True).start()
    base, app = flags.dir, compiled(HOME / "benchmarks/faults/pending/hostile", flags.dir)
    verdicts = []
    for number, kind in enumerate(flags.kinds):
        flags.dir = base / f"{number}-{kind}"
        verdicts.append(suffer(kind, flags, app))
    return all(verdicts)


def add_flags(parser):
    parser.add_argument("kinds", nargs="*", default=list(TROUBLES), help=", ".join(TROUBLES))
    parser.add_argument("--seconds", type=int, default=15)
