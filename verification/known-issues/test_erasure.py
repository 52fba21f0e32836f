"""What must leave the nodes' files, by a purge or by itself."""
import re
import secrets
import subprocess
import time
from datetime import datetime
from pathlib import Path

from harness.host import run
from marks import NEEDS_KAFKA, known_issue, not_in_ci, promise
from rig import Site, app, attempt, background, baton, begin, dated_id, entry, settings, wait, write
from stored import stored
from test_access import certify
from toolchains import jdk

PEOPLE = """
  @Workflow public static void enrol(String key, String card, int words, long millis) { new Person(key, card, words, millis); }
  @Workflow public static void erase(List<Person> people) { for (Person person : people) person.erase(); }
  @Workflow public static String card(long number) { return "CARD-" + number; }
  public static class Person extends Entity implements Timed, Deletable {
    final String card;
    final long[] photo;
    boolean hasWoken;
    Person(String key, String card, int words, long millis) {
      super(key);
      this.card = card;
      photo = new long[words];
      for (int i = 0; i < words; i++) photo[i] = Request.random().nextLong();
      if (millis > 0) wakeAt(Request.time().plusMillis(millis));
    }
    public void wake() { hasWoken = true; }
    @Workflow(readOnly = true) public boolean hasWoken() { return hasWoken; }
    void erase() { delete(); }
  }"""
CARD = "CARD-[0-9a-f]{13}"


def new_card():
    return "CARD-" + secrets.token_hex(7)[:13]


def purge(site):
    baton("purge", "--url", site.url)


def purge_at_once(site):
    """Over HTTP, without the time that a command takes to start."""
    status, text = site.exchange("/v1/admin/purge?id=" + secrets.token_hex(8), b"")
    assert status == 200, text


def left_on_log_nodes(site, pattern):
    """Kafka deletes a file some seconds after its trim."""
    wait(lambda: not stored(site.folder, pattern), 20, 2)
    return stored(site.folder, pattern)


def trickle(site):
    def calls():
        while True:
            site.reply("Shop/enrol", secrets.token_hex(8), "", 0, 0)
            time.sleep(0.02)
    background(calls)


INDEX = """
  static final Index<Integer> BY_EMAIL = Index.named("byEmail");
  @Workflow public static void join(String email) { BY_EMAIL.add(email, 1); }
  @Workflow public static void erase(String email) { BY_EMAIL.remove(email); }
  @Workflow public static boolean has(String email) { return BY_EMAIL.find(email).isPresent(); }"""


@not_in_ci("a purge has deadlines")
def test_a_purge_erases_a_key_that_left_an_index_under_0_3_0(control):
    """The backup is of 0.3.0's `baton dev`, after the calls of the next test. The control takes the remedy."""
    site, erased = Site(app(INDEX), "--edited"), "maria.gonzalez@example.com"
    baton("restore", Path(__file__).with_name("index-0.3.0"), "--log", site.log)
    site.up()
    assert wait(lambda: stored(site.folder, erased))
    for number in range(20 if control else 0):
        site.call("Shop/erase", f"z{number:03}@example.com")
    purge(site)
    promise(not stored(site.folder, erased), "the address is in the files after a purge")
    promise(site.call("Shop/has", "a110@example.com") and site.call("Shop/has", "z000@example.com") != control, "the index lost its way")


@not_in_ci("a purge has deadlines")
def test_a_purge_erases_a_key_that_has_left_an_index(control):
    site = Site(app(INDEX)).up()
    # The first split of a node falls between these two.
    neighbour, erased = "maria.gonzalez@example.co", "maria.gonzalez@example.com"
    for email in [*(f"a{i:03}@example.com" for i in range(10 if control else 111)), neighbour, erased,
                  *(f"z{i:03}@example.com" for i in range(20))]:
        site.call("Shop/join", email)
    assert wait(lambda: stored(site.folder, erased))
    for email in neighbour, erased:
        site.call("Shop/erase", email)
    purge(site)
    purge(site)
    promise(not stored(site.folder, erased), "the address is in the files after two purges")


