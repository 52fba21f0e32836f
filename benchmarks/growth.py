#!/usr/bin/env python3
"""Runs `baton bench` at one rate on this Linux host, and says what each sale adds to the stores.

Arguments go to `baton bench`. From its first measured second to its last, it prints the growth of
all the workers' folders, standbys included, and of their index files, which have no names. It also
prints the CPU time of the workers' background jobs, which is nearly all storage.
"""
import glob
import json
import os
import re
import subprocess
import sys
import tempfile

BATON = os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "bin", "baton")


def sample(folder, job_ticks):
    """Bytes in files and in indexes, and microseconds of jobs. A thread that ends keeps its ticks."""
    with open(folder + "/cluster.json") as listing:
        pids = [node["pid"] for node in json.load(listing)["nodes"] if node["role"] == "worker"]
    index_bytes = 0
    for pid in pids:
        with open(f"/proc/{pid}/maps") as maps:
            for low, high in re.findall(r"^(\w+)-(\w+) .*/table.*$", maps.read(), re.MULTILINE):
                index_bytes += int(high, 16) - int(low, 16)
        for path in glob.glob(f"/proc/{pid}/task/*/stat"):
            try:
                with open(path) as stat:
                    name, fields = stat.read().split("(", 1)[1].rsplit(")", 1)
            except OSError:
                continue
            if name.startswith("job-"):
                job_ticks[path] = sum(map(int, fields.split()[11:13]))
    sizes = subprocess.run(["du", "-skc", *glob.glob(folder + "/worker-*")], capture_output=True, text=True)
    file_bytes = int(sizes.stdout.splitlines()[-1].split()[0]) << 10
    return file_bytes, index_bytes, sum(job_ticks.values()) * 1e6 / os.sysconf("SC_CLK_TCK")


def main():
    with tempfile.TemporaryDirectory() as folder:
        bench = subprocess.Popen([BATON, "bench", "--dir", folder, *sys.argv[1:]],
                                 stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        samples, job_ticks, sold = [], {}, 0
        for line in bench.stdout:
            if second := re.match(r" *(\d+) s +([\d,]+) sold", line):
                if second[1] == "1":
                    samples, sold = [], 0
                else:
                    sold += int(second[2].replace(",", ""))
                samples.append(sample(folder, job_ticks))
            else:
                print(line, end="")
        if bench.wait() != 0:
            sys.exit(1)
    files, index, jobs = ((last - first) / sold for first, last in zip(samples[0], samples[-1]))
    print(f"a sale adds {files:.0f} bytes of files and {index:.0f} of index files; jobs take {jobs:.1f} us")


if __name__ == "__main__":
    main()
