"""The hostel's clients, the receiver of its effects, and a follower of the feed. They judge nothing, and record all that they see."""
import http.client
import itertools
import json
import random
import threading
import time
import urllib.request
from collections import deque
from collections.abc import Iterator
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from harness.secret import authorization
from pending.client import call

Json = dict[str, Any]

CLERKS = [f"c{number}" for number in range(8)]
GROUPS = [f"s{number}" for number in range(40)]
FIRST_GUESTS, EMAILS, KEYS = 5_000, 40_000, 200_000
BATCH, TIDE_SECONDS = 50, 25
NO_ANSWER = (OSError, http.client.HTTPException, ValueError)


class Record:
    def __init__(self, file: Path) -> None:
        self.file, self.lock = file.open("w"), threading.Lock()

    def add(self, *lines: Json) -> None:
        text = "".join(json.dumps(line) + "\n" for line in lines)
        with self.lock:
            self.file.write(text)
            self.file.flush()


def receive_effects(record: Record, port: int) -> None:
    """One delivery in ten fails. Each of the others gets a new answer, so a run that took two would show it."""
    class Handler(BaseHTTPRequestHandler):
        protocol_version, wbufsize = "HTTP/1.1", -1

        def do_POST(self) -> None:
            with suppress(*NO_ANSWER):
                event = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                answer = random.randrange(10**6) if random.random() < 0.9 else None
                record.add({"kind": "delivery", "event": event, "answer": answer})
                body = json.dumps(answer).encode()
                self.wfile.write(b"HTTP/1.1 %d -\r\nContent-Length: %d\r\n\r\n%s" % (503 if answer is None else 200, len(body), body))

    class Server(ThreadingHTTPServer):
        request_queue_size = 4096

        def handle_error(self, *_: object) -> None:
            """Workers are killed in the middle of their deliveries."""

    threading.Thread(target=Server(("127.0.0.1", port), Handler).serve_forever, daemon=True).start()


class Follower:
    """Records the feed one whole stretch at a time, and resumes at any worker."""

    def __init__(self, record: Record, urls: list[str]) -> None:
        self.record, self.urls, self.mark, self.through = record, urls, "-1", -1
        threading.Thread(target=self.follow, daemon=True).start()

    def follow(self) -> None:
        while True:
            url = random.choice(self.urls)
            request = urllib.request.Request(f"{url}/v1/admin/feed?after={self.mark}", headers=authorization(url))
            with suppress(*NO_ANSWER), urllib.request.urlopen(request, timeout=6) as feed:
                lines = []
                for line in map(json.loads, feed):
                    lines.append(line)
                    if line["kind"] == "mark":
                        self.record.add(*lines)
                        self.mark, self.through, lines = line["mark"], line["through"], []
            time.sleep(0.2)


class Client:
    """Sends each call under one ID, to any worker, until it has a final reply."""

    def __init__(self, record: Record, urls: list[str]) -> None:
        self.record, self.urls = record, urls

    @staticmethod
    def exchange(url: str, path: str, body: str | None, request_id: str = "") -> tuple[int, Any]:
        headers = ({"Idempotency-Key": request_id} if request_id else {}) | (authorization(url) if "/admin/" in path else {})
        connection = http.client.HTTPConnection(url.removeprefix("http://"), timeout=5)
        try:
            connection.request("GET" if body is None else "POST", path, body, headers)
            response = connection.getresponse()
            # A worker that restarts has a new secret.
            return (503, None) if response.status == 401 and "/admin/" in path else (response.status, json.load(response))
        except NO_ANSWER:
            return 503, None
        finally:
            connection.close()

    def note(self, sent: float, pairs: list[tuple[Json, Json]], **more: object) -> None:
        now = time.time()
        self.record.add(*({"kind": "call", "call": request, "reply": reply, "sent": sent, "answered": now} | more
                          for request, reply in pairs))

    def send(self, calls: list[Json]) -> list[Json]:
        sent, replies = time.time(), dict[str, Json]()
        while left := [request for request in calls if request["id"] not in replies]:
            status, body = self.exchange(random.choice(self.urls), "/v1/batch", json.dumps(left))
            answers = body if status == 200 else [] if status == 503 else [body] * len(left)
            final = [(request, reply) for request, reply in zip(left, answers) if reply["status"] != "retry"]
            self.note(sent, final)
            replies |= {request["id"]: reply for request, reply in final}
            time.sleep(0.05 if len(final) < len(left) else 0)
        return [replies[request["id"]] for request in calls]

    def use_route(self, request: Json, path: str, body: str | None) -> None:
        sent = last_sent = time.time()
        while (answer := self.exchange(url := random.choice(self.urls), path, body, request["id"]))[0] == 503:
            time.sleep(0.05)
            last_sent = time.time()
        self.note(sent, [(request, answer[1] | {"code": answer[0]})], url=url, last_sent=last_sent)

    def watch(self, key: str, seconds: int) -> None:
        self.use_route(call("Booking.status", key=key) | {"wait": seconds}, f"/v1/runs/Booking/{key}?wait={seconds}", None)

    def cancel(self, key: str, force: bool) -> None:
        path = f"/v1/admin/runs/Booking/{key}/cancel{'?force' if force else ''}"
        self.use_route(call("Booking.force" if force else "Booking.cancel", key=key), path, "")

    def read_group(self, group: str) -> None:
        cursor = None
        while cursor := self.send([call("Shelves.page", group, None, None, False, 1000, cursor)])[0]["result"]["next"]:
            pass


