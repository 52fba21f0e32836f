"""What a deploy does to stored entities, and which deploys take effect."""
import json
import re
import secrets
import shutil
import subprocess
import time
from pathlib import Path
from urllib.parse import urlencode

from marks import known_issue, not_in_ci, promise
from rig import IMPORTS, Client, Site, app, baton, connect, jar, send, settings, wait, write
from toolchains import CLASS_PATH, jdk

UNRELATED = "@Workflow public static void ping() {}"
VERSION = "@Workflow public static int version() { return %d; }"


@not_in_ci("it waits a fixed time for an answer")
def test_an_entity_is_served_after_the_keys_of_its_large_set_get_a_hash_code(control):
    source = """
      static final class Fan {
        final String name, email;
        Fan(int i) { name = "Fan number " + i; email = "Fan" + i + "@example.com"; }
        %s
      }
      public static class Club extends Entity {
        private final Set<Fan> fans = new HashSet<>();
        Club(String key) { super(key); }
        @Workflow public void join(int from) { for (int i = from; i < from + 2000; i++) fans.add(new Fan(i)); }
        @Workflow public int size() { return fans.size(); }
      }
      @Workflow public static void open() { new Club("c"); }"""
    equality = """
      public boolean equals(Object o) { return o instanceof Fan f && f.name.equalsIgnoreCase(name) && f.email.equalsIgnoreCase(email); }
      public int hashCode() { return Objects.hash(name.toLowerCase(), email.toLowerCase()); }"""
    site = Site(app(source % (equality if control else "")), workers=3).up()
    site.call("Shop/open")
    for first in range(0, 40_000, 2000):
        site.call("Club/c/join", first)
    site.deploy(app(source % equality + UNRELATED))
    reply, failures = site.reply("Club/c/size", seconds=30), site.lines("request failed")
    assert reply or failures
    promise(not failures and reply.get("result") == 40_000, f"the call got {reply}, and workers said {failures[:1]}")


def test_a_field_that_is_added_to_a_shared_object_is_the_same_for_all_holders(control):
    source = """
      public static class Terms { final int percent = 3; %s }
      public static class Party extends Entity {
        private final Terms terms;
        Party(String key, Terms terms) { super(key); this.terms = terms; }
        %s
      }
      @Workflow public static void sign() { Terms terms = new Terms(); new Party("buyer", terms); new Party("seller", terms); }"""
    field = "final List<String> clauses = new ArrayList<>();"
    methods = """
      @Workflow public void add(String text) { terms.clauses.add(text); }
      @Workflow(readOnly = true) public List<String> clauses() { return terms.clauses; }"""
    site = Site(app(source % (field if control else "", ""))).up()
    site.call("Shop/sign")
    assert site.deploy(app(source % (field, methods)))
    expected = {None: ["no refunds"], "baton.Unsupported": []}[site.outcome("Party/buyer/add", "no refunds")]
    buyer, seller = site.call("Party/buyer/clauses"), site.call("Party/seller/clauses")
    promise(buyer == seller == expected, f"the buyer has {buyer}, and the seller {seller}")


def test_an_index_that_comes_back_can_be_read(control):
    record, named = 'record Wish(String item) { String text() { return "a wish for " + item; } }', 'Index.<Wish>named("wishes")'
    drain = """%s @Workflow public static List<String> drain() {
        List<String> texts = new ArrayList<>();
        for (Wish wish : %s.all().take(10)) texts.add(wish.text());
        return texts;
      }""" % ((f"static final Index<Wish> WISHES = {named};", "WISHES") if control else ("", named))
    site = Site(app(record + "@Workflow public static void wish(String item) { %s.put(item, new Wish(item)); }" % named)).up()
    site.call("Shop/wish", "tea")
    assert site.deploy(app(record + UNRELATED)) and site.deploy(app(record + drain))
    outcome = site.outcome("Shop/drain")
    promise(outcome == ["a wish for tea"], f"taking the entries gave {outcome}")


