"""Calls one busy entity of each size for a while, and prints calls a second and latencies.

Start a server with Stock.java, and then run: python3 load.py PORT
"""

import http.client
import json
import random
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

CALLERS = 32
SECONDS = 4


def call(connection: http.client.HTTPConnection, method: str, arguments: list[object]) -> int:
    headers = {"Idempotency-Key": str(uuid.uuid4())}
    while True:
        connection.request("POST", f"/v1/call/Stock/{method}", json.dumps(arguments), headers)
        response = connection.getresponse()
        body = response.read()
        if response.status != 503:
            return int(json.loads(body)["result"])


def connect() -> http.client.HTTPConnection:
    return http.client.HTTPConnection("127.0.0.1", int(sys.argv[1]))


def sell(items: int) -> list[tuple[float, int]]:
    connection, calls, end = connect(), [], time.monotonic() + SECONDS
    while (start := time.monotonic()) < end:
        total = call(connection, "sell", [str(items), int(items * random.random() ** 3)])
        calls.append((time.monotonic() - start, total))
    return calls


for size in (11, 10, 10_000, 150_000):  # The first only warms up.
    call(connect(), "open", [str(size), size])
    with ThreadPoolExecutor(CALLERS) as pool:
        done = sorted(each for calls in pool.map(sell, [size] * CALLERS) for each in calls)
    assert sorted(total for _, total in done) == list(range(1, len(done) + 1))
    print(f"{size} items: {len(done) // SECONDS}/s, median {done[len(done) // 2][0] * 1000:.0f} ms")
