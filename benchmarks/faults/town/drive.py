"""Sends the town's traffic to an empty cluster of edition 1, deploys new editions, and records it all."""
import asyncio
import json
import random
import subprocess
import time
from urllib.parse import urlsplit

from harness.host import BATON
from harness.secret import authorization

from . import editions
from .traffic import SHAPES, Traffic

MOST_UNANSWERED = 20_000
TIMEOUT_SECONDS = 150
FAILURES = (OSError, EOFError, ValueError, IndexError, asyncio.TimeoutError)


def compile_editions(folder, count):
    for edition in range(1, count + 1):
        jar = folder / f"edition-{edition}.jar"
        if not jar.exists():
            sources = editions.deployed(folder / f"edition-{edition}", edition)
            subprocess.run([BATON, "compile", sources, "-o", jar], check=True, stdout=subprocess.DEVNULL)


async def exchange(url, verb, path, body=b"", header="", seconds=8):
    async def talk():
        address = urlsplit(url)
        reader, writer = await asyncio.open_connection(address.hostname, address.port)
        try:
            writer.write(f"{verb} {path} HTTP/1.1\r\nHost: {address.netloc}\r\n{header}"
                         f"Content-Length: {len(body)}\r\n\r\n".encode() + body)
            head = (await reader.readuntil(b"\r\n\r\n")).lower()
            length = int(head.split(b"content-length:")[1].split()[0])
            return int(head.split()[1]), json.loads(await reader.readexactly(length))
        finally:
            writer.close()

    try:
        return await asyncio.wait_for(talk(), seconds)
    except FAILURES as failure:
        return 0, repr(failure)


class Client:
    def __init__(self, flags, history):
        self.flags, self.history, self.rng = flags, history, random.Random(flags.seed)
        self.tasks, self.unanswered, self.old, self.rejected = set(), 0, [], []

    def note(self, **fields):
        self.history.write(json.dumps(fields) + "\n")

    def spawn(self, job):
        task = asyncio.create_task(job)
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)

    async def attempt(self, via, requests):
        """Returns the requests that still have no final answer."""
        url, first, sent = self.rng.choice(self.flags.urls), requests[0], time.monotonic_ns()
        if via == "LOOKUP":
            http, body = await exchange(url, "GET", f"/v1/requests/{first['id']}")
        elif via == "CALL":
            path = "/".join(first[part] for part in ("class", "key", "method") if part in first)
            http, body = await exchange(url, "POST", f"/v1/call/{path}", json.dumps(first["args"]).encode(),
                                        f"Idempotency-Key: {first['id']}\r\n")
        else:
            http, body = await exchange(url, "POST", "/v1/batch", json.dumps(requests).encode())
        replies = body if isinstance(body, list) else [body if http else {"failure": body}] * len(requests)
        self.note(ids=[request["id"] for request in requests], via=via, url=url, sent=sent,
                  received=time.monotonic_ns(), http=http, replies=replies)
        statuses = [(request, reply.get("status")) for request, reply in zip(requests, replies, strict=True)]
        if via != "LOOKUP":
            self.rejected += [request for request, status in statuses if status == "rejected"]
        return [request for request, status in statuses if status not in ("committed", "aborted", "rejected")]

    async def insist(self, requests, via=None):
        count, deadline = len(requests), time.monotonic() + TIMEOUT_SECONDS
        self.unanswered += count
        while time.monotonic() < deadline:
            requests = await self.attempt(via or ("CALL" if len(requests) == 1 else "BATCH"), requests)
            if not requests:
                break
            await asyncio.sleep(0.15)
        self.unanswered -= count

    def submit(self, requests):
        self.note(requests=requests)
        self.spawn(self.insist(requests))
        twins = [request for request in requests if self.rng.random() < 0.02]
        self.old += [request for request in requests if self.rng.random() < 0.05
                     or request["method"] in editions.PARITY_OF]
        if self.old:
            twins += self.rng.choices(self.old, k=1 + len(requests) // 40)
            if self.rng.random() < 0.2:
                self.spawn(self.insist([self.rng.choice(self.old)], "LOOKUP"))
        if twins:
            self.spawn(self.insist(twins))

    async def drain(self):
        while self.tasks:
            await asyncio.gather(*self.tasks)

    async def phase(self, requests, send):
        for start in range(0, len(requests), 500):
            send(requests[start:start + 500])
            if self.unanswered > 2000 or start % 4000 == 3500:
                await self.drain()
        await self.drain()

    async def deploy_in_turn(self):
        for edition in range(2, self.flags.editions + 1):
            await asyncio.sleep(self.flags.deploy_seconds)
            jar, sent = (self.flags.dir / f"edition-{edition}.jar").read_bytes(), time.monotonic_ns()
            http = 0
            while http != 200 and time.monotonic_ns() - sent < TIMEOUT_SECONDS * 1e9:
                url = self.rng.choice(self.flags.urls)
                header = "".join(f"{name}: {value}\r\n" for name, value in (await asyncio.to_thread(authorization, url)).items())
                http, body = await exchange(url, "POST", "/v1/admin/deploy?replaces=any", jar, header, 40)
                self.note(deploy=edition, sent=sent, received=time.monotonic_ns(), http=http, body=body)
                await asyncio.sleep(0.3)

    async def load(self, traffic):
        self.note(loading=time.monotonic_ns(), epoch=time.time())
        print("loading", flush=True)
        self.spawn(self.deploy_in_turn())
        end, shapes = time.monotonic() + self.flags.seconds, []
        while time.monotonic() < end and not (self.flags.dir / "stop").exists():
            shapes = shapes or self.rng.sample(self.flags.shapes, len(self.flags.shapes))
            traffic.change(shapes[-1])
            self.note(shape=shapes.pop(), at=time.monotonic_ns())
            due = time.monotonic()
            until = due + self.flags.shape_seconds * self.rng.uniform(0.4, 1.6)
            while due < until:
                size = 1 if traffic.pace < 0.1 else self.rng.choice((1, 20, 100, 200, 400))
                if self.unanswered < MOST_UNANSWERED:
                    self.submit([traffic.next() for _ in range(size)])
                due += size / (self.flags.rate * traffic.pace)
                await asyncio.sleep(max(0, due - time.monotonic()))
        self.note(loaded=time.monotonic_ns())
        await self.drain()

    async def run(self):
        traffic = Traffic(self.flags.seed)
        for requests in traffic.opening():
            await self.phase(requests, self.submit)
        await self.load(traffic)
        # A rejected request is asked again, since an earlier attempt may have been in doubt.
        await self.phase(self.old + self.rejected, lambda some: self.spawn(self.insist(some)))
        await self.phase(traffic.closing(), self.submit)


def add_flags(parser):
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rate", type=int, default=5000, help="requests a second")
    parser.add_argument("--editions", type=int, default=6)
    parser.add_argument("--deploy-seconds", type=float, default=20, help="between one deploy and the next")
    parser.add_argument("--shape-seconds", type=float, default=6, help="how long a shape lasts, on average")
    parser.add_argument("--shapes", type=lambda text: text.split(","), default=list(SHAPES))


def drive(flags):
    with open(flags.dir / "history.ndjson", "w") as history:
        asyncio.run(Client(flags, history).run())
