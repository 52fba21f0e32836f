#!/usr/bin/env python3
"""Runs `baton bench` on a cluster on this Linux host, and says where each run's time went.

Arguments go to `baton bench`. For each rate it prints the result, the time of a manifest, collector
pauses, and microseconds of CPU a sale by kind of thread. TIMEOUT_SECONDS bounds the whole run.
"""
import collections
import glob
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time

BATON = os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "bin", "baton")
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
QUEUED = "queued"  # Stands for the time that an engine thread waits for a core.


def thread_seconds(folder):
    """CPU seconds so far, by node, kind of thread and thread."""
    seconds = {}
    with open(folder + "/cluster.json") as listing:
        nodes = json.load(listing)["nodes"]
    for node in nodes:
        for path in glob.glob(f"/proc/{node['pid']}/task/*/stat"):
            try:
                with open(path) as stat:
                    name, fields = stat.read().split("(", 1)[1].rsplit(")", 1)
            except OSError:
                continue  # The thread has just ended.
            kind = node["role"][0] + ":" + re.sub(r"[-# ]*\d*$|[-# ].*", "", name)[:7]
            ticks = sum(map(int, fields.split()[11:13]))
            seconds[node["name"], kind, path] = ticks / TICKS_PER_SECOND
            if kind == "w:engine":
                with open(path.removesuffix("stat") + "schedstat") as waits:
                    seconds[node["name"], QUEUED, path] = int(waits.read().split()[1]) / 1e9
    return time.time(), seconds


def threads_line(first, last, sold_per_second):
    elapsed = last[0] - first[0]
    cores = collections.Counter()
    engines = []
    for key, seconds in last[1].items():
        busy = (seconds - first[1].get(key, 0)) / elapsed
        cores[key[1]] += busy
        if key[1] == "w:engine":
            engines.append(round(100 * busy))
    queued = 100 * cores.pop(QUEUED) / len(engines)
    kinds = " ".join(f"{k} {1e6 * c / max(sold_per_second, 1):.1f}" for k, c in cores.most_common(8))
    return f" {kinds}; engines {min(engines)}-{max(engines)}%, queued {queued:.1f}%"


def batch_line(run, seconds):
    workers = list(run["usage"]["counters"].values())

    def total(prefix):
        return sum(v for worker in workers for k, v in worker.items() if k.startswith(prefix))

    def mean_millis(nanos, count):
        return total(nanos) / max(total(count), 1) / 1e6

    pauses = total("jvm_gc_pause_seconds_count")
    paused = total("jvm_gc_pause_seconds_sum")
    requests = max(total("baton_transactions_total"), 1)
    return (
        f" {run['usage']['batches'] / seconds:.0f} batches/s"
        f" manifest {mean_millis('baton_manifest_nanos', 'baton_manifests_committed'):.1f}"
        f" snap {1e6 * mean_millis('baton_snapshot_millis', 'baton_snapshots_committed'):.0f} ms;"
        f" GC {pauses:.0f} in {paused:.2f} s,"
        f" {total('jvm_gc_memory_allocated') / requests / 1e3:.1f} kB/req;"
        f" JIT {total('jvm_compilation_seconds'):.0f} s; {total('baton_recoveries'):.0f} recoveries"
    )


def drive(folder, out):
    """Returns the output, and the first and last sample of the threads in each run."""
    command = [BATON, "bench", "--dir", folder, "--out", out] + sys.argv[1:]
    bench = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    deadline = threading.Timer(float(os.environ.get("TIMEOUT_SECONDS", 3600)), bench.terminate)
    deadline.start()
    lines, samples = [], []
    for line in bench.stdout:
        print(line, end="", flush=True)
        lines.append(line)
        if second := re.match(r" *(\d+) s ", line):
            sample = thread_seconds(folder)
            if second[1] == "1":
                samples.append([sample, sample])
            samples[-1][1] = sample
    deadline.cancel()
    return bench.wait(), "".join(lines), samples


def summarise(text, result, samples):
    print("-----", *re.findall(r"(?:Loaded|Audited) in .*|audit \w+", text))
    print("warm-up p99", *re.findall(r"Warming.*p99 ([\d.]+ \w+)", text)[-2:])
    results = re.findall(
        r"offered (\d+)/s: sold (\d+)/s.*?(\d+) retried.*?(?:cold )?p50 ([^,]*), p99 ([^,]*),"
        r".*?CPU ([\d.]+) us a \w+, ([\d.]+) .*?driver ([\d.]+).*?memory ([\d.]+)",
        text,
        re.S,
    )
    for run, found, (first, last) in zip(result["runs"], results, samples):
        print("{}: sold {} retried {} p50 {} p99 {} CPU {} (log {}) driver {} {} GB".format(*found))
        print(batch_line(run, len(run["tally"]["seconds"])))
        print(threads_line(first, last, int(found[1])))


def main():
    scratch = tempfile.mkdtemp(prefix="baton-breakdown-")
    try:
        status, text, samples = drive(scratch + "/cluster", scratch)
        if os.path.exists(scratch + "/result.json"):
            with open(scratch + "/result.json") as result:
                summarise(text, json.load(result), samples)
        else:
            subprocess.run(f"tail -qn 3 {scratch}/cluster/output/worker-0.log | cut -c-200", shell=True)
        print(f"disk {shutil.disk_usage(scratch).free >> 30} GB free")
        return status
    finally:
        subprocess.run([BATON, "cluster", "down", "--dir", scratch + "/cluster"], capture_output=True)
        shutil.rmtree(scratch)


if __name__ == "__main__":
    sys.exit(main())
