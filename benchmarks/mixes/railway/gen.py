#!/usr/bin/env python3
"""A railway: a journey reserves 3 to 14 legs in a loop, and pays the operator of each as it goes.

Four journeys in five leave their branch line to cross up to four of eight trunk legs, in either
direction. Five operators own all the legs. A fare rises as its leg fills, and the traveller pays
last, so a journey can fail after all its legs. Some journeys are priced first, and some refunded.

It is hard because each turn of the loop goes from a cold leg to a hot operator and back, and journeys
meet the same hot objects many times, in opposite orders. No object is visited just once, at the end.
"""
import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from traffic import LOAD, OPEN, READ_BACK, emit, options, ranges

TRUNK_LEGS, OPERATORS, BRANCH_LEGS = 8, 5, 10


def branch(rng, lines):
    """Returns the legs from a station of some branch line to the trunk."""
    line = rng.randrange(lines)
    return [f"b{line}.{leg}" for leg in reversed(range(rng.randint(1, BRANCH_LEGS // 2)))]


def route(rng, lines):
    if rng.random() < 0.2:
        line, first = rng.randrange(lines), rng.randrange(BRANCH_LEGS - 3)
        return [f"b{line}.{leg}" for leg in range(first, rng.randint(first + 3, BRANCH_LEGS))]
    length = rng.randint(1, 4)
    first = rng.randint(0, TRUNK_LEGS - length)
    trunk = [f"trunk.{leg}" for leg in range(first, first + length)]
    return branch(rng, lines) + trunk[::rng.choice((1, -1))] + branch(rng, lines)[::-1]


def main(rng, count):
    lines, travellers = max(50, count // 200), max(500, count // 4)
    emit(OPEN, "Leg.openNetwork", OPERATORS, TRUNK_LEGS, count)
    for line in range(lines):
        emit(OPEN, "Leg.openLine", f"b{line}", BRANCH_LEGS, f"op{line % OPERATORS}", 20 + 3 * count // lines)
    for first, last in ranges(travellers, 100):
        emit(OPEN, "Traveller.open", first, last, 200_000)
    journeys = []
    for _ in range(count):
        roll = rng.random()
        if roll < 0.75 or not journeys:
            party, most_cents = rng.randint(1, 3), rng.randint(10_000, 60_000)
            traveller = f"t{rng.randrange(travellers)}"
            journeys.append(emit(LOAD, "Journey.book", traveller, route(rng, lines), party, most_cents))
        elif roll < 0.95:
            emit(LOAD, "Journey.quote", route(rng, lines))
        else:
            emit(LOAD, "Journey.refund", key=rng.choice(journeys))
    for operator in range(OPERATORS):
        emit(READ_BACK, "Operator.takings", key=f"op{operator}")
    for line, legs in [("trunk", TRUNK_LEGS)] + [(f"b{line}", BRANCH_LEGS) for line in range(lines)]:
        for leg in range(legs):
            emit(READ_BACK, "Leg.seatsLeft", key=f"{line}.{leg}")
    for traveller in range(travellers):
        emit(READ_BACK, "Traveller.balance", key=f"t{traveller}")


if __name__ == "__main__":
    main(*options(__doc__))
