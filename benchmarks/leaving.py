#!/usr/bin/env python3
"""Checks the ways in which data leaves Baton, on real processes on this host.

  benchmarks/leaving.py sql      how far `baton sync` lags, and whether it gives the audit's totals across a failover
  benchmarks/leaving.py history  the time to replay one sale, and to show its wallet's history, among all of a run's requests
  benchmarks/leaving.py consume  the other way: how many records of a topic `baton consume` runs in a second, over many keys and on one
  benchmarks/leaving.py waits    p99 with and without a backup running
  benchmarks/leaving.py restore  a restore onto other ports, to before a bad deploy, gives the serial run's state
  benchmarks/leaving.py erase    after `baton purge`, no node's files hold an erased person's email
  benchmarks/leaving.py forget   nor do they after a while without it, on an idle cluster that is restarted meanwhile

`sql` needs PostgreSQL's programs, and starts a server of its own.
"""
import argparse, concurrent.futures, contextlib, itertools, json, os, pathlib, shutil, statistics, subprocess, sys, tempfile
import threading, time, urllib.error, urllib.request, uuid

HOME = pathlib.Path(__file__).resolve().parent.parent
BATON = str(HOME / 'bin/baton')
KESTREL = HOME / 'examples/kestrel/src/main/java'


def baton(*arguments):
    return subprocess.run([BATON, *map(str, arguments)], check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def spawn(*arguments, **options):
    return subprocess.Popen([BATON, *map(str, arguments)], text=True, **options)


class Cluster(contextlib.AbstractContextManager):
    def __init__(self, name, port, app=KESTREL, settings=()):
        self.folder, self.port, self.app = scratch / name, port, app
        self.settings = [f'--set={each}' for each in settings]
        self.log = ','.join(f'127.0.0.1:{port + 990 + 3 * node}' for node in range(3))

    def up(self, *more):
        baton('cluster', 'up', self.app, '--dir', self.folder, '--port', self.port, '--workers', flags.workers,
              '--worker-memory', flags.worker_memory, '--timeout', 180, *more, '--', *self.settings)

    def __exit__(self, *_):
        if self.folder.exists():
            baton('cluster', 'down', '--dir', self.folder)

    def call(self, request):
        """Returns a line of a history, as `baton faults check` reads them."""
        entry = {'id': request['id'], 'class': request['type'], 'method': request['method'], 'args': json.loads(request['args'])}
        if request.get('key') is not None:
            entry['key'] = request['key']
        sent = time.monotonic_ns()
        while True:
            with contextlib.suppress(urllib.error.URLError):
                with urllib.request.urlopen(f'http://127.0.0.1:{self.port}/v1/batch', json.dumps([entry]).encode()) as response:
                    reply = json.load(response)[0]
                if reply['status'] != 'retry':
                    return {'request': request, 'sentNanos': sent, 'answeredNanos': time.monotonic_ns(), 'reply': reply}
            time.sleep(0.2)

    def bench(self, runs, *more):
        return spawn('bench', '--running', self.folder, '--scale', flags.scale, '--warmup', 20, '--seconds', flags.seconds,
                     '--rate', ','.join([str(flags.rate)] * runs), '--out', scratch / 'bench', *more, stdout=subprocess.PIPE)


def request(type, method, *arguments, key=None, id=None):
    return {'id': id or str(uuid.uuid4()), 'type': type, 'key': key, 'method': method, 'args': json.dumps(arguments), 'hot': False}


def finish(bench):
    for line in bench.stdout:
        print(line, end='', flush=True)
    if bench.wait():
        sys.exit('The benchmark failed.')
    return json.loads((scratch / 'bench/result.json').read_text())


def await_line(bench, text):
    for line in bench.stdout:
        print(line, end='', flush=True)
        if text in line:
            return
    sys.exit('The benchmark ended early.')


TOTALS = {
    'orders': 'SELECT count(*) FROM baton."Order"',
    'seats held': """SELECT count(*) FROM baton."Section", jsonb_array_elements(holders) holder WHERE holder <> 'null' """,
    "cents in promoters' wallets": """SELECT sum(cents) FROM baton."Wallet" WHERE key LIKE '%.promoter' """,
    "cents out of buyers' wallets": 'SELECT sum(cents) FROM (%s) report' % (KESTREL.parent / 'sql/revenue.sql').read_text().rstrip(';\n'),
}


class Postgres(contextlib.AbstractContextManager):
    """A new server on this host. It syncs its commits, and has the memory of a small reporting database."""

    def __init__(self, port: int) -> None:
        self.url = f'postgresql://admin@127.0.0.1:{port}/postgres'
        self.folder = tempfile.mkdtemp(prefix='baton-postgres-')
        if os.geteuid() == 0:
            shutil.chown(self.folder, 'nobody')
        self.run('initdb', '-U', 'admin', '-A', 'trust', '-E', 'UTF8', '--locale=C')
        self.run('pg_ctl', 'start', '-l', 'log', '-o', f"-p {port} -h 127.0.0.1 -k '' -c shared_buffers=4GB -c max_wal_size=16GB")

    def __exit__(self, *_: object) -> None:
        self.run('pg_ctl', 'stop', '-m', 'immediate')
        shutil.rmtree(self.folder)

    def run(self, program: str, *arguments: str) -> None:
        programs = subprocess.check_output(['pg_config', '--bindir'], text=True).strip()
        as_owner = ['runuser', '-u', 'nobody', '--'] if os.geteuid() == 0 else []
        subprocess.run([*as_owner, f'{programs}/{program}', '-D', 'data', *arguments], cwd=self.folder, check=True, stdout=subprocess.DEVNULL)

    def query(self, sql: str) -> float:
        return float(subprocess.check_output(['psql', self.url, '-qXAtc', sql], text=True))


def sql() -> bool:
    """The copy's lag is the age of the snapshot that it holds. The leader dies in the second run."""
    with Postgres(flags.port - 1) as database, Cluster('cluster', flags.port, settings=['keepFeedSeconds=600']) as cluster:
        cluster.up()
        baton('sync', '--log', cluster.log, '--to', database.url, '--once')
        sync = spawn('sync', '--log', cluster.log, '--to', database.url)
        lags: list[tuple[float, float]] = []

        def watch() -> None:
            while sync.poll() is None:
                lags.append((time.time(), database.query('SELECT extract(epoch FROM now() - time) FROM baton.sync_position')))
                time.sleep(0.2)

        watcher = threading.Thread(target=watch)
        watcher.start()
        try:
            result = finish(cluster.bench(2, '--bulk', 100, '--fault', f'none,kill:leader@{flags.seconds // 2}'))
            cpu = sum(map(int, pathlib.Path(f'/proc/{sync.pid}/stat').read_text().split()[13:15])) / os.sysconf('SC_CLK_TCK')
        finally:
            sync.terminate()
            watcher.join()
        baton('sync', '--log', cluster.log, '--to', database.url, '--once')
        for run in result['runs']:
            start = run['startEpochMillis'] / 1000
            own = [lag for at, lag in lags if start <= at < start + flags.seconds]
            print(f'The lag was {own[0]:.1f} s at first, {statistics.median(own):.1f} in the median, {max(own):.1f} at most, {own[-1]:.1f} at last.')
        print(f'The sync took {cpu:.0f} s of CPU.')
        totals = {name: (result['books'][name]['found'], int(database.query(text))) for name, text in TOTALS.items()}
        for name, (audited, summed) in totals.items():
            print(f'{name:30} audit {audited:>16,}   SQL {summed:>16,}')
        return all(audited == summed for audited, summed in totals.values())


def timed(*arguments: object) -> list[dict]:
    """Returns the lines that the command prints."""
    began, used = time.monotonic(), os.times()
    lines = [json.loads(line) for line in baton(*arguments).splitlines()]
    cpu = sum(os.times()[2:4]) - sum(used[2:4])
    print(f'{arguments[0]} {arguments[1]}: {len(lines)} lines in {time.monotonic() - began:.1f} s, with {cpu:.0f} s of CPU', flush=True)
    return lines


def history() -> bool:
    """No base is written, so the log reaches back over every request."""
    with Cluster('cluster', flags.port, settings=['keepFeedSeconds=86400', f'minBytesBetweenBases={1 << 40}']) as cluster:
        cluster.up()
        finish(cluster.bench(1, '--bulk', 100))
        last = cluster.call(request('Audit', 'balances', []))['reply']['position']
        feed = spawn('feed', '--dir', cluster.folder, '--only', 'reply', stdout=subprocess.PIPE)
        sales = [json.loads(line) for line in itertools.islice((line for line in feed.stdout if '"seats"' in line), 0, 60_000, 20_000)]
        feed.terminate()
        print(f'The log has {last:,} positions.')
        for sale in sales:
            again, = timed('replay', sale['id'], '--log', cluster.log)
            wallet = next(each['entity'] for each in again['entities'] if each['entity'].startswith('Wallet/'))
            if again['result'] != sale['result'] or not timed('history', wallet, '--log', cluster.log):
                return False
        return bool(sales)


METER = '''
import baton.*;

public class Meter extends Entity {
  record Reading(long number, int units) {}

  private long count;
  private boolean isInOrder = true;

  Meter(String key) {
    super(key);
  }

  void add(Reading reading) {
    isInOrder &= reading.number() == count++;
  }

  @Workflow
  public long count() {
    return isInOrder ? count : -1;
  }

  @Workflow
  public static Records.Progress read(Records<Reading> records) {
    return records.consume("meters", each -> find(Meter.class, each.key()).orElseGet(() -> new Meter(each.key())).add(each.value()));
  }
}
'''


def consume() -> bool:
    """The topics lie on the log nodes. Each time includes the command's start, and the first also the workers' JIT."""
    (scratch / 'app').mkdir()
    (scratch / 'app/Meter.java').write_text(METER)
    with Cluster('cluster', flags.port, scratch / 'app') as cluster:
        cluster.up()
        many = flags.rate * flags.seconds
        for topic, keys, count in [(f'many{turn}', many // 10, many) for turn in range(3)] + [(f'one{turn}', 1, many // 4) for turn in range(3)]:
            command = 'source bin/jdk.sh && "$JAVA_HOME/bin/java" -cp "target/lib/*" benchmarks/Readings.java "$@" 2>/dev/null'
            subprocess.run(['bash', '-c', command, 'readings', *map(str, [cluster.log, topic, flags.partitions, keys, count])], cwd=HOME, check=True)
            began = time.monotonic()
            baton('consume', 'Meter.read', '--topic', topic, '--brokers', cluster.log, '--dir', cluster.folder, '--once')
            print(f'{count:,} records on {keys:,} keys: {count / (time.monotonic() - began):,.0f} a second', flush=True)
            for key in range(0, keys, max(1, keys // 100)):
                if cluster.call(request('Meter', 'count', key=f'{topic}.{key}'))['reply']['result'] != count // keys:
                    return False
        return True


def waits():
    """Takes whole backups back to back through every second run, so that drift hits both kinds alike.

    One that is under way when its run ends is stopped, or it would spoil the run after. Only the last is left to finish.
    """
    with Cluster('cluster', flags.port, settings=[f'keepFeedSeconds={flags.keep_feed_seconds}']) as cluster:
        cluster.up()
        bench = cluster.bench(2 * flags.pairs, '--bulk', 100)
        folder = pathlib.Path(tempfile.mkdtemp(dir=flags.backup_dir or scratch))
        spans, wanted, over = [], threading.Event(), threading.Event()

        def back_up():
            while wanted.wait() and not over.is_set():
                began = time.time()
                backup = spawn('backup', '--log', cluster.log, '-o', folder, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
                while backup.poll() is None and wanted.is_set():
                    time.sleep(0.05)
                outcome = backup.stderr.read().strip() if backup.poll() is not None else 'Stopped.'
                backup.terminate()
                spans.append((began, time.time(), outcome.replace(f' to {folder}', ''), backup.wait()))
                shutil.rmtree(folder, ignore_errors=True)

        backups = threading.Thread(target=back_up)
        backups.start()
        ended = 0
        for line in bench.stdout:
            print(line, end='', flush=True)
            if line.startswith(f'{flags.seconds:4d} s'):
                ended += 1
                if ended == 2 * flags.pairs:
                    over.set()
                else:
                    wanted.set() if ended % 2 else wanted.clear()
        over.set()
        wanted.set()
        backups.join()
        p99s = []
        for run in finish(bench)['runs']:
            start = run['startEpochMillis'] / 1000
            overlap = sum(max(0, min(end, start + flags.seconds) - max(begin, start)) for begin, end, *_ in spans)
            p99s.append(run['summary']['all']['p99Millis'])
            print(f"backing up for {overlap / flags.seconds:4.0%} of the run: p99 {p99s[-1]:7.1f} ms")
        for begin, end, outcome, _ in spans:
            print(f'A backup of {end - begin:.1f} s: {outcome}')
        print(f'The median p99 with a backup is {statistics.median(p99s[1::2]) / statistics.median(p99s[::2]):.2f} times that without.')
        return all(status == 0 or outcome == 'Stopped.' for *_, outcome, status in spans)


def restore():
    history, backup, bad = scratch / 'history.ndjson', scratch / 'backup', scratch / 'bad'
    wallet = shutil.copytree(KESTREL, bad) / 'kestrel/Wallet.java'
    wallet.write_text(wallet.read_text().replace('cents += amount;', 'cents += 2 * amount;'))
    settings = ['keepFeedSeconds=600', 'minBytesBetweenBases=4000000']
    with Cluster('first', flags.port, settings=settings) as cluster:
        cluster.up()
        load = spawn('faults', 'run', '--running', cluster.folder, '--faults', 'none', '--record-only', '--history', history,
                     '--profile', 'checkout', '--scale', 0.001, '--rate', 3000, '--count', 120_000, stdout=subprocess.PIPE)
        await_line(load, 'Sending: load')
        time.sleep(5)
        print('The first backup reaches', baton('backup', '--log', cluster.log, '-o', backup))
        print(baton('deploy', bad, '--dir', cluster.folder))
        await_line(load, 'Recorded')
        second = subprocess.run([BATON, 'backup', '--log', cluster.log, '-o', backup], check=True, capture_output=True, text=True)
        print(second.stderr + 'The second backup reaches', second.stdout.strip())
    deploy = int(second.stderr.split('deploy after position ')[1].split('.')[0])
    seen = list({line['request']['id']: line for line in map(json.loads, reversed(history.read_text().splitlines()))}.values())
    audits = [line['request'] for line in seen if line['request']['type'] == 'Audit']
    sales = sorted((line for line in seen if line['request']['type'] == 'Checkout'), key=lambda line: line['reply']['position'])
    # The second position is between two sales of one batch, which share their time.
    early = [line['reply'] for line in sales if line['reply']['position'] <= deploy]
    middle = next(one['position'] for one, next_one in reversed(list(zip(early, early[1:]))[:-100]) if one['time'] == next_one['time'])
    # The third is after the deploy, to show that the check can fail.
    for number, position in enumerate([deploy, middle, deploy + 1000]):
        shift = 100 * (number + 1)
        with Cluster(f'log-{number}', flags.port - shift) as log, Cluster(f'restored-{number}', flags.port + shift) as cluster:
            log.up('--log-only')
            began = time.monotonic()
            baton('restore', backup, '--log', log.log, '--to-position', position)
            cluster.up('--log', log.log)
            print(f'Restored to {position}, and serving, in {time.monotonic() - began:.1f} s.')
            kept = [line for line in seen if line['reply']['position'] <= position]
            lost = [line['request'] for line in sales if line['reply']['position'] > position]
            # The audits read every wallet, seat and order. Lost sales run again, under the old code.
            with concurrent.futures.ThreadPoolExecutor(64) as pool:
                kept += pool.map(cluster.call, audits)
                kept += pool.map(cluster.call, lost[:1000])
            history.write_text(''.join(json.dumps(line) + '\n' for line in kept))
            if (spawn('faults', 'check', '--profile', 'checkout', '--history', history).wait() == 0) != (position <= deploy):
                return False
    return True


PERSON = '''
import baton.*;

public class Person extends Entity implements Deletable {
  private final String email;

  Person(String key, String email) {
    super(key);
    this.email = email;
  }

  @Workflow
  public static String join(String key, String email, String padding) {
    return new Person(key, email).email;
  }

  @Workflow
  public void erase() {
    delete();
  }
}
'''


def dated_id():
    digits = f'{time.time_ns() // 1_000_000:012x}7{os.urandom(2).hex()[:3]}8{os.urandom(8).hex()[:15]}'
    return str(uuid.UUID(digits))


class People:
    """Two people with one email have joined and been erased, and a third is kept."""

    def __init__(self, keep_feed_seconds):
        (scratch / 'app').mkdir()
        (scratch / 'app/Person.java').write_text(PERSON)
        self.erased, self.kept = (os.urandom(12).hex() + '@example.org' for _ in range(2))
        self.cluster = Cluster('cluster', flags.port, scratch / 'app', ['keepRepliesSeconds=5', f'keepFeedSeconds={keep_feed_seconds}'])

    def join_and_erase(self):
        # The padding sends the batch to an input stream, where a small one stays in its manifest.
        for key, email, padding in [('small', self.erased, ''), ('large', self.erased, 'x' * 100_000), ('kept', self.kept, '')]:
            self.commit(request('Person', 'join', key, email, padding, id=dated_id()))
        time.sleep(2)
        for key in 'small', 'large':
            self.commit(request('Person', 'erase', key=key, id=dated_id()))

    def commit(self, request):
        reply = self.cluster.call(request)['reply']
        assert reply['status'] == 'committed'
        return reply['position']

    def search(self, text):
        command = 'source bin/jdk.sh && "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED -cp "target/lib/*" benchmarks/Search.java "$@"'
        return subprocess.check_output(['bash', '-c', command, 'search', text, self.cluster.folder], cwd=HOME, text=True).split()


def erase():
    people = People(600)
    with people.cluster as cluster:
        cluster.up()
        people.join_and_erase()
        time.sleep(6)
        before = people.search(people.erased)
        began = time.monotonic()
        print(baton('purge', '--dir', cluster.folder))
        seconds = time.monotonic() - began
        after, others = people.search(people.erased), people.search(people.kept)
        print(f'{len(before)} files held the email, and {len(after)} after a purge of {seconds:.0f} s. {len(others)} hold that of someone else.')
        print(*after, sep='\n')
        return before and others and not after


def forget():
    """A reader follows the feed throughout, and must not be told that it has been trimmed."""
    people = People(flags.keep_feed_seconds)
    period_seconds = 60
    with people.cluster as cluster:
        cluster.up()
        feed = spawn('feed', '--dir', cluster.folder, '--after', -1, '--only', 'reply', stdout=subprocess.PIPE)
        try:
            time.sleep(15)  # The worst moment is just after a base, and a new cluster begins with one.
            people.join_and_erase()
            began, has_restarted = time.monotonic(), False
            before = left = people.search(people.erased)
            while left and time.monotonic() - began < 5 + flags.keep_feed_seconds + 5 * period_seconds:
                if not has_restarted and time.monotonic() - began > period_seconds:
                    has_restarted = True
                    baton('cluster', 'down', '--dir', cluster.folder)
                    cluster.up()
                time.sleep(5)
                left = people.search(people.erased)
                print(f'{time.monotonic() - began:4.0f} s after the erasure, {len(left)} files hold the email.', flush=True)
            print(*left, sep='\n')
            last = request('Person', 'join', 'last', '', '', id=dated_id())
            people.commit(last)
            has_followed = any(last['id'] in line for line in feed.stdout)
        finally:
            feed.terminate()
        return before and not left and has_followed and people.search(people.kept)


parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument('check', choices=['sql', 'history', 'consume', 'waits', 'restore', 'erase', 'forget'])
parser.add_argument('--port', type=int, default=9000, help='uses a thousand ports from here on')
parser.add_argument('--workers', type=int, default=3)
parser.add_argument('--worker-memory', type=int, default=1500, help='in MB')
parser.add_argument('--keep-feed-seconds', type=int, default=0, help='for waits and forget')
parser.add_argument('--pairs', type=int, default=4, help='of runs, for waits')
parser.add_argument('--backup-dir', help="for waits; by default on the nodes' own disk")
parser.add_argument('--partitions', type=int, default=32, help='for consume')
parser.add_argument('--rate', type=int, default=5000)
parser.add_argument('--seconds', type=int, default=20)
parser.add_argument('--scale', type=float, default=0.005)
flags = parser.parse_args()
scratch = pathlib.Path(tempfile.mkdtemp(prefix='baton-leaving-'))
if not globals()[flags.check]():
    sys.exit(f'FAILED. See {scratch}.')
shutil.rmtree(scratch)
print('Done.' if flags.check == 'waits' else 'PASSED')
