#!/usr/bin/env python3
"""A parcel carrier with one tariff of 1 MB: a price for each pair of 512 zones.

Four requests in five read it, for a quote or to send one to three parcels. One in 1,000 changes a
price, and one in 20,000 changes a whole zone's. The other requests touch only a customer.

It is hard because the object is too large to copy or to send for each reader, too popular to be
visited cheaply, and written often enough that a copy is soon stale. The zone that a request reads comes
from a cold customer, and the price goes back to that customer, so the tariff is in the middle of it.
"""
import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from traffic import LOAD, OPEN, READ_BACK, emit, options, ranges, zipf

ZONES = 512


def main(rng, count):
    customers, zone = max(500, count // 4), zipf(rng, ZONES, 0.8)
    emit(OPEN, "Tariff.publish")
    for first, last in ranges(customers, 100):
        emit(OPEN, "Customer.open", first, last, 15_000)
    for _ in range(count):
        customer, roll = f"c{rng.randrange(customers)}", rng.random()
        if roll < 0.00005:
            emit(LOAD, "Tariff.surcharge", zone(), rng.randint(1, 50), key="tariff")
        elif roll < 0.00105:
            emit(LOAD, "Tariff.reprice", rng.randrange(ZONES), zone(), rng.randint(300, 2_000), key="tariff")
        elif roll < 0.80:
            parcels = [{"zone": zone(), "kilos": rng.randint(1, 5)} for _ in range(rng.randint(1, 3))]
            emit(LOAD, "Customer.quote" if roll < 0.45 else "Customer.send", parcels, key=customer)
        else:
            emit(LOAD, "Customer.topUp", rng.randint(1_000, 20_000), key=customer)
    emit(READ_BACK, "Tariff.checksum", key="tariff")
    for customer in range(customers):
        emit(READ_BACK, "Customer.topUp", 0, key=f"c{customer}")


if __name__ == "__main__":
    main(*options(__doc__))
