#!/usr/bin/env python3
"""Adds to a counter 20 times a second while many clients watch it, and prints what that costs and how soon they see it.

It needs a worker without tokens on this host: bin/baton dev sdk/typescript/test/application
"""
import argparse
import asyncio
import json
import re
import statistics
import time
import urllib.request
import uuid


def ask(port: int, path: str, arguments: list[object] | None = None) -> str:
    body = None if arguments is None else json.dumps(arguments).encode()
    with urllib.request.urlopen(f"http://127.0.0.1:{port}{path}", body) as response:
        return str(response.read(), "utf-8")


def count_reads(port: int) -> float:
    return float(re.findall(r"(?m)^baton_watch_reads_total\S* (\S+)", ask(port, "/metrics"))[0])


async def follow(stream: asyncio.StreamReader, sent: list[float], last: int) -> list[float]:
    """Returns how long each addition took to show, from the time that it was sent."""
    delays: list[float] = []
    while len(delays) < last:
        for value in re.findall(rb'=(\d+)"', await stream.readuntil(b"\n\n")):
            assert int(value) >= len(delays), "a result went back in time"
            delays += [time.monotonic() - each for each in sent[len(delays):int(value)]]
    return delays


async def measure(port: int, watchers: int, distinct: int, additions: int) -> None:
    key = str(uuid.uuid4())
    ask(port, "/v1/call/Counter/open", [key])
    connections = [await asyncio.open_connection("127.0.0.1", port) for _ in range(watchers)]
    for number, (reader, writer) in enumerate(connections):
        writer.write(f"GET /v1/watch/Counter/{key}/labelled?args=%5B%22{number % distinct}%3D%22%5D HTTP/1.0\r\n\r\n".encode())
        assert b" 200 " in await reader.readuntil(b"\r\n\r\n"), "a watch was refused"
    sent: list[float] = []
    followers = asyncio.gather(*(follow(reader, sent, additions) for reader, _ in connections))
    reads = count_reads(port)
    for _ in range(additions):
        sent.append(time.monotonic())
        await asyncio.gather(asyncio.to_thread(ask, port, f"/v1/call/Counter/{key}/add", [1]), asyncio.sleep(0.05))
    delays = [delay for each in await followers for delay in each]
    rate = (count_reads(port) - reads) / (time.monotonic() - sent[0])
    cuts = statistics.quantiles(delays, n=100)
    print(f"{watchers} watchers of {distinct} reads: {rate:.0f} reads/s, p50 {cuts[49] * 1000:.0f} ms, p99 {cuts[98] * 1000:.0f} ms")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("watchers", type=int)
    parser.add_argument("distinct", type=int, help="how many different reads they watch")
    parser.add_argument("--port", type=int, default=8080)
    parser.add_argument("--additions", type=int, default=120)
    flags = parser.parse_args()
    asyncio.run(measure(flags.port, flags.watchers, flags.distinct, flags.additions))
