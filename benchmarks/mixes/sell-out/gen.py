#!/usr/bin/env python3
"""Stadiums of 80,000 seats open one after another, and each sells out at once.

For each sale there are 20 unlogged reads of the seats left, and 5 checkouts that come too late. All of them go to the stadium that opened
last, so its sales come in the first sixth of its turn. A turn is about 520,000 requests. A smaller count gets one smaller stadium.
"""
import pathlib
import random
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from onsale.gen import LOAD, OPEN, SEATS_PER_ORDER, SECTION_SEATS, open_buyers, open_sections, read_back  # noqa: E402
from traffic import emit, options  # noqa: E402

STADIUM_SECTIONS = 160
READS_PER_SALE = 20
REFUSALS_PER_SALE = 5
DECLINED_PER_SALE = 0.06  # buyers with an empty wallet, or at their limit, who come while there are seats
CHECKOUTS_PER_SALE = 1 + DECLINED_PER_SALE + REFUSALS_PER_SALE
REQUESTS_PER_SALE = CHECKOUTS_PER_SALE + READS_PER_SALE
REQUESTS_PER_SECTION = REQUESTS_PER_SALE * SECTION_SEATS / SEATS_PER_ORDER


def load(rng: random.Random, count: int, stadiums: list[str], turn: int, wallets: list[int]) -> set[tuple[int, int]]:
    """Returns the (buyer, wallet index) pairs that the load touched."""
    touched = set()
    for number in range(count):
        stadium = stadiums[number // turn]
        if rng.random() < READS_PER_SALE / REQUESTS_PER_SALE:
            emit(LOAD, "Event.availability", key=stadium)
        else:
            buyer = rng.randrange(len(wallets))
            index = rng.randrange(wallets[buyer])
            touched.add((buyer, index))
            emit(LOAD, "Checkout.checkout", f"b{buyer}", index, stadium, SEATS_PER_ORDER)
    return touched


def main(rng: random.Random, count: int) -> None:
    sections = max(1, min(STADIUM_SECTIONS, int(count / REQUESTS_PER_SECTION)))
    turn = round(sections * REQUESTS_PER_SECTION)
    stadiums = {f"stadium{number}": sections for number in range(-(-count // turn))}
    for stadium in stadiums:
        emit(OPEN, "Setup.event", stadium, sections)
    wallets = open_buyers(rng, int(count * CHECKOUTS_PER_SALE / REQUESTS_PER_SALE))
    open_sections(stadiums)
    read_back(stadiums, str, load(rng, count, list(stadiums), turn, wallets))


if __name__ == "__main__":
    main(*options(__doc__))