class Traffic:
    """A few groups and clerks are far busier than the rest. The groups grow and shrink in tides, so nodes split and are emptied."""

    def __init__(self, client: Client, seed: int) -> None:
        self.client, self.seed, self.numbers = client, seed, itertools.count(FIRST_GUESTS)
        self.guests = [f"g{number}" for number in range(FIRST_GUESTS)]
        self.bookings = deque(["none"], maxlen=800)
        self.entries = deque([("s0", "0")], maxlen=2_000)
        self.must_stop = threading.Event()

    def populate(self) -> None:
        self.client.send([call("Clerk.hire", clerk) for clerk in CLERKS])
        for calls in self.in_batches([call("Guest.join", guest, f"e{guest[1:]}") for guest in self.guests]):
            self.client.send(calls)

    def read_back(self) -> None:
        for calls in self.in_batches([*(call("Guest.view", key=guest) for guest in self.guests),
                                      *(call("Guest.withEmail", f"e{number}") for number in range(EMAILS)),
                                      *(call("Clerk.tally", key=clerk) for clerk in CLERKS)]):
            self.client.send(calls)
        for group in *GROUPS, *CLERKS, "roll":
            self.client.read_group(group)

    @staticmethod
    def in_batches(calls: list[Json]) -> Iterator[list[Json]]:
        return (calls[first:first + 500] for first in range(0, len(calls), 500))

    def send_batches(self, lane: int) -> None:
        rng, follow_ups = random.Random(f"{self.seed}.{lane}"), list[Json]()
        while not self.must_stop.wait(0.02):
            calls, follow_ups = [*follow_ups, *(self.draw(rng) for _ in range(BATCH))], []
            for request, reply in zip(calls, self.client.send(calls)):
                method, arguments = request["method"], request["args"]
                if method == "open":
                    self.bookings.append(arguments[0])
                elif method == "put":
                    self.entries.append(arguments[:2])
                elif method == "join" and reply["status"] == "committed":
                    self.guests.append(arguments[0])
                elif method == "page" and (cursor := reply.get("result", {}).get("next")) and rng.random() < 0.6:
                    follow_ups.append(call("Shelves.page", *arguments[:-1], cursor))
                if "position" in reply and rng.random() < 0.03:
                    follow_ups.append(request)

    def use_routes(self, lane: int) -> None:
        rng = random.Random(f"{self.seed}.routes.{lane}")
        while not self.must_stop.wait(0.01):
            key, draw = rng.choice(self.bookings), rng.random()
            if draw < 0.2:
                self.client.cancel(key, force=draw < 0.1)
            else:
                self.client.watch(key, seconds=2 if draw > 0.99 else 0)

    def draw(self, rng: random.Random) -> Json:
        def skewed(names: list[str]) -> str:
            return names[int(len(names) * rng.random() ** 4)]

        def key() -> str:
            number, word = rng.randrange(KEYS), f"w{rng.randrange(2_000)}"
            return rng.choice([str(number), str(number), word, f"{number // 100 * 100}/{word}"])

        def span() -> tuple[str | None, str | None, bool]:
            start = rng.randrange(KEYS)
            before = str(start + rng.randrange(KEYS // 10))
            return rng.choice([None, str(start), f"{start}/w5"]), rng.choice([None, before, "w7"]), rng.random() < 0.5

        group, email = skewed(GROUPS), f"e{int(EMAILS * rng.random() ** 2)}"
        booking, aborts = rng.choice(self.bookings), rng.random() < 0.2
        most_taken = 1000 if time.time() // TIDE_SECONDS % 3 == 0 else 20
        choices = [
            (10, lambda: call("Booking.open", f"b{next(self.numbers)}", skewed(CLERKS), rng.randrange(2_000), rng.randrange(8_000))),
            (12, lambda: call("Booking.sign", f"n{rng.randrange(1000)}", key=booking)),
            (2, lambda: call("Booking.cancel", key=booking)),
            (1, lambda: call("Clerk.tally", key=skewed(CLERKS))),
            (2, lambda: call("Guest.join", f"g{next(self.numbers)}", email)),
            (15, lambda: call("Guest.changeEmail", email, key=skewed(self.guests))),
            (10, lambda: call("Guest.withEmail", email)),
            (25, lambda: call("Shelves.put", group, key(), f"t{rng.randrange(1000)}")),
            (10, lambda: call("Shelves.remove", *rng.choice(self.entries))),
            (0.5, lambda: call("Shelves.fill", group, rng.randrange(KEYS), rng.randint(1, 300), rng.randint(1, 9), aborts)),
            (2, lambda: call("Shelves.take", group, *span(), rng.randint(1, most_taken), aborts)),
            (4, lambda: call("Shelves.page", group, *span(), rng.choice([1, 5, 20, 20, 150]), None))]
        request: Json = rng.choices([make for _, make in choices], [weight for weight, _ in choices])[0]()
        return request
