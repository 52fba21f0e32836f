#!/usr/bin/env python3
"""Holds and pays for Kestrel's seats while nodes fail and the payment server misbehaves, and then audits.

Every hold must end as an order or be released, every charge must have an order or a refund, no effect may have been sent
for a transaction that did not count, and no deleted reservation may come back.
"""
import argparse
import base64
import os
import random
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from collections import Counter

from cluster import HOME, KESTREL, Cluster, call, open_events

EVENTS, SECTIONS, SEATS_IN_A_SECTION = 4, 200, 500


class Shoppers:
    def __init__(self, cluster, count):
        self.cluster, self.is_open, self.reserved, self.paid = cluster, True, [], {}
        self.threads = [threading.Thread(target=self.shop, daemon=True) for _ in range(count)]
        for thread in self.threads:
            thread.start()

    def shop(self):
        while self.is_open:
            replies = self.cluster.insist([call("Reservation.reserveFor", f"e{random.randrange(EVENTS)}", random.randint(1, 4),
                                                f"PT{random.uniform(0.3, 8):.3f}S") for _ in range(20)])
            keys = [reply["result"] for reply in replies if reply["status"] == "committed"]
            self.reserved += keys
            for _ in range(2):
                time.sleep(random.uniform(0, 0.4))
                calls = [call("Reservation.pay", random.choice(["tok", "tok", "bad"]), key=key) for key in keys if random.random() < 0.6]
                for sent, reply in zip(calls, self.cluster.insist(calls)):
                    if reply["status"] == "committed":
                        self.paid[reply["time"], reply["position"]] = (sent["key"], sent["args"][0])

    def stop(self):
        self.is_open = False
        for thread in self.threads:
            thread.join()


def inflict_faults(cluster, old_disk):
    def worker():
        return random.choice(cluster.nodes("worker"))

    def kill():
        cluster.kill([worker()])

    def keep_a_disk():
        cluster.kill(cluster.nodes("worker")[:1])
        subprocess.run(["cp", "-a", cluster.nodes("worker")[0]["data"], old_disk], check=True)

    def wipe():
        node = worker()
        cluster.kill([node])
        shutil.rmtree(node["data"])

    def freeze():
        node = worker()
        os.kill(node["pid"], signal.SIGSTOP)
        time.sleep(5)
        os.kill(node["pid"], signal.SIGCONT)

    def freeze_the_log():
        nodes = cluster.nodes("log")
        for action in (signal.SIGSTOP, signal.SIGCONT):
            for node in nodes:
                os.kill(node["pid"], action)
            if action == signal.SIGSTOP:  # Whatever has run by now does not count, and dies with its worker.
                time.sleep(1)
                cluster.kill(cluster.nodes("worker"))

    def kill_a_log_node():
        cluster.kill([random.choice(cluster.nodes("log"))])

    def blackout():
        cluster.kill(cluster.nodes())

    for fault in (keep_a_disk, kill, wipe, freeze, freeze_the_log, kill_a_log_node, blackout):
        time.sleep(4)
        print(time.strftime("%X"), fault.__name__.replace("_", " "), flush=True)
        fault()
        cluster.up()


def audit(cluster, shoppers, books):
    still_there = [reply for reply in cluster.ask([call("Reservation.pay", "tok", key=key) for key in shoppers.reserved])
                   if reply.get("error", {}).get("type") != "baton.NotFound"]
    assert not still_there, f"{len(still_there)} reservations still exist, such as {still_there[0]}"
    views = cluster.ask([call("CardOrder.view", key=key) for key in shoppers.reserved])
    orders = {key: reply["result"] for key, reply in zip(shoppers.reserved, views) if reply["status"] == "committed"}

    sections = [f"e{event}.{number}" for event in range(EVENTS) for number in range(SECTIONS)]
    held = {(section, seat): holder for section, reply in zip(sections, cluster.ask([call("Section.holders", key=key) for key in sections]))
            for seat, holder in enumerate(reply["result"]) if holder}
    sold = [((f"{order['event']}.{order['hold']['section']}", seat), key) for key, order in orders.items() for seat in order["hold"]["seats"]]
    assert len(sold) == len(held) and dict(sold) == held, "the held seats are not exactly those of the orders"
    left = sum(reply["result"] for reply in cluster.ask([call("Event.seatsLeft", key=f"e{event}") for event in range(EVENTS)]))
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


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--port", type=int, default=8080, help="the first of 1,000")
    port = parser.parse_args().port
    payments_port = port + 900
    with tempfile.TemporaryDirectory() as scratch:
        secret, old_disk = f"{scratch}/secret", f"{scratch}/old-disk"
        with open(secret, "wb") as file:
            file.write(b"whsec_" + base64.b64encode(os.urandom(32)))
        payments = subprocess.Popen([HOME / "examples/kestrel/payments/server.py", f"--port={payments_port}", f"--secret-file={secret}",
                                     f"--baton=http://127.0.0.1:{port}", "--trouble=0.2"])
        flags = [f"--effect={name}=http://127.0.0.1:{payments_port}/{name.lower()}" for name in ("Charge", "Refund")]
        try:
            with Cluster(KESTREL, port, 3, 1500, [*flags, f"--effect-secret-file={secret}"]) as cluster:
                open_events(cluster, EVENTS, SECTIONS)
                shoppers = Shoppers(cluster, 8)
                inflict_faults(cluster, old_disk)
                shoppers.stop()
                time.sleep(9)  # The longest hold.
                while cluster.pending():
                    time.sleep(1)
                audit(cluster, shoppers, cluster.get(payments_port, "/books"))
                print("one worker gets back an old disk, and the others lose theirs", flush=True)
                workers = cluster.nodes("worker")
                cluster.kill(workers)
                for node in workers:
                    shutil.rmtree(node["data"])
                shutil.move(old_disk, workers[0]["data"])
                cluster.up()
                time.sleep(2)  # For any timer or effect that has come back.
                audit(cluster, shoppers, cluster.get(payments_port, "/books"))
        finally:
            payments.kill()


main()