@not_in_ci("a purge has deadlines")
def test_a_purge_erases_the_key_of_a_deleted_entity_that_woke(control):
    site, key = Site(app(PEOPLE)).up(), new_card()
    site.call("Shop/enrol", key, "", 0, 10**9 if control else 200)
    assert control or wait(lambda: site.call(f"Person/{key}/hasWoken"))
    assert wait(lambda: stored(site.folder, key))
    site.call("Shop/erase", [key])
    purge(site)
    purge(site)
    promise(not stored(site.folder, key), "the key is in the files after two purges")


def purge_after_a_restore(control):
    site = Site(app(PEOPLE), workers=1).up()
    site.call("Shop/enrol", "ann", new_card(), 0, 0)
    assert wait(lambda: stored(site.folder, CARD))
    if not control:
        baton("backup", "--log", site.log, "-o", "backup")
        site.restore_into_new_topic("backup")
    site.call("Shop/erase", ["ann"])
    succeeded, output = attempt("purge", "--url", site.url)
    assert succeeded or "topic" in output, output
    return site, output


@not_in_ci(NEEDS_KAFKA)
def test_a_purge_erases_or_names_the_topic_from_before_a_restore(control):
    site, output = purge_after_a_restore(control)
    promise("topic" in output or not left_on_log_nodes(site, CARD), f"the erased value is in the files after: {output}")


@not_in_ci("it measures four minutes")
def test_an_erased_value_leaves_the_log_within_its_bound(control):
    feed_seconds = 16 if control else 224
    bound_seconds, trim_seconds = feed_seconds + 1 + 4, 8
    site = Site(app(PEOPLE), *settings(keepFeedSeconds=feed_seconds, keepRepliesSeconds=1, purgeSeconds=1)).up()
    log, erased_at = site.workers[0].data / "log", {}
    for number in range(18):
        site.call("Shop/enrol", f"p{number}", card := new_card(), 0, 0)
        assert wait(lambda: stored(log, card))
        site.call("Shop/erase", [f"p{number}"])
        erased_at[card] = time.monotonic()
        time.sleep(1)
    while (now := time.monotonic()) and (left := stored(log, CARD) & erased_at.keys()):
        age_seconds = now - min(map(erased_at.get, left))
        promise(age_seconds <= bound_seconds + trim_seconds, f"a value is left after {age_seconds:.0f} s; the bound is {bound_seconds}")
        time.sleep(0.5)


@not_in_ci("the pause must meet a trim")
def test_a_purge_outlasts_a_short_pause_of_one_log_node(control):
    site = Site(app(PEOPLE), workers=1).up()
    site.call("Shop/card", 0)
    trickle(site)
    for log in site.logs:
        bases, command = len(site.lines("base committed")), begin("purge", "--url", site.url)
        assert wait(lambda: len(site.lines("base committed")) >= bases + 2, pause_seconds=0.01)  # The trims follow the second base.
        if not control:
            time.sleep(0.4)
            log.pause()
            time.sleep(3)
            log.resume()
        output = command.communicate()[0]
        promise(command.returncode == 0, output)


def enrol_megabytes(site, card_of):
    keys = [f"p{i}" for i in range(400)]
    for first in range(0, len(keys), 50):
        assert site.batch([entry("enrol", key, card_of(), 4000, 0) for key in keys[first:first + 50]])
    return keys


@not_in_ci("the purge must meet a periodic base")
def test_a_purge_during_a_base_erases_the_values(control):
    site = Site(app(PEOPLE), *settings(purgeSeconds=120, baseBytesPerSecond=500_000), workers=1).up()
    site.call("Shop/enrol", "first", new_card(), 0, 0)
    assert wait(lambda: stored(site.folder, CARD))
    keys, log = ["first", *enrol_megabytes(site, new_card)], site.logs[0].data
    site.get("/v1/admin/entities/Person")  # Returns after a snapshot.

    def log_bytes():
        return sum(file.stat().st_size for file in log.rglob("*.log"))
    before = log_bytes()
    assert control or wait(lambda: log_bytes() > before + 200_000), "no periodic base began"
    site.call("Shop/erase", keys)
    purge_at_once(site)
    left = left_on_log_nodes(site, CARD)
    promise(not left, f"{len(left)} erased values are in the files after the purge")


