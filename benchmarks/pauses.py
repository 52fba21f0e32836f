#!/usr/bin/env python3
"""Sums up the pauses in the JVMs' logs between two times, for each kind of process.

usage: pauses.py DIR FROM_MILLIS TO_MILLIS
Each process must have run with -Xlog:safepoint:file=DIR/KIND-%p.log:timemillis. The process that
paused longest is given apart from the others of its kind.
"""
import collections
import re
import statistics
import sys
from pathlib import Path

SAFEPOINT = re.compile(r"\[(\d+)ms\] Safepoint .* Total: (\d+) ns")


def pauses_in(log: Path, start: int, end: int) -> list[float]:
    found = SAFEPOINT.findall(log.read_text())
    return [int(nanos) / 1e6 for at, nanos in found if start <= int(at) <= end]


def describe(pauses: list[float]) -> str:
    if not pauses:
        return "none"
    return f"{len(pauses)} of {statistics.median(pauses):.1f} ms, at most {max(pauses):.0f}"


def main() -> None:
    by_kind: dict[str, list[list[float]]] = collections.defaultdict(list)
    for log in sorted(Path(sys.argv[1]).glob("*-*.log")):
        by_kind[log.name.split("-")[0]].append(pauses_in(log, int(sys.argv[2]), int(sys.argv[3])))
    for kind, processes in by_kind.items():
        *others, worst = sorted(processes, key=sum)
        rest = [pause for pauses in others for pause in pauses]
        print(f"{kind}: {describe(worst)}; the others {describe(rest)}")


if __name__ == "__main__":
    main()
