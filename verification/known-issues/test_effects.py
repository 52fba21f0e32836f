"""How often a provider is called."""
import shutil
import time

from harness.network import connections, dropping
from marks import known_issue, not_in_ci, promise
from rig import Site, app, baton, jar, receiver, response, settings, wait

MAILER = """
  public record Mail(Mailer of, int number) implements Effect<Void> { public void onAnswer(Void nothing) { of.count(); } }
  @Workflow public static void mail(String key, int count) { new Mailer(key, count); }
  public static class Mailer extends Entity implements Sender {
    private int answers;
    Mailer(String key, int count) { super(key); for (int i = 0; i < count; i++) send(new Mail(this, i)); }
    void count() { answers++; }
    @Workflow(readOnly = true) public int answers() { return answers; }
  }"""


@not_in_ci("a delivery that times out would look the same")
def test_any_2xx_answers_a_void_effect(control):
    responses = {"204-with-a-body": response(204, "{}"),
                 "204-chunked": b"HTTP/1.1 204 No Content\r\nTransfer-Encoding: chunked\r\nConnection: close\r\n\r\n",
                 "200-of-300-KB": response(200, "<p>Thank you.</p>\n" * 17_000)}
    deliveries = []

    def respond(event):
        deliveries.append(event["data"]["of"])
        return response(200, "OK") if control else responses[event["data"]["of"]]
    site = Site(app(MAILER), "--effect", "Mail=" + receiver(respond)).up()
    for key in responses:
        site.call("Shop/mail", key, 1)
    assert wait(lambda: all(site.call(f"Mailer/{key}/answers") or deliveries.count(key) > 3 for key in responses))
    repeated = [key for key in responses if not site.call(f"Mailer/{key}/answers")]
    promise(not repeated, f"these are still pending after four deliveries: {repeated}")


@not_in_ci("the deploy must come within the wait")
def test_retry_after_outlasts_a_deploy(control):
    times = []
    url = receiver(lambda _: times.append(time.monotonic()) or response(429, "", "Retry-After: 50"))
    edited = jar(MAILER + "@Workflow public static void ping() {}")
    site = Site(app(MAILER), "--effect", "Mail=" + url).up()
    site.call("Shop/mail", "m", 1)
    assert wait(lambda: times)
    assert control or site.deploy(edited)
    assert wait(lambda: len(times) > 1)
    seconds = times[1] - times[0]
    promise(seconds > 49, f"told to wait 50 s, it came again after {seconds:.0f} s")


@not_in_ci("it counts calls by the second")
def test_a_deposed_generation_does_not_add_to_the_rate(control):
    times = []
    url = receiver(lambda _: times.append(time.monotonic()) or response(200))
    site = Site(app(MAILER), "--effect", "Mail=" + url, "--effect-rate", "Mail=40", *settings(logTimeoutMillis=20_000), workers=3).up()
    site.await_standbys()
    *two, one = site.leader_first()
    apart = connections([one], two) + connections(two, [one])
    with dropping(apart):
        assert wait(lambda: not site.serves(one) and all(map(site.serves, two)))
        site.urls.remove(one.url)
        for number in range(60):
            site.call("Shop/mail", f"m{number}", 60)
        assert wait(lambda: len(times) > 120)
    with dropping(apart + ([] if control else connections(two, site.logs))):
        times.clear()
        time.sleep(22)
        most = max(sum(start <= each < start + 1 for each in times) for start in list(times))
        promise(most <= 50, f"the provider got {most} calls in a second, at a rate of 40")
        assert control or site.serves(one), "the lone worker did not take over"


ASKER = """
  public record Answer(%s) {}
  public record Question() implements Effect<Answer> {}
  @Workflow public static void ask() { new Asker("a"); }
  static class Asker extends Entity implements Sender { Asker(String key) { super(key); send(new Question()); } }"""


def test_retry_after_counts_in_a_response_that_does_not_fit(control):
    deliveries = []
    url = receiver(lambda event: deliveries.append(event) or response(500 if control else 202, "", "Retry-After: 3600"))
    site = Site(app(ASKER % "String receipt"), "--effect", "Question=" + url).up()
    site.call("Shop/ask")
    assert wait(site.pending_errors)
    promise(not wait(lambda: len(deliveries) > 2, 8), "told to wait an hour, it came again and again")


