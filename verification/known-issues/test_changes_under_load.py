"""A deploy beside queued calls, and a purge over a slow link. Both are posted, since a command would start too late."""
import json
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.host import run
from marks import NEEDS_KAFKA, not_in_ci, promise
from rig import Site, app, background, entry, jar, send, wait

ACCOUNTS = """
  public static class Account extends Entity {
    long cents = 1000;
    Account(String key) { super(key); }
    @Workflow public long withdraw(long NAME) {
      long score = cents;
      for (int i = 1; i < 40_000_000; i++) score = score * 31 % (i + 1_000_003L) + i;
      cents -= NAME;
      return score;
    }
  }
  @Workflow public static void open(int count) { for (int i = 0; i < count; i++) new Account("a" + i); }"""
DOCS = """
  public static class Doc extends Entity {
    final byte[] body;
    long edits;
    Doc(String key, int kilobytes) {
      super(key);
      body = new byte[kilobytes * 1024];
      long x = key.hashCode() | 1;
      for (int i = 0; i < body.length; i++) body[i] = (byte) ((x = x * 6364136223846793005L + 1442695040888963407L) >>> 56);
    }
    @Workflow public long edit() { return ++edits; }
  }
  @Workflow public static void create(String key, int kilobytes) { new Doc(key, kilobytes); }"""


@not_in_ci("calls must still be queued when the deploy comes")
def test_a_retry_that_a_deploy_has_rejected_does_not_commit_later(control):
    count, first = 40, ACCOUNTS.replace("NAME", "sum")
    second = Path(jar(first + "@Workflow public static void added() {}" if control else ACCOUNTS.replace("NAME", "amount"))).read_bytes()
    site = Site(jar(first)).up()
    site.call("Shop/open", count)

    def withdraw(number, seconds):
        return send(site.url, f"/v1/call/Account/a{number}/withdraw", {"sum": 100}, f"w{number}", seconds)
    with ThreadPoolExecutor(count) as pool:
        queued = [number for number, (status, _) in enumerate(pool.map(withdraw, range(count), [1] * count)) if status in (0, 503)]
        assert send(site.url, "/v1/admin/deploy?replaces=any", second, seconds=70)[0] == 200 and queued
        retries = list(pool.map(withdraw, queued, [60] * count))
    rejected = [number for number, (status, text) in zip(queued, retries) if status and json.loads(text)["status"] == "rejected"]
    committed = rejected and wait(lambda: [number for number in rejected if send(site.url, f"/v1/requests/w{number}")[0] == 200], 45, 1)
    promise(not committed, f"these were rejected, and committed afterwards: {committed}")


@not_in_ci(NEEDS_KAFKA)
def test_a_base_of_90_megabytes_passes_a_link_of_32_megabits_and_no_worker_leaves(control):
    megabits = 320 if control else 32
    site = Site(app(DOCS), workers=3, heap_megabytes=614).up()
    for first in range(0, 1440, 60):
        assert site.batch([entry("create", f"d{number}", 64) for number in range(first, first + 60)])
    site.call("Shop/create", "small", 0)
    site.get("/v1/admin/entities/Doc")  # Returns after a snapshot.
    for command in ["ip link set lo mtu 9000", "tc qdisc add dev lo root handle 1: htb",
                    f"tc class add dev lo parent 1: classid 1:10 htb rate {megabits}mbit burst 64k cburst 64k quantum 9000",
                    f"tc qdisc add dev lo parent 1:10 bfifo limit {max(200_000, megabits * 2500)}",
                    *(f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {log.ports()[0]} 0xffff flowid 1:10"
                      for log in site.logs)]:
        run(*command.split())

    def generations():
        return {line.split("generation: ")[1].split(",")[0] for line in site.lines("entered generation")}
    assert [site.call("Doc/small/edit") for _ in range(20)][-1] == 20 and not site.lines("base committed")
    before, deadline = generations(), time.monotonic() + 150
    background(send, site.url, "/v1/admin/purge?id=p1", b"", "", 150)
    while time.monotonic() < deadline and not site.lines("base committed"):
        site.reply("Doc/small/edit", seconds=2)
        time.sleep(0.2)
    promise(site.lines("base committed"), "no base was committed")
    promise(len(generations() - before) <= 1, f"these generations began: {generations() - before}")
