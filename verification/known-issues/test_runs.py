"""Runs, and what a deploy does to those that wait."""
import signal
import time

from marks import downloads, not_in_ci, promise
from rig import Site, app, attempt, background, receiver, response, send, wait
from toolchains import KOTLIN, kotlin


def order(body, interfaces=""):
    """An application with the run `Order`, which `Shop.place` starts."""
    return app("""
      @Workflow public static void place(String key) { new Order(key).start(); }
      public static class Order extends Run<String> %s {
        private boolean isApproved;
        Order(String key) { super(key); }
        @Workflow public void approve() { isApproved = true; }
        %s
      }""" % (interfaces, body))


def site_with_a_waiting_order(application, workers=0):
    site = Site(application, workers=workers).up()
    site.call("Shop/place", "o")
    site.await_run_at("Order/o", "approval")
    return site


def test_a_final_local_keeps_its_value_across_a_deploy(control):
    source = """protected String run() {
        %s long deposit = %d;
        List<Long> amounts = new ArrayList<>(List.of(deposit));
        await("approval", () -> isApproved);
        amounts.add(deposit);
        return amounts.toString();
      }"""
    modifier = "" if control else "final"
    site = site_with_a_waiting_order(order(source % (modifier, 5000)))
    site.deploy(order(source % (modifier, 8000)))
    site.call("Order/o/approve")
    amounts = wait(lambda: site.get("/v1/runs/Order/o").get("result"))
    assert amounts
    promise(amounts == "[5000, 5000]", f"before and after its wait, the run's deposit was {amounts}")


def test_a_deploy_does_not_strand_a_run_that_waits_in_a_generic_helper(control):
    def version(result, answer):
        helper = f"{answer} call(Effect<{answer}> effect)" if control else "<A> A call(Effect<A> effect)"
        return order("""
          record Receipt(String id) {}
          record Charge(Order of) implements Effect<String> {}
          record Pay(Order of) implements Effect<Receipt> {}
          protected String run() { return %s; }
          private %s { return await("payment", ask(effect)); }""" % (result, helper))
    responses = [response(503)]
    site = Site(version("call(new Charge(this))", "String"), "--effect", "Charge=" + receiver(lambda _: responses[-1])).up()
    site.call("Shop/place", "o")
    site.await_run_at("Order/o", "payment")
    site.deploy(version("call(new Pay(this)).id()", "Receipt"))
    responses.append(response(200, '"p1"'))
    end = site.end_of_run("Order/o", "ClassCastException")
    promise(end == "p1", f"the card was charged, and each wake aborts: {end}")


@downloads(KOTLIN)
def test_a_deploy_does_not_strand_a_kotlin_run_whose_list_changes_its_type(control):
    source = """
      data class Part(val cents: Long)
      class Order(key: String) : Run<String>(key) {
        private var approved = false
        @Workflow fun approve() { approved = true }
        override fun run(): String {
          val parts: List<%s> = listOf(%s)
          await("approval") { approved }
          return "paid " + parts.sumOf { %s }
        }
      }
      object Shop { @JvmStatic @Workflow fun place(key: String) { Order(key).start() } }
    """
    old, new = source % ("Long", "100L, 200L", "it"), source % ("Part", "Part(100), Part(200)", "it.cents")
    site = site_with_a_waiting_order(kotlin(new if control else old))
    site.deploy(kotlin(new + "object More { @JvmStatic @Workflow fun ping() {} }"))
    site.call("Order/o/approve")
    end = site.end_of_run("Order/o", "ClassCastException")
    promise(end == "paid 300", f"each wake aborts: {end}")


def test_drop_wait_with_unchanged_code_cancels_the_runs_or_fails(control):
    source = 'protected String run() { await("approval", () -> isApproved); return "%s"; }'
    site = site_with_a_waiting_order(order(source % "a"))
    succeeded, output = attempt("deploy", order(source % ("b" if control else "a")), "--url", site.url, "--drop-wait", "Order.approval")
    assert succeeded or "--drop-wait" in output, output
    state = site.get("/v1/runs/Order/o?wait=10")["state"]
    promise(state == ("cancelled" if succeeded else "waiting"), f"the run is {state} after: {output}")


def test_a_repeated_drop_wait_spares_the_runs_of_the_new_code(control):
    source = 'protected String run() { await("approval", () -> isApproved); return "%s"; }'
    site = site_with_a_waiting_order(order(source % "a"))
    edited = order(source % "b")
    assert site.deploy(edited, "--drop-wait", "Order.approval")
    site.call("Shop/place", "later")
    site.await_run_at("Order/later", "approval")
    assert control or site.deploy(edited, "--drop-wait", "Order.approval")
    state = site.get("/v1/runs/Order/later")["state"]
    promise(state == "waiting", f"the later run is {state}")


def test_a_run_that_is_kept_for_ever_ends(control):
    kept = "Duration.ofDays(365_000_000)" if control else "java.time.temporal.ChronoUnit.FOREVER.getDuration()"
    site = site_with_a_waiting_order(order("""
      protected String run() { await("approval", () -> isApproved); return "paid"; }
      protected Duration keepFor() { return result().isPresent() ? %s : Duration.ofDays(1); }""" % kept, "implements Deletable"))
    site.call("Order/o/approve")
    end = site.end_of_run("Order/o", "ArithmeticException")
    promise(end == "paid", f"each wake aborts: {end}")


def test_an_answer_can_be_added_to_a_boxed_local(control):
    compiled, output = attempt("compile", "-o", "app.jar", order("""
      record Fee() implements Effect<Long> {}
      protected String run() { %s total = 1L; total += await("fee", ask(new Fee())); return "" + total; }
    """ % ("long" if control else "Long")))
    assert compiled or "error[B" in output, output
    promise(compiled, output)


def waits_for_runs_that_are_not_kept(control):
    site = Site(order("""
      protected String run() { sleep("work", Duration.ofSeconds(2)); return "paid"; }
      protected Duration keepFor() { return Duration.ofSeconds(%d); }""" % (60 if control else 0), "implements Deletable")).up()
    for key in "abcde":
        site.call("Shop/place", key)
        site.await_run_at("Order/" + key, "work")
        yield site.exchange(f"/v1/runs/Order/{key}?wait=20")


@not_in_ci("the runs must still wait when they are first read")
def test_a_wait_returns_the_result_of_a_run_that_is_not_kept(control):
    for status, text in waits_for_runs_that_are_not_kept(control):
        promise(status == 200 and "paid" in text, f"a wait that began before the run's end got {text}")


@not_in_ci("the signal must come during the wait")
def test_a_wait_for_a_run_outlasts_a_drain(control):
    site = site_with_a_waiting_order(order('protected String run() { await("approval", () -> isApproved); return "paid"; }'), workers=2)
    leaver, answers = site.workers[1], []
    waiter = background(lambda: answers.append(send(leaver.url, f"/v1/runs/Order/o?wait={5 if control else 25}")))
    time.sleep(1)
    assert site.serves(leaver) and not answers
    leaver.send(signal.SIGTERM)
    waiter.join()
    promise(answers[0][0] == 200, f"a wait that began before the drain got {answers[0]}")