@not_in_ci("replies must expire during the purge")
def test_a_purge_reaches_the_horizon_that_it_prints(control):
    site = Site(app(PEOPLE), *settings(keepRepliesSeconds=15, purgeSeconds=86400, baseBytesPerSecond=2_000_000), workers=1).up()
    enrol_megabytes(site, str)

    def store_a_reply_with_its_date():
        millis = int(time.time() * 1000)
        site.reply("Shop/card", millis, id=dated_id(millis))
    wait(store_a_reply_with_its_date, 20, 0.02)
    command = begin("purge", "--url", site.url)
    while not control and command.poll() is None:
        store_a_reply_with_its_date()
    printed = re.search(r"dated from (\S+)Z", command.communicate()[0])[1]
    horizon_millis = round(1000 * datetime.fromisoformat(printed + "+00:00").timestamp())
    time.sleep(10)
    dates = [int(card.removeprefix("CARD-")) for card in stored(site.folder, r"CARD-\d{13}")]
    promise(min(dates) >= horizon_millis, f"the files have a reply from {horizon_millis - min(dates)} ms before the printed horizon")


@not_in_ci("it is a race")
def test_a_purge_right_after_a_deletion_erases_the_key(control):
    site = Site(app(PEOPLE), *settings(snapshotMillis=10_000), workers=1).up()
    trickle(site)
    for _ in range(3):
        site.call("Shop/enrol", key := new_card(), "", 0, 0)
        assert wait(lambda: stored(site.folder, key))
        site.get("/v1/admin/entities/Person")  # Returns after a snapshot.
        site.call("Shop/erase", [key])
        time.sleep(25 if control else 0)
        purge_at_once(site)
        promise(not left_on_log_nodes(site, key), "the key is in the files after the purge")


@not_in_ci("it waits a minute for a reply to expire")
def test_a_purge_after_a_deploy_erases_an_expired_reply(control):
    site = Site(app(PEOPLE), *settings(keepRepliesSeconds=60, purgeSeconds=3600), workers=1).up()
    site.call("Shop/card", 4000123412341, id=dated_id())
    time.sleep(70)
    assert stored(site.folder, CARD)
    assert control or site.deploy(app(PEOPLE + "@Workflow public static void ping() {}"))
    purge(site)
    promise(not left_on_log_nodes(site, CARD), "the reply is in the files after the purge")


@not_in_ci(NEEDS_KAFKA)
def test_a_purge_names_the_log_node_that_has_set_files_aside(control):
    site = Site(app(PEOPLE), workers=1).up()
    keepers = [] if control else [site.logs[1]]
    for log in keepers:
        write(f"{log.data}/damaged-baton-0-00000000000000000000.log-1", new_card())
    output = baton("purge", "--url", site.url)
    promise([log for log in site.logs if log.address + " has damaged-" in output] == keepers and "did not say" not in output, output)
    assert all(any(log.data.glob("damaged-*")) for log in keepers), "it may be the last copy"


@not_in_ci(NEEDS_KAFKA)
def test_no_log_node_keeps_an_erased_value_once_the_topic_from_before_a_restore_is_deleted(control):
    site, _ = purge_after_a_restore(control)
    if not control:
        assert left_on_log_nodes(site, CARD)
        assert "stays" in attempt("delete-topic", "restored", "--log", site.log, "--discard")[1]
        baton("delete-topic", "baton", "--log", site.log, "--topic", "restored")
    promise(not left_on_log_nodes(site, CARD), "the erased value is in the older topic")
    for node in site.nodes:
        node.kill()
    site.up().call("Shop/enrol", "bob", "", 0, 0)


