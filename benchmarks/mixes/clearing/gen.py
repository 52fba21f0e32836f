#!/usr/bin/env python3
"""Payments among 40 banks, which keep so little cash that a payer must often borrow first.

A bank that is short asks its three lenders in turn. A bank that is paid repays its oldest loans at
once. One request in twenty reads a bank's position, and one in 500 adds up the whole system.

It is hard because every request writes at least two of only 40 objects, so nearly all pairs of
neighbouring requests are linked by conflicts. No object is hot enough to stand out, the banks are
met in every order, and balances decide which further banks a payment touches, and whether it commits.
"""
import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from traffic import LOAD, OPEN, READ_BACK, emit, options

BANKS, CASH = 40, 200_000


def main(rng, count):
    for bank in range(BANKS):
        lenders = rng.sample([f"bank{other}" for other in range(BANKS) if other != bank], 3)
        emit(OPEN, "Bank.open", f"bank{bank}", CASH, lenders)
    for _ in range(count):
        payer, payee = (f"bank{bank}" for bank in rng.sample(range(BANKS), 2))
        roll = rng.random()
        if roll < 0.948:
            emit(LOAD, "Bank.pay", payee, 1 + int(rng.expovariate(4 / CASH)), key=payer)
        elif roll < 0.998:
            emit(LOAD, "Bank.position", key=payer)
        else:
            emit(LOAD, "Bank.totals", BANKS)
    for bank in range(BANKS):
        emit(READ_BACK, "Bank.position", key=f"bank{bank}")


if __name__ == "__main__":
    main(*options(__doc__))