def test_a_long_error_page_is_an_answer_if_its_status_is_enough(control):
    deliveries, page = [], "<html>" + "x" * (200_000 if control else 300_000)
    url = receiver(lambda event: deliveries.append(event) or response(404, page))
    site = Site(app(ASKER % "int httpStatus"), "--effect", "Question=" + url, "--effect-answers", "Question=404").up()
    site.call("Shop/ask")
    assert wait(lambda: len(deliveries) > 2 or (deliveries and not site.get("/v1/admin/pending")["pending"]))
    promise(len(deliveries) <= 2, site.pending_errors())


@not_in_ci("the failover must end before the next report is due")
def test_a_complete_status_counts_every_effect_after_a_failover(control):
    site = Site(app(MAILER), workers=3).up()
    for number in range(30):
        site.call("Shop/mail", f"m{number}", 1)

    def complete_count():
        status = site.get("/v1/admin/status")
        return sum(each["count"] for each in status["effectBacklogs"]) if status["hasAllReports"] else None

    assert wait(lambda: complete_count() == 30)
    if not control:
        site.workers[1].kill()
    promise(not wait(lambda: complete_count() not in (None, 30), 10), "a status that has all reports lacks some effects")


@known_issue("check-5")
def test_retry_after_outlasts_a_stop_of_all_workers(control):
    deliveries = []
    url = receiver(lambda event: deliveries.append(event) or response(429, "", "Retry-After: 3600"))
    site = Site(app(MAILER), "--effect", "Mail=" + url).up()
    site.call("Shop/mail", "m", 1)
    assert wait(lambda: "429" in str(site.pending_errors()))
    deliveries.clear()
    if not control:
        site.workers[0].kill()
        site.up()
    promise(not wait(lambda: deliveries, 10 if control else 120), "told to wait an hour, it came again after the restart")


@known_issue("timed-out-effect")
def test_a_call_that_has_timed_out_is_still_in_flight(control):
    at_work = []
    url = receiver(lambda event: at_work.append(event) or time.sleep(600))
    site = Site(app(MAILER), "--effect", "Mail=" + url, "--effect-in-flight", "Mail=1", "--effect-timeout", 300 if control else 1).up()
    site.call("Shop/mail", "m", 2)
    assert wait(lambda: at_work)
    promise(not wait(lambda: len(at_work) > 1, 10 if control else 120), "the provider works on two calls, and the limit is one")


def test_an_image_of_a_disk_sends_effects_unless_its_flags_are_removed(control):
    """A stated limit: nothing tells an image from the machine itself after a restart."""
    senders = []
    site = Site(app(MAILER), "--effect", "Mail=" + receiver(lambda event: senders.append(event["data"]["of"]) or response(200))).up()
    worker, = site.workers
    site.call("Shop/mail", "real", 1)
    assert wait(lambda: senders)
    worker.kill()
    # An image has the same files at the same paths, and the service's flags with them.
    shutil.copytree(shutil.move(worker.data, "original"), worker.data)
    if control:
        del worker.flags[:2]
    site.up().call("Shop/mail", "test", 1)
    promise(wait(lambda: "test" in senders, 10 if control else 120) != control, senders)


def test_an_effect_gets_a_new_id_only_if_a_restore_has_lost_its_request(control):
    """A stated limit: the restored cluster cannot tell a retry from a second purchase."""
    ids = []
    site = Site(app(MAILER), "--effect", "Mail=" + receiver(lambda event: ids.append(event["id"]) or response(500))).up()
    worker, = site.workers
    baton("backup", "--log", site.log, "-o", "backup")
    site.call("Shop/mail", "m", 1, id="mail")
    first, *_ = wait(lambda: ids)
    worker.kill()
    if not control:
        worker.wipe()
        baton("restore", "backup", "--log", site.log)
    site.up().call("Shop/mail", "m", 1, id="mail")
    ids.clear()
    assert wait(lambda: ids)
    promise((ids[0] == first) == control, [first, *ids])
