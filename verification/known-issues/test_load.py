"""Requests within their limits that fill heaps, hold workers, or cannot be replayed."""
import random
import resource
import secrets
import time
from contextlib import closing, suppress
from http.client import HTTPException
from pathlib import Path

from harness.cluster import sized_like_cluster_up
from marks import NEEDS_KAFKA, known_issue, not_in_ci, promise
from rig import JAVA_OPTIONS, Client, Site, app, attempt, background, baton, connect, entry, send, settings, together, wait, write
from toolchains import slow_syncs

CELLS = """
  static final class Cell extends Entity {
    long uses;
    final long[] body;
    Cell(String key, int n, int bytes) {
      super(key);
      body = new long[bytes / 8];
      long noise = n;
      for (int i = 0; i < body.length; i++) body[i] = noise = noise * 6364136223846793005L + 1442695040888963407L;
    }
    long use() { return ++uses; }
    int size() { return body.length; }
    long spin(long turns) { long x = ++uses; for (long i = 0; i < turns; i++) x = x * 6364136223846793005L + i; return x & 0xffff; }
    long hand(String text, int n) { return n == 0 ? 0 : cell(n - 1).hand(text, n - 1) + text.length(); }
  }
  static Cell cell(int n) { return Entity.get(Cell.class, "c" + n); }
  @Workflow public static void lay(int from, int to, int bytes) { for (int n = from; n < to; n++) new Cell("c" + n, n, bytes); }
  @Workflow public static void use(List<Integer> ns) { for (int n : ns) cell(n).use(); }
  @Workflow public static long measure(int count) {
    long sum = 0;
    for (int n = 0; n < count; n++) sum += cell(n).size();
    cell(0).use();
    return sum;
  }
  @Workflow public static long price(int n, long turns, String order) { return cell(n).spin(turns); }
  @Workflow public static long handDown(int n, String text) { return cell(n).hand(text, n); }
"""
FILLS_HEAPS = "it fills heaps"
NO_EVICTIONS = settings(silenceMillis=10_000, slownessMillis=600_000)  # The workers share few cores, and their collectors pause.