@not_in_ci("it fills a heap")
def test_a_large_added_field_does_not_end_the_process(control):
    source = """
      static final class Product { final int id; %s Product(int id) { this.id = id; } }
      public static class Catalogue extends Entity {
        private final List<Product> products = new ArrayList<>();
        Catalogue(String key) { super(key); }
        @Workflow public void add() { for (int i = 0; i < 50_000; i++) products.add(new Product(products.size())); }
        @Workflow(readOnly = true) public int size() { return products.size(); }
      }
      @Workflow public static void open() { new Catalogue("c"); }"""
    site = Site(app(source % "")).up()
    site.call("Shop/open")
    for _ in range(6):
        site.call("Catalogue/c/add")
    site.deploy(app(source % f"final long[] soldPerDay = new long[{1 if control else 365}];"))
    assert wait(lambda: site.lines("OutOfMemoryError") or site.reply("Catalogue/c/size", seconds=10))
    promise(not site.lines("OutOfMemoryError"), site.lines("OutOfMemoryError"))


def test_unedited_sources_are_accepted_when_compiled_as_their_pom_says(control):
    baton("new", "shop")
    shutil.rmtree("shop/src")
    source = write("shop/src/main/java/shop/Jobs.java", IMPORTS + """public class Jobs extends Entity {
        public enum Tier { FREE, PRO }
        record Job(Tier tier, String name) {}
        private final Queue<Job> byTier =
            new PriorityQueue<>(Comparator.comparing(job -> switch (job.tier()) { case PRO -> 0; case FREE -> 1; }));
        private final Set<Job> byName = new TreeSet<>(new Comparator<Job>() {
          public int compare(Job a, Job b) { return a.name().compareTo(b.name()); }
        });
        Jobs(String key) { super(key); }
        @Workflow public static void open(String key) { new Jobs(key); }
        @Workflow public String add(Tier tier, String name) {
          byTier.add(new Job(tier, name));
          byName.add(new Job(tier, name));
          return byTier.peek().name() + byName.iterator().next().name();
        }
      }""")
    release = re.search(r"<maven.compiler.release>(\d+)<", Path("shop/pom.xml").read_text())[1]
    site = Site("shop").up()
    site.call("Jobs/open", "j")
    site.call("Jobs/j/add", "FREE", "a")
    jdk("javac", "-g", "-parameters", "-proc:none", "-cp", CLASS_PATH, "-d", "out", *([] if control else ["--release", release]), source)
    promise(site.deploy("out"), f"the same sources were refused when compiled for release {release}")
    assert site.call("Jobs/j/add", "PRO", "b") == "ba"


def test_a_stored_inner_class_may_begin_to_use_its_entity(control):
    source = """public static class Invoice extends Entity {
        private final class Line { private long cents = 300; long total() { return %s; } }
        private long copies = 2;
        private final List<Line> lines = new ArrayList<>();
        Invoice(String key) { super(key); lines.add(new Line()); }
        @Workflow public static void open(String key) { new Invoice(key); }
        @Workflow public long total() { return lines.get(0).total(); }
      }"""
    site = Site(app(source % ("cents + copies" if control else "cents"))).up()
    site.call("Invoice/open", "i")
    promise(site.deploy(app(source % "cents * copies")), "the edit of a method was refused")
    assert site.call("Invoice/i/total") == 600


def test_a_call_still_fits_its_limits_after_an_unrelated_deploy(control):
    source = """
      record Article(String name, int size) { public int hashCode() { return Objects.hash(name, size); } }
      public static class Store extends Entity {
        private final Map<Article, Integer> prices = new HashMap<>();
        Store(String key) { super(key); for (int size = 0; size < 3000; size++) prices.put(new Article("screw", size), 1); }
        Map<Article, Integer> prices() { return prices; }
      }
      @Workflow public static void open() { new Store("s"); }
      @Workflow public static long bill(Store store) {
        long total = 0;
        for (int size = 0; size < 1000; size++) total += store.prices().get(new Article("screw", size));
        return total;
      }"""
    site = Site(app(source)).up()
    site.call("Shop/open")
    assert site.call("Shop/bill", "s") == 1000
    assert control or site.deploy(app(source + UNRELATED))
    outcome = site.outcome("Shop/bill", "s")
    promise(outcome == 1000, f"the same call now gives {outcome}")


