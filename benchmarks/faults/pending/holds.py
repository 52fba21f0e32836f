"""Kestrel's holds and payments, with a payment server that misbehaves.

Every hold must end as an order or be released, every charge must have an order or a refund, no effect may have been sent
for a transaction that did not count, and no deleted reservation may come back. Then `baton faults check` replays every request, wake
and answer on the uncompiled classes, and holds what the payment server saw against that run.
"""
import base64
import json
import os
import random
import shutil
import subprocess
import threading
import time
from collections import Counter

from harness.cluster import compiled
from harness.host import BATON, HOME, KESTREL, say
from harness.trial import Application

from .client import Client, call, get, open_events

EVENTS, SECTIONS, SEATS_IN_A_SECTION = 4, 200, 500
LONGEST_HOLD_SECONDS = 8
TIMEOUT_SECONDS = 600  # Twice the longest backoff.


class Shoppers:
    def __init__(self, client, count):
        self.client, self.is_open, self.reserved, self.paid = client, True, [], {}
        self.threads = [threading.Thread(target=self.shop, daemon=True) for _ in range(count)]
        for thread in self.threads:
            thread.start()

    def shop(self):
        while self.is_open:
            replies = self.client.insist([call("Reservation.reserveFor", f"e{random.randrange(EVENTS)}", random.randint(1, 4),
                                                f"PT{random.uniform(0.3, LONGEST_HOLD_SECONDS):.3f}S") for _ in range(20)])
            keys = [reply["result"] for reply in replies if reply["status"] == "committed"]
            self.reserved += keys
            for _ in range(2):
                time.sleep(random.uniform(0, 0.4))
                calls = [call("Reservation.pay", random.choice(["tok", "tok", "bad"]), key=key) for key in keys if random.random() < 0.6]
                for sent, reply in zip(calls, self.client.insist(calls)):
                    if reply["status"] == "committed":
                        self.paid[reply["time"], reply["position"]] = (sent["key"], sent["args"][0])

    def stop(self):
        self.is_open = False
        for thread in self.threads:
            thread.join()


def audit(client, shoppers, books):
    still_there = [reply for reply in client.ask([call("Reservation.pay", "tok", key=key) for key in shoppers.reserved])
                   if reply.get("error", {}).get("type") != "baton.NotFound"]
    assert not still_there, f"{len(still_there)} reservations still exist, such as {still_there[0]}"
    views = client.ask([call("CardOrder.view", key=key) for key in shoppers.reserved])
    orders = {key: reply["result"] for key, reply in zip(shoppers.reserved, views) if reply["status"] == "committed"}

    sections = [f"e{event}.{number}" for event in range(EVENTS) for number in range(SECTIONS)]
    held = {(section, seat): holder for section, reply in zip(sections, client.ask([call("Section.holders", key=key) for key in sections]))
            for seat, holder in enumerate(reply["result"]) if holder}
    sold = [((f"{order['event']}.{order['hold']['section']}", seat), key) for key, order in orders.items() for seat in order["hold"]["seats"]]
    assert len(sold) == len(held) and dict(sold) == held, "the held seats are not exactly those of the orders"
    left = sum(reply["result"] for reply in client.ask([call("Event.seatsLeft", key=f"e{event}") for event in range(EVENTS)]))
    assert left + len(sold) == EVENTS * SECTIONS * SEATS_IN_A_SECTION, "seats were lost or released twice"

    assert not any("changed" in entry for entry in books), "two deliveries of one effect differed"
    charges = [entry for entry in books if entry["event"]["type"] == "Charge"]
    asked = {tuple(map(int, entry["event"]["id"].split("-")[:2])): (entry["event"]["data"]["of"], entry["event"]["data"]["card"]) for entry in charges}
    assert len(asked) == len(charges) and asked == shoppers.paid, "the charges are not exactly those of the committed payments"
    taken = Counter((entry["event"]["data"]["of"], entry["answer"]["ref"]) for entry in charges if entry["answer"]["ok"])
    refunds = Counter((entry["event"]["data"]["of"], entry["event"]["data"]["ref"]) for entry in books if entry["event"]["type"] == "Refund")
    assert taken == refunds + Counter((key, order["paymentRef"]) for key, order in orders.items()), "a charge has not exactly one order or refund"
    print(f"{len(shoppers.reserved)} holds, {len(charges)} charges, {taken.total()} taken = {len(orders)} orders + {refunds.total()} refunds; "
          f"{sum(entry['deliveries'] > 1 for entry in books)} effects were delivered more than once: all agree", flush=True)