@not_in_ci(NEEDS_KAFKA)
def test_log_nodes_with_certificates_close_their_connections_for_a_purge(control):
    certify("ca", "peer")
    files = {} if control else {"cert": "peer.pem", "key": "peer.key", "ca": "ca.pem"}
    flags = [f"--peer-{flag}={Path(file).absolute()}" for flag, file in files.items()]
    site = Site(app(PEOPLE), *flags, workers=1)
    for log in site.logs:
        log.flags += flags
    site.start(site.logs)
    assert wait(lambda: all(map(site.serves, site.logs)))
    baton("init", site.workers[0].app, "--log", site.log, *flags)
    site.workers[0].start()
    site.call("Shop/enrol", "ann", "", 0, 0)
    output = baton("purge", "--url", site.url)
    promise("The log is purged" in output and "have not closed" not in output, output)


@not_in_ci("the purge must end before the kernel gives up a closed connection")
def test_a_purge_outlasts_the_late_appends_of_a_restarted_worker(control):
    site, card = Site(app(PEOPLE), workers=1).up(), new_card()
    worker, = site.workers
    for number in range(20):
        site.call("Shop/enrol", f"p{number}", "", 0, 0)
    time.sleep(3)  # No snapshot may be ahead of the next append.
    ports = {line.split()[3].rpartition(":")[2] for line in subprocess.getoutput("ss -Htnp").splitlines() if f"pid={worker.pid()}," in line}
    # Only the present connections are cut, so the next process reaches the log.
    cut = "tcp sport { %s } tcp dport { %s } drop;" % (",".join(ports), ",".join(str(log.ports()[0]) for log in site.logs))
    run("nft", "table inet cut { chain arriving { type filter hook input priority 0; %s }; }" % ("" if control else cut))
    site.reply("Shop/enrol", "ann", card, 0, 0, id="ann", seconds=1)
    worker.kill()
    worker.start()
    site.call("Shop/enrol", "ann", card, 0, 0, id="ann")
    site.call("Shop/erase", ["ann"])
    purge(site)
    assert not left_on_log_nodes(site, card)
    run("nft", "delete table inet cut")
    promise(not wait(lambda: stored(site.folder, card), 70, 1), "the erased value came back to the log's files after the purge")


@known_issue("upper-case-id")
@not_in_ci("the call must come before its ID expires")
def test_the_reply_to_an_upper_case_uuid_expires(control):
    site = Site(app(PEOPLE), *settings(keepRepliesSeconds=20)).up()
    millis = int(time.time() * 1000)
    earlier, later = dated_id(millis - 1) if control else dated_id(millis - 1).upper(), dated_id(millis)
    site.call("Shop/card", 1, id=earlier)
    assert wait(lambda: site.call("Shop/card", 2) and site.exchange("/v1/requests/" + later)[0] == 410, pause_seconds=1)
    status = site.exchange("/v1/requests/" + earlier)[0]
    assert status in (200, 410)
    promise(status == 410, "the reply is kept, though a later ID has expired")


def test_an_export_leaves_out_a_librarys_transient_field(control):
    jdk("javac", "-d", "library", write("Login.java", """
      package lib;
      public class Login implements java.io.Serializable { public String user; public transient String password; %s }
    """ % ("" if control else "private void writeObject(java.io.ObjectOutputStream out) throws Exception { out.defaultWriteObject(); }")))
    site = Site(app("""
      static class Session extends Entity {
        final lib.Login login = new lib.Login();
        Session(String key) { super(key); login.user = "ann"; login.password = "tulip"; }
      }
      @Workflow public static void open() { new Session("s"); }
    """) + ":library").up()
    site.call("Shop/open")
    site.get("/v1/admin/entities/Session")  # Returns after a snapshot.
    baton("export", "--log", site.log, "-o", "export")
    exported = subprocess.getoutput("find export -type f -exec zcat -f {} +")
    assert "ann" in exported, exported
    promise("tulip" not in exported, exported)