def laid(site, cells, cell_bytes=0):
    site.up()
    step = max(1, min(1000, 1_000_000 // (cell_bytes or 1)))
    for first in range(0, cells, step):
        site.call("Shop/lay", first, min(cells, first + step), cell_bytes)
    site.await_standbys()
    return site


def deaths(site):
    return site.lines("OutOfMemoryError")


def promise_enough_memory(site):
    promise(not deaths(site), deaths(site))


@not_in_ci(FILLS_HEAPS)
def test_large_calls_that_pile_up_at_a_hot_object_fill_no_heap(control):
    site = Site(app(CELLS), *NO_EVICTIONS, workers=12)
    for worker in site.workers:
        worker.java_options = [*JAVA_OPTIONS, *sized_like_cluster_up(1, 512).worker_options, "-XX:ActiveProcessorCount=1"]
    laid(site, 5000)
    end = time.monotonic() + 45

    def client(number):
        time.sleep(number / 24)
        while time.monotonic() < end:
            call = entry("price", random.randrange(5000) if control else 0, 100_000, "o" * 900_000)
            if "committed" not in send(site.urls[number % 12], "/v1/batch", [call])[1]:
                time.sleep(1)
    together(240, client)
    promise_enough_memory(site)


@not_in_ci("it waits a fixed time for an answer")
def test_a_job_with_long_replies_can_be_resumed(control):
    site = Site(app('@Workflow public static String statement(int size) { return "x".repeat(size); }'), workers=3, heap_megabytes=614).up()
    lines = write("lines", f"[{100 if control else 8000}]\n" * 13_000)
    command = ["each", "Shop.statement", "--from", lines, "--job", "statements", "--url", ",".join(site.urls)]
    baton(*command)
    promise(*attempt(*command, "--timeout", 60))


@not_in_ci(FILLS_HEAPS)
def test_many_readers_of_one_large_result_fill_no_heap(control):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    site = Site(app('@Workflow(readOnly = true) public static String text() { return "x".repeat(4_000_000); }'),
                workers=3, heap_megabytes=614).up()
    site.call("Shop/text")

    def read(connection):
        with closing(connection), suppress(OSError, HTTPException):
            body = connection.getresponse()
            while body.read(1 << 20):
                pass
    for _ in range(4):
        readers = [connect(site.url, 40) for _ in range(5 if control else 1000)]
        for reader in readers:
            reader.connect()
        for reader in readers:
            with suppress(OSError):
                reader.request("POST", "/v1/call/Shop/text", "[]")
        together(len(readers), lambda number: read(readers[number]))
        time.sleep(2)
        promise_enough_memory(site)


@not_in_ci(FILLS_HEAPS)
def test_a_text_that_is_handed_down_a_long_chain_fills_no_heap(control):
    site = laid(Site(app(CELLS), workers=3, heap_megabytes=614), 1000)
    assert wait(lambda: deaths(site) or site.reply("Shop/handDown", 10 if control else 900, "x" * 1_000_000, id="a", seconds=40))
    promise_enough_memory(site)


KEEPERS = """
  static final class Link extends Entity {
    Link(String key) { super(key); }
    static Link at(int n) { return find(Link.class, "" + n).orElseGet(() -> new Link("" + n)); }
    int pass(long[] values, int left) { return (left == 0 ? 0 : at(left).pass(values, left - 1)) + values.length; }
  }
  static class Own<V> extends TreeMap<Integer, V> {}
  static final java.util.regex.Pattern GROUPS = java.util.regex.Pattern.compile("(a)".repeat(100));
  @Workflow public static int copies(int count) { return Link.at(0).pass(new long[count / 4], 300); }
  @Workflow public static int matchers(int count) {
    List<Object> kept = new ArrayList<>();
    for (int i = 0; i < count; i++) kept.add(GROUPS.matcher("a"));
    return kept.size();
  }
  @Workflow public static int groups(int count) {
    var inner = java.util.stream.Collectors.groupingBy((Integer i) -> i, Own::new, java.util.stream.Collectors.toSet());
    return java.util.stream.IntStream.range(0, count).boxed()
        .collect(java.util.stream.Collectors.groupingBy(i -> i, Own::new, inner)).size();
  }
  @Workflow public static int garbage(int count) {
    int groups = 0;
    for (int i = 0; i < count; i++) groups += GROUPS.matcher("a").groupCount() / 100;
    return groups;
  }
  // The undo log keeps each element that is overwritten.
  @Workflow public static int overwritten(int count) {
    int groups = 0;
    Object[] last = new Object[1];
    for (int i = 0; i < count; i++, groups++) last[0] = GROUPS.matcher("a");
    return groups;
  }
"""


@not_in_ci(FILLS_HEAPS)
def test_a_call_that_keeps_what_no_price_counts_aborts_for_good(control):
    site = Site(app(KEEPERS), *NO_EVICTIONS, workers=2, heap_megabytes=400).up()
    for workflow in "copies", "matchers", "groups", "overwritten":
        reply = site.reply("Shop/" + workflow, 1000 if control else 4_000_000, id=workflow, seconds=40)
        promise_enough_memory(site)
        promise(reply and (control or reply["error"]["type"] == "baton.LimitExceeded"), f"{workflow} gave {reply}")
    promise(site.outcome("Shop/garbage", 1_000_000) == 1_000_000, "a gigabyte of garbage aborted its call")


@not_in_ci(FILLS_HEAPS)
def test_a_small_field_that_is_added_to_millions_of_objects_fills_no_heap(control):
    source = """
      static final class Product { %s }
      static final class Shelf extends Entity {
        final List<Product> products = new ArrayList<>();
        Shelf(String key, int count) { super(key); for (int i = 0; i < count; i++) products.add(new Product()); }
        int count() { return products.size(); }
      }
      @Workflow public static void open(int count) { new Shelf("s", count); }
      @Workflow public static int count() { return Entity.get(Shelf.class, "s").count(); }
    """
    site = Site(app(source % ""), *NO_EVICTIONS, workers=1, heap_megabytes=400).up()
    site.call("Shop/open", 1000 if control else 500_000)
    assert site.deploy(app(source % "".join(f"long[] sold{n} = new long[24];" for n in range(6))))
    reply = site.reply("Shop/count", seconds=40)
    promise_enough_memory(site)
    promise(reply, "it neither committed nor aborted")


@known_issue("meters-3")
@not_in_ci(FILLS_HEAPS)
def test_a_call_that_keeps_copies_on_a_small_heap_aborts_for_good(control):
    site = Site(app("""
      static final class Link extends Entity {
        long[] body = new long[1_000_000];
        String text = "x".repeat(4_000_000);
        Link(String key) { super(key); }
        long[] body() { return body; }
      }
      @Workflow public static void fill() { new Link("a"); }
      @Workflow public static int keep(int count) {
        List<Object> kept = new ArrayList<>();
        for (int i = 0; i < count; i++) kept.add(Entity.get(Link.class, "a").body());
        return kept.size();
      }"""), heap_megabytes=270).up()
    site.call("Shop/fill")
    reply = site.reply("Shop/keep", 2 if control else 90_000, seconds=20)
    assert not deaths(site)
    promise(reply, "it neither committed nor aborted")


@known_issue("meters-5")
@not_in_ci(FILLS_HEAPS)
def test_entities_that_new_fields_have_grown_are_let_go_after_their_calls(control):
    counts = [300, 800] if control else [size + n for size in (30_000, 80_000) for n in range(3)]
    source = """
      static final class Product { %s }
      static final class Shelf extends Entity {
        final Product[] products;
        Shelf(String key, int count) { super(key); products = new Product[count]; Arrays.setAll(products, i -> new Product()); }
        int count() { return products.length; }
      }
      @Workflow public static void open(int count) { new Shelf("s" + count, count); }
      @Workflow public static int count(int count) { return Entity.get(Shelf.class, "s" + count).count(); }
    """
    site = Site(app(source % ""), *NO_EVICTIONS, workers=2, heap_megabytes=400).up()
    for count in counts:
        site.call("Shop/open", count)
    assert site.deploy(app(source % "".join(f"long[] sold{n} = new long[24];" for n in range(6))))
    for count in counts:
        promise(site.reply("Shop/count", count, seconds=40), f"the call for {count} products neither committed nor aborted")
    promise_enough_memory(site)


@not_in_ci(NEEDS_KAFKA)
def test_calls_that_read_a_migrated_entity_do_not_all_become_heavy(control):
    source = """
      static final class Product { int price = 1; %s }
      static final class Shelf extends Entity {
        final List<Product> products = new ArrayList<>();
        Shelf(String key) { super(key); for (int i = 0; i < 100_000; i++) products.add(new Product()); }
        int price() { int sum = 0; for (int i = 0; i < 10_000; i++) sum += products.get(i).price; return sum; }
      }
      @Workflow public static void open() { new Shelf("s"); }
      @Workflow public static int price() { return Entity.get(Shelf.class, "s").price(); }
    """
    site = Site(app(source % ""), *NO_EVICTIONS, workers=2, heap_megabytes=614).up()
    site.call("Shop/open")
    assert site.deploy(app(source % ("int stock;" if control else 'String unit = "EUR"; boolean active = true; int stock = 1;')))
    assert all(site.call("Shop/price") == 10_000 for _ in range(40))
    counts = [float(line.split()[-1]) for url in site.urls for line in send(url, "/metrics")[1].splitlines()
              if line.startswith("baton_heavy_requests_total")]
    assert counts
    promise(sum(counts) < 20, f"{sum(counts)} of 40 calls were heavy")


@not_in_ci("it waits a fixed time for an answer")
def test_a_call_that_compares_long_texts_ends(control):
    site = Site(app("""@Workflow public static int compare(String upper, String lower, int times) {
        int same = 0;
        for (int i = 0; i < times; i++) same += String.CASE_INSENSITIVE_ORDER.compare(upper, lower) == 0 ? 1 : 0;
        return same;
      }""")).up()
    texts = "\u0416" * 250_000, "\u0436" * 250_000
    assert site.call("Shop/compare", *texts, 1) == 1
    promise(site.reply("Shop/compare", *texts, 10 if control else 150_000, seconds=80), "it neither committed nor aborted in 80 s")


@not_in_ci(FILLS_HEAPS)
def test_changes_to_entities_of_megabytes_fill_no_small_heap(control):
    site = laid(Site(app(CELLS), workers=4, heap_megabytes=108), 100, 20_000 if control else 2_000_000)
    answered, chance = [], random.Random(1)
    for url in site.urls:
        background(lambda url, calls: answered.append(Client(url).batch(calls)),
                   url, [entry("use", chance.sample(range(100), 2)) for _ in range(100)])
    assert wait(lambda: deaths(site) or answered == [True] * 4)
    promise_enough_memory(site)


@not_in_ci("the call must come while a worker is away")
def test_a_call_that_needs_the_large_worker_does_not_abort_while_that_restarts(control):
    site = laid(Site(app(CELLS), *NO_EVICTIONS, workers=3, heap_megabytes=614).with_large_worker(4096), 1200, 40_000)
    small, large = Client(*site.urls[:2]), site.workers[2]
    expected = small.call("Shop/measure", 1200)
    if not control:
        large.kill()
    small.reply("Shop/measure", 1200, id="a", seconds=50)
    large.start()
    site.await_standbys()
    outcome = small.outcome("Shop/measure", 1200, id="a")
    promise(outcome == expected, f"a call that commits with no fault has the final reply {outcome}")


@not_in_ci("the kill must come before the next snapshot")
def test_small_workers_outlive_the_replay_of_a_large_workers_request(control):
    site = laid(Site(app(CELLS), *NO_EVICTIONS, workers=3, heap_megabytes=400).with_large_worker(4096), 190, 1_000_000)
    small, large = Client(*site.urls[:2]), site.workers[2]
    for _ in range(4):
        time.sleep(2)  # A snapshot is taken, so the next is not near.
        Client(large.url).call("Shop/measure", 190)
        time.sleep(5 if control else 0)
        large.kill()
        wait(lambda: deaths(site) or small.reply("Shop/use", [0], seconds=2), 60)
        promise_enough_memory(site)
        large.start()
        site.await_standbys()
    assert control or site.lines("replaying"), "a snapshot always came before the kill"


@not_in_ci(FILLS_HEAPS)
def test_a_large_workers_request_may_change_many_entities_of_small_ones(control):
    site = Site(app(CELLS), *NO_EVICTIONS, workers=3, heap_megabytes=1024 if control else 150)
    laid(site.with_large_worker(4096), 190, 1_000_000)
    trouble = "was lost|OutOfMemoryError"
    assert not site.lines(trouble)
    for id in "abc":
        has_ended = wait(lambda: site.lines(trouble) or Client(site.urls[2]).reply("Shop/use", list(range(190)), id=id, seconds=40))
        promise(has_ended, "the call got no final reply")
        promise(not site.lines(trouble), site.lines(trouble))
        assert site.get("/v1/requests/" + id)["status"] == "committed"


@not_in_ci(FILLS_HEAPS)
def test_the_input_since_the_last_snapshot_fills_no_heap(control):
    site, stalled = Site(app(CELLS), workers=2, heap_megabytes=384), Path("stalled")
    site.start(site.logs)  # Their disks do not stall.
    with slow_syncs(stall_file=str(stalled)):
        laid(site, 4)
    if not control:
        stalled.touch()

    def client(number):
        for _ in range(5500):
            if not site.reply("Shop/price", number, 0, secrets.token_urlsafe(18_000), seconds=90):
                return  # Holding calls back is right.
    together(4, client)
    stalled.unlink(missing_ok=True)
    for worker in site.workers:
        worker.kill()
    site.start(site.workers)
    assert wait(lambda: deaths(site) or site.reply("Shop/use", [0], seconds=2))
    promise_enough_memory(site)


@not_in_ci("it times a failover, on eight quiet cores")
def test_a_failover_takes_seconds_beside_large_entities_that_are_only_read(control):
    site = Site(app("""
      public static class Prices extends Entity {
        private final Map<Integer, Integer> cents = new HashMap<>();
        Prices(String key) { super(key); for (int item = 0; item < 50_000; item++) cents.put(item, 1000 + item); }
        int of(int item) { return cents.get(item); }
      }
      static class Order extends Entity { final int cents; Order(String key, int cents) { super(key); this.cents = cents; } }
      @Workflow public static void publish(String key) { new Prices(key); }
      @Workflow public static void order(Prices prices, int item) { new Order(Request.id(), prices.of(item)); }
    """), *NO_EVICTIONS, *settings(snapshotMillis=3000), workers=5, heap_megabytes=614).up()
    for number in range(160):
        Client(site.urls[number % 5]).call("Shop/publish", f"list-{number}")
    site.await_standbys()
    for item in range(60):
        assert Client(site.urls[item % 5]).batch([entry("order", f"list-{number}", item) for number in range(160)])
    time.sleep(10 if control else 0)  # A snapshot then leaves nothing to replay.
    entered = len(site.lines("entered generation"))
    site.workers[-1].kill()
    killed_at = time.monotonic()
    assert wait(lambda: len(site.lines("entered generation")) > entered)
    site.call("Shop/order", "list-0", 0)
    seconds = time.monotonic() - killed_at
    promise(seconds < 5, f"nobody was served for {seconds:.0f} s")


@not_in_ci("it needs a heap of gigabytes")
def test_an_entity_within_a_raised_limit_can_be_stored(control):
    site = Site(app("""public static class Diary extends Entity {
        private final List<String> pages = new ArrayList<>();
        Diary(String key) { super(key); }
        @Workflow public static void open() { new Diary("d"); }
        @Workflow public int write(String letter) { pages.add(letter.repeat(6_000_000 + pages.size())); return pages.size(); }
      }"""), *settings(valueBytes=48 << 20), workers=1, heap_megabytes=3686).up()
    site.call("Diary/open")
    stop = "too large for a file"
    for page in range(6):
        assert wait(lambda: site.lines(stop) or site.reply("Diary/d/write", "x" if control else "\u0436", id=f"p{page}", seconds=10))
    assert wait(lambda: site.lines(stop) or send(site.url, "/v1/admin/entities/Diary")[0] == 200)  # That returns after a snapshot.
    promise(not wait(lambda: site.lines(stop), 5), site.lines(stop))


def test_one_request_removes_25000_rising_keys_of_an_index(control):
    site = Site(app("""
      static final Index<Integer> SEATS = Index.named("seats");
      @Workflow public static void fill(int from) { for (int i = from; i < from + 5000; i++) SEATS.put(i, i); }
      @Workflow public static void clear(int first, int step) { for (int i = 0; i < 25_000; i++) SEATS.remove(first + i * step); }""")).up()
    for first in range(0, 30_000, 5000):
        site.call("Shop/fill", first)
    outcome = site.outcome("Shop/clear", *((26_000, -1) if control else (1000, 1)))
    assert outcome in (None, "baton.LimitExceeded"), outcome
    promise(outcome is None, outcome)