def await_quiet(client):
    time.sleep(LONGEST_HOLD_SECONDS + 1)
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while pending := client.pending():
        assert time.monotonic() < deadline, f"still pending: {pending[0]}"
        time.sleep(1)


class Recorder:
    """Records the replies and the feed from the client's first request on."""

    def __init__(self, client):
        self.client, self.lines = client, []
        client.history = self.lines
        self.feed = subprocess.Popen([BATON, "feed", "--url", ",".join(client.urls), "--after=-1", "--only=wake,answer",
                                      f"--timeout={TIMEOUT_SECONDS}"], stdout=subprocess.PIPE)
        self.mark = -1
        threading.Thread(target=self.follow, daemon=True).start()

    def follow(self):
        for line in map(json.loads, self.feed.stdout):
            self.lines.append(line)
            self.mark = line.get("through", self.mark)

    def write(self, books, history, last_call):
        """Call it once nothing is pending."""
        last = self.client.insist([last_call])[0]["position"]
        while self.mark < last:
            assert self.feed.poll() is None, "the feed has ended"
            time.sleep(0.2)
        deliveries = [{"kind": "delivery", "event": entry["event"], "answer": entry.get("answer")} for entry in books]
        with open(history, "w") as file:
            file.writelines(json.dumps(line) + "\n" for line in [*self.lines, *deliveries, {"kind": "settled", "position": last}])


class Holds(Application):
    def __init__(self, flags, between_audits=None):
        self.flags, self.between_audits, self.history = flags, between_audits, flags.dir / "history.ndjson"
        self.secret, self.payments_port, self.objection = flags.dir / "secret", flags.port + 900, None
        self.payments = flags.payments or f"http://127.0.0.1:{self.payments_port}"
        self.sources = shutil.copytree(KESTREL, flags.dir / "sources")
        shutil.copy(HOME / "benchmarks/faults/pending/timed/Reservation.java", self.sources / "kestrel")

    def prepare(self):
        self.secret.write_bytes(b"whsec_" + base64.b64encode(os.urandom(32)))
        effects = [f"--effect={name}={self.payments}/{name.lower()}" for name in ("Charge", "Refund")]
        return {"app": compiled(self.sources, self.flags.dir), "worker_flags": [*effects, f"--effect-secret-file={self.secret}"]}

    def begin(self, cluster, cleanup):
        server = subprocess.Popen([HOME / "examples/kestrel/payments/server.py", f"--port={self.payments_port}",
                                   f"--secret-file={self.secret}", f"--baton={cluster.urls[0]}", "--trouble=0.2",
                                   f"--token-file={cluster.workers[0].data}/baton-admin-token"])
        cleanup.callback(server.kill)
        self.sell(cluster.urls, cleanup)

    def sell(self, urls, cleanup):
        self.client = Client(urls)
        self.recorder = Recorder(self.client)
        cleanup.callback(self.recorder.feed.terminate)
        open_events(self.client, EVENTS, SECTIONS)
        self.shoppers = Shoppers(self.client, self.flags.shoppers)
        say("selling")

    def end(self):
        say("waiting for the last holds and effects")
        self.shoppers.stop()
        await_quiet(self.client)
        try:
            audit(self.client, self.shoppers, get(f"{self.payments}/books"))
            if self.between_audits:
                self.between_audits()
                audit(self.client, self.shoppers, get(f"{self.payments}/books"))
        except AssertionError as objection:  # The serial run may still say where it went wrong.
            self.objection = objection
            say(f"FAILED: {objection}")
        self.recorder.write(get(f"{self.payments}/books"), self.history, call("Event.seatsLeft", key="e0"))

    def passes(self):
        is_serial = subprocess.run([BATON, "faults", "check", self.sources, "--history", self.history]).returncode == 0
        return is_serial and not self.objection
