#!/usr/bin/env python3
"""Stamps on random tickets, and among every 5,000 requests one draw of 1,000 winners.

It is hard because each winner depends on the stamps of the one before, and the first on the last
draw. One stamp on any of those tickets changes all the later winners. So a draw cannot be tried out
ahead of its turn, and in its turn it makes 1,000 calls, one after another.
"""
import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from traffic import LOAD, OPEN, READ_BACK, emit, options, ranges

PERIOD, WINNERS = 5_000, 1_000


def main(rng, count):
    tickets = max(count, 10 * WINNERS)
    emit(OPEN, "GrandDraw.open", tickets)
    for first, last in ranges(tickets, 20):
        emit(OPEN, "Ticket.print", first, last)
    for first, last in ranges(count, PERIOD):
        draw = rng.randrange(first, last)
        for number in range(first, last):
            if number == draw:
                emit(LOAD, "GrandDraw.draw", WINNERS, rng.randint(1, 999), key="grand")
            else:
                emit(LOAD, "Ticket.stamp", rng.randint(1, 999), key=f"t{rng.randrange(tickets)}")
    emit(READ_BACK, "GrandDraw.draw", 1, 1, key="grand")
    for ticket in range(0, tickets, 10):
        emit(READ_BACK, "Ticket.stamp", 0, key=f"t{ticket}")


if __name__ == "__main__":
    main(*options(__doc__))
