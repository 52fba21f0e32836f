#!/usr/bin/env python3
"""Attacks one worker's HTTP port in several ways, and times an ordinary client of the same worker meanwhile.

    export BATON_CALL_TOKEN=...
    bin/baton cluster up examples/kestrel/src/main/java --dir DIR --port 8080 --worker-memory 2048 -- --listen 127.0.0.1
    benchmarks/hostile_http.py 8080 [ATTACK ...]

The ordinary client makes 25 calls a second, each on a new connection and with no retry. Needs `ulimit -n 17000`.
"""
import http.client
import multiprocessing
import os
import socket
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

PORT = int(sys.argv[1])
TOKEN = "Bearer " + os.environ["BATON_CALL_TOKEN"]
SECONDS = 8
RATE = 25


def post(path, body, missing=0):
    head = f"POST {path} HTTP/1.1\r\nAuthorization: {TOKEN}\r\nContent-Length: {len(body) + missing}\r\n\r\n"
    return head.encode() + body


def long_numbers():
    numbers = b",".join([b"1." + b"0" * 9_990] * 100)
    entry = b'{"id":"%s","class":"Setup","method":"buyer","args":["n",[%s],1]}'
    return post("/v1/batch", b"[%s]" % b",".join(entry % (uuid.uuid4().hex.encode(), numbers) for _ in range(16)))


# For each attack, how many connections it opens, and what each sends. None of them ever reads.
ATTACKS = {
    "none": (0, bytes),
    "silent": (16_500, bytes),
    "unread-console": (900, lambda: b"GET /console/console.css HTTP/1.1\r\n\r\n" * 3_500),
    "unfinished-headers": (8_000, lambda: b"GET /" + b"x" * 30_000 + b" HTTP/1.1\r\n" + b"a:\r\n" * 3_000),
    "long-headers": (8_000, lambda: b"GET /" + b"x" * 30_000 + b" HTTP/1.1\r\n" + (b"a:" + b"b" * 150 + b"\r\n") * 99),
    "idle-with-token": (16_500, lambda: post("/v1/batch", b"[]")),
    "unread-with-token": (200, lambda: post("/v1/batch", b"[" + b"1," * 9_999 + b"1]") * 20),
    "stalled-uploads": (40, lambda: post("/v1/batch", b" " * (15 << 20), missing=1)),
    "long-numbers": (4, long_numbers),
}


def attack(name, done):
    count, make = ATTACKS[name]
    payload, links = make(), []
    for number in range(count):
        link = socket.socket()
        links.append(link)
        link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4_096)
        link.settimeout(5 if count < 100 else 0.05)
        with suppress(OSError):
            link.bind((f"127.2.0.{1 + number // 1_000}", 0))  # One address has too few ports.
            link.connect(("127.0.0.1", PORT))
            link.sendall(payload)
    time.sleep(SECONDS)
    done.set()


def ask(method, path, body=None):
    link = http.client.HTTPConnection("127.0.0.1", PORT, timeout=10)
    try:
        link.request(method, path, body, {"Authorization": TOKEN})
        return link.getresponse().status
    except (OSError, http.client.HTTPException):
        return 0
    finally:
        link.close()


def call(due):
    status = ask("POST", "/v1/call/Setup/buyer", f'["{uuid.uuid4().hex}",[1],1]')
    return status, time.monotonic() - due


def measure(name):
    done = multiprocessing.Event()
    attacker = multiprocessing.Process(target=attack, args=(name, done))
    attacker.start()
    calls, due = [], time.monotonic()
    with ThreadPoolExecutor(256) as pool:
        while not done.wait(max(0, due - time.monotonic())):
            calls.append(pool.submit(call, due))
            due += 1 / RATE
    attacker.join()
    waits = sorted(1_000 * each.result()[1] for each in calls)
    failed = sum(each.result()[0] != 200 for each in calls)
    print(
        f"{name:20} {len(calls):4} calls, {failed:4} failed, p50 {waits[len(waits) // 2]:6.0f} ms,"
        f" p99 {waits[len(waits) * 99 // 100]:6.0f} ms; then /readyz {ask('GET', '/readyz')}",
        flush=True,
    )
    time.sleep(2)


if __name__ == "__main__":
    for chosen in sys.argv[2:] or ATTACKS:
        measure(chosen)
