#!/usr/bin/env python3
"""Shows where the time of a cluster's Linux machines goes.

`record` runs on each machine, and prints one line of JSON a second until it is stopped.
`table` joins those records, and prints a row for each machine between two Unix times.
"""
import argparse
import collections
import contextlib
import json
import os
import re
import time
import urllib.request
from pathlib import Path

Sample = dict[str, float]

CPU_FIELDS = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
METRICS = re.compile(r"baton_(stage_(micros|waits)_total|calls_total|hosted_requests|generation)|jvm_gc_pause_seconds_sum")
STAGES = ["queue", "result", "host", "positions", "run", "commit"]


def machine() -> Sample:
    sample: Sample = collections.defaultdict(float)
    for name, ticks in zip(CPU_FIELDS, Path("/proc/stat").read_text().split()[1:]):
        sample["cpu " + name] = float(ticks)
    # A tunnel's traffic shows on two interfaces, so the table takes the busiest and not the sum.
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, counts = line.split(":")
        if name.strip() != "lo":
            sample["sent " + name.strip()] = float(counts.split()[8])
    for disk in Path("/sys/block").iterdir():
        fields = (disk / "stat").read_text().split()
        sample["written " + disk.name] = 512 * float(fields[6])
        sample["disk busy " + disk.name] = float(fields[9]) / 1e3
    return sample


def java_threads(last: dict[Path, tuple[int, int]], totals: Sample) -> None:
    """Adds each thread's time since the last call, so that a thread that ends keeps its share."""
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (process / "comm").read_text().strip() != "java":
                continue
            for thread in (process / "task").iterdir():
                with contextlib.suppress(OSError):
                    kind = re.sub(r"[-# ]*\d*$|[-# ].*", "", (thread / "comm").read_text().strip())
                    running, queued = map(int, (thread / "schedstat").read_text().split()[:2])
                    was_running, was_queued = last.get(thread, (0, 0))
                    last[thread] = running, queued
                    totals["running " + kind] += (running - was_running) / 1e9
                    totals["queued " + kind] += (queued - was_queued) / 1e9


def metrics(url: str) -> Sample:
    token = os.environ.get("BATON_MONITOR_TOKEN") or os.environ.get("BATON_ADMIN_TOKEN")
    request = urllib.request.Request(url, headers={"Authorization": "Bearer " + token} if token else {})
    try:
        with urllib.request.urlopen(request, timeout=0.8) as response:
            lines = response.read().decode().splitlines()
    except OSError:
        return {}
    pairs = (line.rsplit(" ", 1) for line in lines if METRICS.match(line))
    return {name: float(value) for name, value in pairs}


def record(url: str | None) -> None:
    last: dict[Path, tuple[int, int]] = {}
    threads: Sample = collections.defaultdict(float)
    counters: Sample = {}
    while True:
        java_threads(last, threads)
        sample = {"time": time.time(), **machine(), **threads}
        counters.update(metrics(url) if url else {})
        print(json.dumps({**sample, **counters}), flush=True)
        time.sleep(1 - time.time() % 1)


def rise(path: Path, start: float, end: float) -> Sample:
    samples: list[Sample] = [json.loads(line) for line in path.read_text().splitlines()]
    first, last = (min(samples, key=lambda sample: abs(sample["time"] - moment)) for moment in (start, end))
    return collections.defaultdict(float, {name: value - first.get(name, 0) for name, value in last.items()})


def row(name: str, risen: Sample) -> list[str]:
    def under(prefix: str) -> list[float]:
        return [value for key, value in risen.items() if key.startswith(prefix)] or [0]

    seconds, ticks = risen["time"], sum(under("cpu "))
    shares = [risen["cpu user"] + risen["cpu nice"], risen["cpu system"] + risen["cpu irq"] + risen["cpu softirq"],
              risen["cpu iowait"], risen["cpu steal"], risen["cpu idle"]]
    kinds = sorted(((value, key.split(" ", 1)[1]) for key, value in risen.items() if key.startswith("running ")), reverse=True)
    stages = [risen[f'baton_stage_micros_total{{stage="{stage}"}}'] / max(risen[f'baton_stage_waits_total{{stage="{stage}"}}'], 1) / 1e3
              for stage in STAGES]
    return [name, " ".join(f"{100 * share / ticks:.0f}" for share in shares),
            f"{sum(under('running ')) / seconds:.2f}", ", ".join(f"{kind} {value / seconds:.2f}" for value, kind in kinds[:4]),
            f"{100 * risen['queued engine'] / seconds:.0f}", f"{100 * sum(under('jvm_gc_pause')) / seconds:.1f}",
            f"{max(under('sent ')) / seconds / 1e6:.0f}", f"{max(under('written ')) / seconds / 1e6:.0f}",
            f"{100 * max(under('disk busy ')) / seconds:.0f}", f"{sum(under('baton_hosted_requests')) / seconds:,.0f}",
            " ".join(f"{millis:.0f}" for millis in stages)]


def table(records: list[Path], start: float, end: float) -> None:
    heads = ["machine", "% user, kernel, disk, stolen, idle", "Java's cores", "of which", "% engine queued", "% paused", "sent MB/s",
             "written MB/s", "% disk busy", "hosted a second", "ms " + ", ".join(STAGES)]
    for cells in [heads, ["---"] * len(heads), *(row(path.stem, rise(path, start, end)) for path in records)]:
        print("| " + " | ".join(cells) + " |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("record").add_argument("--metrics", metavar="URL", help="the /metrics of this machine's worker")
    joining = commands.add_parser("table")
    joining.add_argument("start", type=float)
    joining.add_argument("end", type=float)
    joining.add_argument("records", type=Path, nargs="+", help="one file for each machine, named after it")
    arguments = parser.parse_args()
    if arguments.command == "record":
        record(arguments.metrics)
    else:
        table(arguments.records, arguments.start, arguments.end)


if __name__ == "__main__":
    main()
