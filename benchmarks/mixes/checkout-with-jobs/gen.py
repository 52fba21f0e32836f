#!/usr/bin/env python3
"""Plain checkouts, 30% of them for one event, and each second two long jobs in calls of their own.

A report makes 1,000 calls to computed keys: 100 events and their promoters' wallets, the hot ones
among them, and 800 buyers' wallets. Half a second later, a forecast reads the hot event and computes
for 30 million loop turns. There are jobs for ten minutes, and those that are not reached are left out.

Run it at a steady --rate, with and without --no-timed, and compare the p99 of Event.checkout. No
checkout shares a call with a job, so any difference is what the jobs cost the other requests.
"""
import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from traffic import LOAD, OPEN, READ_BACK, emit, options, ranges

EVENTS, HOT_SHARE, SECONDS = 200, 0.30, 600
REPORT_EVENTS, REPORT_WALLETS = 100, 800
TRIALS, VISITS = 30_000, 1_000


def main(rng, count):
    wallets = max(10_000, count // 4)
    for event in range(EVENTS):
        emit(OPEN, "Event.open", f"e{event}", 4 * count, rng.randint(30, 120) * 100)
    for first, last in ranges(wallets, 250):
        emit(OPEN, "Wallet.open", first, last, 5_000 if first // 250 % 25 == 24 else 1_000_000)
    for second in range(SECONDS):
        first = rng.randrange(wallets - REPORT_WALLETS)
        emit(LOAD, "Office.report", REPORT_EVENTS, first, first + REPORT_WALLETS, at=second)
        emit(LOAD, "Office.forecast", "e0", TRIALS, VISITS, rng.getrandbits(32), at=second + 0.5)
    for _ in range(count):
        event = 0 if rng.random() < HOT_SHARE else rng.randrange(1, EVENTS)
        emit(LOAD, "Event.checkout", f"w{rng.randrange(wallets)}", f"e{event}", rng.randint(1, 4))
    for event in range(EVENTS):
        emit(READ_BACK, "Event.seatsLeft", key=f"e{event}")
        emit(READ_BACK, "Wallet.balance", key=f"e{event}.promoter")
    for first, last in ranges(wallets, 20):
        emit(READ_BACK, "Office.report", 0, first, last)


if __name__ == "__main__":
    main(*options(__doc__))