def test_a_read_that_writes_still_aborts_after_an_unrelated_deploy(control):
    source = """
      record Article(String name) {}
      public static class Depot extends Entity {
        private final Set<Article> articles = new HashSet<>();
        Depot(String key) { super(key); articles.add(new Article("hat")); }
        @Workflow(readOnly = true) public boolean take(String name) { return !name.isEmpty() && articles.remove(new Article(name)); }
      }
      @Workflow public static void open() { new Depot("d"); }"""
    site = Site(app(source)).up()
    site.call("Shop/open")
    assert site.outcome("Depot/d/take", "hat") == "baton.Unsupported"
    assert control or site.deploy(app(source + UNRELATED))
    outcome = site.outcome("Depot/d/take", "hat")
    promise(outcome == "baton.Unsupported", f"the read gave {outcome}")


def begin_deploy(worker, file):
    """Sends the whole request, and leaves the response unread."""
    connection = connect(worker.url)
    secret = (worker.data / "baton-admin-token").read_text().strip()
    connection.request("POST", "/v1/admin/deploy?replaces=any", Path(file).read_bytes(), {"Authorization": "Bearer " + secret})
    return connection


def deploy(worker, file):
    assert begin_deploy(worker, file).getresponse().status == 200


def tries_with_a_paused_worker(first_jar):
    """Each try begins on that jar. It gives the worker that is paused, and the other."""
    site = Site(first_jar, workers=2).up()
    for _ in range(10):
        site.await_standbys()
        deploy(site.workers[1], first_jar)
        time.sleep(2)
        site.workers[0].pause()
        yield site.workers


@not_in_ci("it is a race")
def test_a_rollback_that_a_stale_worker_confirms_has_taken_effect(control):
    first, second = jar(VERSION % 1), jar(VERSION % 2)
    for paused, other in tries_with_a_paused_worker(first):
        deploy(other, second)
        if control:
            paused.resume()
            assert Client(paused.url).call("Shop/version") == 2
        connection = begin_deploy(paused, first)
        paused.resume()
        status, version = connection.getresponse().status, Client(other.url).call("Shop/version")
        promise(status != 200 or version == 1, f"the way back to version 1 got a 200, and version {version} runs")


@not_in_ci("it is a race")
def test_an_abandoned_deploy_does_not_replace_a_later_one(control):
    first, second, third = (jar(VERSION % number) for number in (1, 2, 3))
    for paused, other in tries_with_a_paused_worker(first):
        if not control:
            connection = begin_deploy(paused, second)
            time.sleep(1)
            connection.close()
        deploy(other, second)
        deploy(other, third)
        assert Client(other.url).call("Shop/version") == 3
        paused.resume()
        promise(not wait(lambda: Client(other.url).call("Shop/version") != 3, 12), "the cluster left version 3 by itself")


def test_a_deploy_that_a_proxy_delays_does_not_replace_a_later_one(control):
    first, second, third = (jar(VERSION % number) for number in (1, 2, 3))
    site = Site(first).up()
    _, preview = send(site.url, "/v1/admin/deploy?preview", Path(second).read_bytes())
    query = "?" + urlencode({"replaces": json.loads(preview)["replaces"]})
    deploy(site.workers[0], third)
    assert site.call("Shop/version") == 3
    assert send(site.url, "/v1/admin/deploy" + (query if control else ""), Path(second).read_bytes())[0] in (200, 400, 409)
    promise(site.call("Shop/version") == 3, "a deploy from before version 3 has replaced it")


def test_another_user_of_the_host_cannot_deploy(control):
    site = Site(app(VERSION % 1), *(["--admin-token-file", write("admin", secrets.token_hex(32))] if control else [])).up()
    subprocess.run(["curl", "-qsS", "--noproxy", "*", "--data-binary", "@-", site.url + "/v1/admin/deploy?replaces=any"],
                   input=Path(jar(VERSION % 2)).read_bytes(), user=65534, group=65534, extra_groups=[], cwd="/", check=True,
                   stdout=subprocess.PIPE)
    promise(site.call("Shop/version") == 1, "root's worker runs the code that the user nobody sent")


