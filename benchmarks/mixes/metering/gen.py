#!/usr/bin/env python3
"""The metering of an API: each use is counted in buckets whose keys come from the time of the request.

A tenant's rate limit looks at its buckets for this second and the last. Each use is also counted in
its region's bucket for this tenth of a second, and dashboards read the last ten of those. Tenants
are Zipf, so the largest meet their limits. A bucket is created by its first use.

It is hard because a request's keys depend on when it runs. One that is put off, or tried out ahead of
its turn, touches other objects than it did. The hottest objects are new ten times a second.
"""
import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from traffic import LOAD, OPEN, READ_BACK, emit, options, ranges, zipf

REGIONS = 4


def main(rng, count):
    tenants = max(200, count // 50)
    tenant = zipf(rng, tenants)
    for first, last in ranges(tenants, 100):
        emit(OPEN, "Tenant.open", first, last, REGIONS, 5_000)
    for _ in range(count):
        roll = rng.random()
        if roll < 0.93:
            emit(LOAD, "Tenant.use", rng.randint(1, 10), key=f"t{tenant()}")
        elif roll < 0.99:
            emit(LOAD, "Tenant.allowance", key=f"t{tenant()}")
        else:
            emit(LOAD, "Bucket.dashboard", f"region{rng.randrange(REGIONS)}")
    for number in range(tenants):
        emit(READ_BACK, "Tenant.invoice", key=f"t{number}")


if __name__ == "__main__":
    main(*options(__doc__))
