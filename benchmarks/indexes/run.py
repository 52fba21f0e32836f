#!/usr/bin/env python3
"""Measures indexes and `baton each` on a new cluster on this host, and checks every answer.

  entries  index entries a second over many groups, with every reply judged by the serial run
  pages    the latency of a page of 50 in one large group, asked for one at a time
  import   the time that `baton each` takes to import a file, to resume it, and to call every imported entity
"""
import argparse
import contextlib
import http.client
import json
import pathlib
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable, Iterator
from typing import Any

HERE = pathlib.Path(__file__).resolve().parent
BATON = HERE.parent.parent / 'bin/baton'
PAGE = 50


def baton(*arguments: object) -> str:
    return subprocess.run([BATON, *map(str, arguments)], check=True, stdout=subprocess.PIPE, text=True).stdout


def require(holds: bool, otherwise: str) -> None:
    if not holds:
        sys.exit(f'WRONG: {otherwise}')


class Cluster:
    def __init__(self, scratch: pathlib.Path, port: int) -> None:
        self.scratch = scratch
        self.connection = http.client.HTTPConnection('127.0.0.1', port)

    def post(self, path: str, body: object) -> Any:
        self.connection.request('POST', path, json.dumps(body).encode())
        return json.load(self.connection.getresponse())

    def write(self, name: str, calls: Iterable[list[object]]) -> pathlib.Path:
        with open(self.scratch / name, 'w') as file:
            file.writelines(json.dumps(arguments) + '\n' for arguments in calls)
        return self.scratch / name

    def each(self, count: int, *arguments: object) -> float:
        """Returns the seconds that the whole command took."""
        start = time.monotonic()
        summary = json.loads(baton('each', *arguments, '--dir', self.scratch / 'cluster'))
        require((summary['committed'], summary['aborted'], summary['gone']) == (count, 0, 0), str(summary))
        return time.monotonic() - start


@contextlib.contextmanager
def new_cluster(flags: argparse.Namespace) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as scratch:
        folder = pathlib.Path(scratch, 'cluster')
        try:
            baton('cluster', 'up', HERE / 'app', '--dir', folder, '--port', flags.port, '--workers', flags.workers, *flags.up_flag)
            yield Cluster(pathlib.Path(scratch), flags.port)
        finally:
            baton('cluster', 'down', '--dir', folder)


def measure_entries(flags: argparse.Namespace) -> None:
    up_flags = [f'--up-flag={flag}' for flag in flags.up_flag]
    for seed in range(1, flags.repeats + 1):
        mix = ['mix', HERE, '--count', flags.count, '--warmup', 0.4, '--seed', seed, '--workers', flags.workers, '--limit', 600]
        print(baton(*mix, *up_flags), end='', flush=True)


def measure_pages(flags: argparse.Namespace) -> None:
    with new_cluster(flags) as cluster:
        starts = range(0, flags.size, 1_000)
        file = cluster.write('ranges', ([first, min(flags.size, first + 1_000)] for first in starts))
        seconds = cluster.each(len(starts), 'Ledger.fill', '--job', 'fill', '--from', file)
        print(f'filled {flags.size:,} entries in {seconds:.1f} s', flush=True)
        for repeat in range(flags.repeats + 1):
            turns = [(time_page(cluster, random.randrange(flags.size), flags.size), time_empty_page(cluster)) for _ in range(flags.pages)]
            full, empty = (describe(sorted(millis)) for millis in zip(*turns))
            print(f'a page of {PAGE}: {full}; of an empty group: {empty}' + ('' if repeat else ' (warming up)'), flush=True)


def describe(millis: list[float]) -> str:
    return f'median {millis[len(millis) // 2]:.2f} ms, p99 {millis[len(millis) * 99 // 100]:.2f} ms'


def time_empty_page(cluster: Cluster) -> float:
    """It is one look-up, so it shows what any read costs."""
    start = time.monotonic()
    reply = cluster.post('/v1/call/Ledger/latest', [random.randrange(1_000)])
    require(reply.get('result') == {'values': [], 'next': None}, str(reply))
    return 1_000 * (time.monotonic() - start)


def time_page(cluster: Cluster, first: int, size: int) -> float:
    start = time.monotonic()
    reply = cluster.post('/v1/call/Ledger/page', [first, PAGE])
    millis = 1_000 * (time.monotonic() - start)
    page = reply.get('result', {})
    require(page.get('values') == [-number for number in range(first, min(size, first + PAGE))], f'from {first}: {reply}')
    require((page['next'] is None) == (first + PAGE >= size), f'from {first}: {reply}')
    return millis


def measure_import(flags: argparse.Namespace) -> None:
    for _ in range(flags.repeats):
        with new_cluster(flags) as cluster:
            file = cluster.write('customers', ([f'c{n}', f'customer{n}@example.com', n] for n in range(flags.lines)))
            importing = ['Ledger.enrol', '--job', 'import', '--from', file]
            first, again = cluster.each(flags.lines, *importing), cluster.each(flags.lines, *importing)
            migration = cluster.each(flags.lines, 'Customer.reward', 7, '--job', 'reward')
            check_customers(cluster, flags.lines)
            print(f'{flags.lines:,} lines: imported in {first:.1f} s, resumed in {again:.1f} s, migrated in {migration:.1f} s', flush=True)


def check_customers(cluster: Cluster, count: int) -> None:
    for first in range(0, count, 5_000):
        numbers = range(first, min(count, first + 5_000))
        replies = cluster.post('/v1/batch', [{'class': 'Customer', 'key': f'c{n}', 'method': 'view', 'args': []} for n in numbers])
        for n, reply in zip(numbers, replies, strict=True):
            require(reply.get('result') == f'customer{n}@example.com {n + 7}', f'c{n}: {reply}')


def main() -> None:
    parts = {'entries': measure_entries, 'pages': measure_pages, 'import': measure_import}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument('parts', nargs='+', choices=parts)
    parser.add_argument('--workers', type=int, default=4)
    parser.add_argument('--port', type=int, default=27_000)
    parser.add_argument('--up-flag', action='append', default=[], help='for `cluster up`, as in --up-flag=--worker-memory=2000')
    parser.add_argument('--repeats', type=int, default=3)
    parser.add_argument('--count', type=int, default=2_000_000, help='requests that add an entry')
    parser.add_argument('--size', type=int, default=10_000_000, help='entries in the large group')
    parser.add_argument('--pages', type=int, default=3_000, help='pages in each repeat')
    parser.add_argument('--lines', type=int, default=1_000_000, help='lines to import')
    flags = parser.parse_args()
    for part in flags.parts:
        parts[part](flags)


if __name__ == '__main__':
    main()