def test_stored_keys_of_a_checked_format_are_found_after_a_deploy(control):
    source = """
      public static class Stock extends Entity {
        private final Map<String, Long> counts = new HashMap<>();
        Stock(String key) { super(key); }
        private static String at(String sku) {
          if (!sku.matches("[A-Z]{3}-[0-9]+")) throw new IllegalArgumentException(sku);
          return "%s" + sku;
        }
        @Workflow public void put(String sku, long count) { counts.put(at(sku), count); }
        @Workflow(readOnly = true) public long left(String sku) { return counts.getOrDefault(at(sku), 0L); }
      }
      @Workflow public static void open(String key) { new Stock(key); }"""
    site = Site(app(source % "sku:"), workers=3).up()
    site.call("Shop/open", "main")
    site.call("Stock/main/put", "TEA-12", 40)
    assert site.deploy(app(source % "sku:" + UNRELATED), "--dry-run")  # It waits for a snapshot with that key.
    is_accepted = site.deploy(app(source % ("sku:" if control else "item/") + UNRELATED))
    assert is_accepted or not control
    left = site.call("Stock/main/left", "TEA-12")
    promise(left == 40, f"{left} of 40 are left")


def test_the_result_of_an_ended_run_follows_a_change_of_unit(control):
    source = """
      public static class Account extends Entity {
        private long balance = %d;
        Account(String key) { super(key); }
        @Workflow public long accept(Quote quote) { return balance -= quote.result().orElseThrow(); }
        %s
      }
      public static class Quote extends Run<Long> {
        Quote(String key) { super(key); }
        protected Long run() { return %dL; }
        %s
      }
      @Workflow public static void open(String key) { new Account(key); new Quote(key).start(); }"""
    of_account = "@Migration(2) private void toCents() { balance *= 100; }"
    of_quote = "@Migration(2) private void toCents() { migrateResult(dollars -> 100 * dollars); }"
    site = Site(app(source % (100, "", 25, ""))).up()
    site.call("Shop/open", "ann")
    if control or not site.deploy(app(source % (10_000, of_account, 2_500, ""))):
        assert site.deploy(app(source % (10_000, of_account, 2_500, of_quote)))
    balance = site.call("Account/ann/accept", "ann")
    promise(balance == 7_500, f"$100 less $25 left {balance} cents")


SHELF = """
      static final class Product { %s }
      public static class Shelf extends Entity {
        private final List<Product> products = new ArrayList<>();
        Shelf(String key) { super(key); }
        @Workflow public void add(int count) { for (int i = 0; i < count; i++) products.add(new Product()); }
      }
      @Workflow public static void open() { new Shelf("s"); }"""


def test_a_small_added_field_leaves_an_entity_within_its_limit(control):
    site = Site(app(SHELF % ""), "--set=valueBytes=100000").up()
    site.call("Shop/open")
    site.call("Shelf/s/add", 10 if control else 1_000)
    assert site.deploy(app(SHELF % "" + UNRELATED), "--dry-run")  # It waits for a snapshot with those.
    is_accepted = site.deploy(app(SHELF % "final long[] sold = new long[24];"))
    assert is_accepted or not control
    outcome = site.outcome("Shelf/s/add", 1)
    promise(outcome is None, f"adding one more gave {outcome}")


@known_issue("since-the-snapshot")
def test_a_small_added_field_is_held_against_the_latest_writes(control):
    site = Site(app(SHELF % ""), *settings(valueBytes=100_000, snapshotMillis=500 if control else 3_600_000)).up()
    site.call("Shop/open")
    site.call("Shelf/s/add", 1)
    assert site.deploy(app(SHELF % "" + UNRELATED))  # Its switch takes a snapshot with every class.
    site.call("Shelf/s/add", 1_000)
    assert not control or site.deploy(app(SHELF % ""), "--dry-run")
    site.deploy(app(SHELF % "final long[] sold = new long[24];"))
    outcome = site.outcome("Shelf/s/add", 1)
    promise(outcome is None, f"adding one more gave {outcome}")
