"""Cuts in a cluster so large that each worker watches only its row and its column."""
import random
import time

from harness.network import connections, dropping
from marks import not_in_ci, promise
from rig import Client, Site, app, entry, settings, wait, write
from toolchains import CLASS_PATH, jdk

SHEETS = """
  public static class Sheet extends Entity {
    private long[] body = {};
    Sheet(String key) { super(key); }
    void rewrite(long seed) {
      body = new long[32_000];
      for (int i = 0; i < body.length; i++) body[i] = seed = seed * 6364136223846793005L + 1442695040888963407L;
    }
  }
  @Workflow public static void make(String key) { new Sheet(key); }
  @Workflow public static void rewrite(Sheet sheet, long seed) { sheet.rewrite(seed); }"""
THIRTY_WORKERS = "its thirty workers need eight quiet cores and 12 GB"


def thirty_workers():
    """The site, and its workers in the order of their places."""
    site = Site(app(SHEETS), *settings(silenceMillis=3000, slownessMillis=600_000), workers=30, heap_megabytes=256).up()
    site.await_standbys()
    by_name, members = {worker.name: worker for worker in site.workers}, site.get("/v1/admin/status")["members"]
    assert len(members) == 30
    return site, [by_name[member["name"]] for member in members]


def cut(some, others):
    return dropping(connections(some, others) + connections(others, some))


@not_in_ci(THIRTY_WORKERS)
def test_the_majority_goes_on_when_the_leaders_row_is_cut_off(control):
    site, roster = thirty_workers()
    few = [roster[place] for place in ([0, 7, 14, 21, 28, 11] if control else range(6))]
    many = [worker for worker in roster if worker not in few]
    with cut(few, many):
        time.sleep(20)
        wait(lambda: all(map(site.serves, many)), 30, 1)
        of_few, of_many = (sum(map(site.serves, side)) for side in (few, many))
    promise(of_many or not of_few, f"{of_few} of the 6 workers serve, and none of the 24")
    assert of_many > 12


KEYS = """
import baton.command.TopicOptions;
import baton.engine.cluster.control.ControlLogState;
import baton.server.kafka.KafkaLog;
import baton.server.net.Address;

void main(String[] words) throws Exception {
  var log = new KafkaLog(new TopicOptions().at(Stream.of(words[0].split(",")).map(Address::parse).toList()));
  var partitioner = ControlLogState.read(log).snapshot().orElseThrow().partitioner();
  Stream.of(words).skip(1).map(Integer::parseInt).forEach(wanted -> IO.println(
      Stream.iterate(0, i -> i + 1).map(i -> "s" + i).filter(key -> partitioner.partitionOf(key) == wanted).findFirst().get()));
  System.exit(0);
}"""


def keys_of(site, partitions):
    """A key for each of those partitions. Only whoever can read the log can find such keys."""
    return jdk("java", "--enable-native-access=ALL-UNNAMED", "-cp", CLASS_PATH, write("Keys.java", KEYS), site.log, *partitions).split()


@not_in_ci(THIRTY_WORKERS)
def test_a_cut_between_an_owner_and_its_standbys_fills_no_heap(control):
    site, roster = thirty_workers()
    assert len(site.lines("entered generation")) == 30, "the workers did not start together, so the partitions' places are not known"
    first = 11 * 137  # The first partition of place 11. Each of the next workers is the standby of twelve.
    keys = keys_of(site, [first + 12 * (n % 4) + n // 4 for n in range(30)])
    assert site.batch([entry("make", key) for key in keys])
    with cut(roster[11:12], [] if control else roster[12:16]):
        for _ in range(100):
            answered = Client(*random.sample(site.urls, 30)).batch([entry("rewrite", key, random.getrandbits(50)) for key in keys])
            promise(not site.lines("OutOf.*Memory"), site.lines("OutOf.*Memory"))
            assert answered
            time.sleep(0.5)
