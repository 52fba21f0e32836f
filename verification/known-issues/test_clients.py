"""Request IDs, the forms of results, and the Java and TypeScript clients."""
import json
import subprocess
import time

from marks import downloads, known_issue, not_in_ci, promise
from rig import Site, app, entry, settings, write
from toolchains import CLASS_PATH, KOTLIN, jdk, kotlin, typescript_client

PAY = "@Workflow public static long pay(long cents) { return cents; }"


def test_an_id_that_ends_in_a_space_takes_effect_once(control):
    site = Site(app("""
      static class Till extends Entity { long cents; Till(String key) { super(key); } long add(long more) { return cents += more; } }
      @Workflow public static long add(long more) { return Entity.find(Till.class, "t").orElseGet(() -> new Till("t")).add(more); }
    """)).up()
    id = "order 17" if control else "order-17 "
    assert site.batch([entry("add", 500, id=id)]) and site.reply("Shop/add", 500, id=id)
    total = site.call("Shop/add", 0)
    promise(total <= 500, f"a call of 500 in a batch, and its retry alone, added {total}")


def test_a_retry_may_spell_a_decimal_otherwise(control):
    site = Site(app("@Workflow public static void pay(%s amount) {}" % ("double" if control else "BigDecimal"))).up()
    first, again = (site.exchange("/v1/call/Shop/pay", body, "a") for body in (b"[12.50]", b"[12.5]"))
    assert first[0] == 200 and again[0] in (200, 409), (first, again)
    promise(again == first, f"the retry of 12.50 as 12.5 got {again}")


def test_a_retry_is_told_from_another_call_by_every_worker_and_after_a_replay(control):
    sources = app('@Workflow public static String pay(Collection<String> names, Collection<Long> cents) { return names + " " + cents; }')
    site = Site(sources, workers=2).up()
    jdk("javac", "-parameters", "-proc:none", "-cp", CLASS_PATH, "-d", "out", sources + "/shop/Shop.java", write("Main.java", """
      import baton.client.*;
      public class Main {
        public static void main(String[] words) {
          var cents = java.util.Map.of("ann", Long.valueOf(words[1]), "bob", Long.valueOf(words[2]), "cy", 5L, "di", 7L);
          try (BatonClient client = BatonClient.connect(words[0])) {
            System.out.print(client.call(Call.of(shop.Shop::pay, cents.keySet(), cents.values()).withId("a")));
          } catch (Rejected conflict) {
            System.out.print("rejected");
          }
        }
      }"""))

    def pay(url, *cents):
        return jdk("java", "-cp", "out:" + CLASS_PATH, "Main", url, *cents)
    first = pay(site.url, 1, 900)
    assert "ann" in first, first
    for is_replayed in (False, True):
        if is_replayed:
            for worker in site.workers:
                worker.kill()
            site.start(site.workers)
        for url in site.urls:
            promise(pay(url, 1, 900) == first, "a retry from another JVM did not get the first reply")
            promise(pay(url, 900, 2 if control else 1) == "rejected", "another call got the first reply")
        alone = site.call("Shop/pay", ["di", "cy", "bob", "ann"], [7, 5, 900, 1], id="a")
        promise(alone == first, f"a retry that names no sets got {alone}")


def test_the_java_client_passes_every_shape_of_parameter_list_and_all_up_to_each_limit(control):
    sources = app("""
      public static class Till extends Entity {
        Till(String key) { super(key); }
        @Workflow public int plus(int more) { return key().length() + more; }
      }
      public record Link(Link next) {}
      @Workflow public static void open(String key) { new Till(key); }
      @Workflow public static int none() { return 0; }
      @Workflow public static String six(byte a, short b, char c, float d, boolean e, Long f) { return "" + a + b + c + d + e + f; }
      @Workflow public static int seven(int a, int b, int c, int d, int e, int f, int g) { return a + b + c + d + e + f + g; }
      @Workflow public static String rest(int first, String... others) { return first + Arrays.toString(others); }
      @Workflow public static String maybe(Optional<String> a, int b, OptionalInt c) { return "" + a + b + c; }
      @Workflow public static <T extends BigDecimal> int bounded(T one, List<? extends T> more) { return more.size(); }
      @Workflow public static int length(String text) { return text.length(); }
      @Workflow public static BigInteger number(BigInteger same) { return same; }
      @Workflow public static int depth(Link link) { int n = 0; for (; link != null; link = link.next()) n++; return n; }
      @Workflow public static Link chain(int depth) { Link link = null; while (depth-- > 0) link = new Link(link); return link; }
      @Workflow public static String text(int length) { return "x".repeat(length); }
    """)
    site = Site(sources, heap_megabytes=2000).up()
    jdk("javac", "-parameters", "-proc:none", "-cp", CLASS_PATH, "-d", "out", sources + "/shop/Shop.java", write("Main.java", """
      import baton.client.*; import java.math.*; import java.util.*; import java.util.function.*; import shop.Shop;
      public class Main {
        static void expect(String what, Object wanted, Supplier<Object> attempt) {
          Object got;
          try { got = attempt.get(); } catch (RuntimeException e) { got = e; }
          if (!(wanted instanceof Class<?> type ? type.isInstance(got) : Objects.equals(wanted, got)))
            System.out.printf("%s gave %.200s%n", what, got);
        }
        public static void main(String[] words) throws Exception {
          try (BatonClient c = BatonClient.connect(words[0])) {
            String key = "k".repeat(1024);
            Shop.Till till = Entities.named(Shop.Till.class, key);
            var seven = new com.fasterxml.jackson.databind.ObjectMapper().readTree("[1,2,3,4,5,6,7]");
            BigInteger longest = new BigInteger("9".repeat(10_000));
            expect("none", 0, () -> c.call(Call.of(Shop::none)));
            expect("six", "12c1.5truenull", () -> c.call(Call.of(Shop::six, (byte) 1, (short) 2, 'c', 1.5f, true, null)));
            expect("seven", 28, () -> c.call(Call.named("Shop", null, "seven", seven)).asInt());
            expect("varargs", "1[a, b]", () -> c.call(Call.of(Shop::rest, 1, new String[] {"a", "b"})));
            expect("optionals", "Optional.empty1OptionalInt[2]",
                () -> c.call(Call.of(Shop::maybe, Optional.empty(), 1, OptionalInt.of(2))));
            expect("type variables", 1, () -> c.call(Call.of(Shop::<BigDecimal>bounded, BigDecimal.ONE, List.of(BigDecimal.TEN))));
            expect("void", null, () -> c.call(Call.ofVoid(Shop::open, key)));
            expect("the longest key", 1025, () -> c.call(Call.of(Shop.Till::plus, till, 1)));
            expect("a bound target", 1026, () -> c.call(Call.of(till::plus, 2)));
            expect("a longer key", Rejected.class, () -> c.call(Call.of(Shop.Till::plus, Entities.named(Shop.Till.class, key + "k"), 1)));
            expect("1 MB", (1 << 20) - 4, () -> c.call(Call.of(Shop::length, "x".repeat((1 << 20) - 4))));
            expect("over 1 MB", Rejected.class, () -> c.call(Call.of(Shop::length, "x".repeat(1 << 20))));
            expect("10,000 digits", longest, () -> c.call(Call.of(Shop::number, longest)));
            expect("more digits", Rejected.class, () -> c.call(Call.of(Shop::number, longest.add(BigInteger.ONE))));
            expect("256 levels", 255, () -> c.call(Call.of(Shop::depth, Shop.chain(255))));
            expect("more levels", IllegalArgumentException.class, () -> c.call(Call.of(Shop::depth, Shop.chain(256))));
            expect("a result of 1,000 levels", 1000, () -> Shop.depth(c.call(Call.of(Shop::chain, 1000))));
            expect("a deeper result", Aborted.class, () -> c.call(Call.of(Shop::chain, 1002)));
            expect("a result of 16 MB", (16 << 20) - 2, () -> c.call(Call.of(Shop::text, (16 << 20) - 2)).length());
            expect("a larger result", Aborted.class, () -> c.call(Call.of(Shop::text, 16 << 20)));
            expect("more calls than a batch holds", 10_001,
                () -> java.util.stream.Stream.generate(() -> c.submit(Call.of(Shop::length, "x")))
                .limit(10_001).toList().stream().mapToInt(each -> each.join()).sum());
          }
        }
      }"""))
    problems = jdk("java", "-cp", "out:" + CLASS_PATH, "Main", site.url)
    promise(not problems, " | ".join(problems.splitlines()))


def types_of(schema, document):
    if "$ref" in schema:
        return types_of(document["components"]["schemas"][schema["$ref"].split("/")[-1]], document)
    if choices := schema.get("anyOf") or schema.get("oneOf"):
        return set().union(*(types_of(choice, document) for choice in choices))
    return {schema["type"]} if isinstance(schema["type"], str) else set(schema["type"])


def test_a_map_with_records_as_keys_has_the_type_that_openapi_declares(control):
    site = Site(app("""
      public record Seat(String row, int number) {}
      @Workflow public static Map<%s, Long> report(boolean isEmpty) { return isEmpty ? Map.of() : Map.of(%s, 4500L); }
    """ % (("String", '"A7"') if control else ("Seat", 'new Seat("A", 7)')))).up()
    compare_reports_with_openapi(site)


@known_issue("null-key")
def test_a_map_with_a_null_key_has_the_type_that_openapi_declares(control):
    compare_reports_with_openapi(Site(app("""
      @Workflow public static Map<String, Long> report(boolean isEmpty) { return isEmpty ? Map.of() : Collections.singletonMap(%s, 1L); }
    """ % ('"A7"' if control else "null"))).up())


def compare_reports_with_openapi(site):
    document = site.get("/v1/openapi.json")
    reply = document["paths"]["/v1/call/Shop/report"]["post"]["responses"]["200"]["content"]["application/json"]
    declared = types_of(reply["schema"]["allOf"][1]["properties"]["result"], document)
    sent = {{dict: "object", list: "array"}[type(site.call("Shop/report", is_empty))] for is_empty in (True, False)}
    promise(sent <= declared, f"OpenAPI declares {sorted(declared)}, and the results are {sorted(sent)}")


def test_no_result_has_one_name_twice(control):
    site = Site(app("""@Workflow public static Map<Object, Integer> report(String text) {
        Map<Object, Integer> counts = new LinkedHashMap<>();
        counts.put(7, 1);
        counts.put(text, 2);
        return counts;
      }""")).up()
    status, text = site.exchange("/v1/call/Shop/report", ["8" if control else "7"], "a")
    assert status in (200, 422), text
    json.loads(text, object_pairs_hook=lambda members: promise(len(dict(members)) == len(members), text))


@downloads(KOTLIN, typescript_client)
def test_the_types_of_a_kotlin_workflow_with_a_value_class_compile(control):
    site = Site(kotlin("""
      @JvmInline value class Cents(val n: Long)
      class Wallet(key: String) : Entity(key) { @Workflow fun pay(amount: %s): Long = 1 }
      @Workflow fun open(key: String) { Wallet(key) }""" % ("Long" if control else "Cents"))).up()
    subprocess.run(["node", "dist/generator/main.js", site.url, "app.ts"], cwd="sdk", check=True)
    checked = subprocess.run("node node_modules/typescript/bin/tsc --noEmit --strict --skipLibCheck --target es2022 --module nodenext"
                             " app.ts".split(), cwd="sdk", capture_output=True, text=True)
    assert checked.returncode == 0 or "app.ts(" in checked.stdout, checked
    promise(checked.returncode == 0, checked.stdout)


@downloads(typescript_client)
def test_one_callers_argument_does_not_get_the_calls_of_others_rejected(control):
    site = Site(app(PAY + "@Workflow public static int tag(Map<String, String> tags) { return tags.size(); }")).up()
    program = write("sdk/main.mjs", """
      import { BatonClient, Call } from "baton-client";
      const client = new BatonClient({ urls: [process.argv[2]] });
      const call = (method, argument) => client.call(new Call({ className: "Shop", method }, [argument]));
      const outcomes = await Promise.allSettled([...Array.from({ length: 9 }, (_, i) => call("pay", i)), call("tag", %s)]);
      console.log(JSON.stringify(outcomes.slice(0, 9).filter((each) => each.reason).map((each) => String(each.reason))));
    """ % ("5" if control else r'{ "half an emoji \ud83c": "x" }'))
    errors = json.loads(subprocess.check_output(["node", program, site.url]))
    assert all(error.startswith("Rejected") for error in errors), errors
    promise(not errors, f"{len(errors)} of 9 plain calls failed: {errors[:1]}")


@not_in_ci("it needs a read of a certain duration")
def test_a_slow_read_returns_in_a_busy_java_client(control):
    sources = app(PAY + """@Workflow(readOnly = true) public static long report(long turns) {
        long hash = 1;
        for (long i = 0; i < turns; i++) hash = hash * 31 % 1000000007L + i;
        return hash;
      }""")
    site = Site(sources, *settings(loopTurns=100_000_000_000)).up()

    def seconds_for(turns):
        began = time.monotonic()
        site.call("Shop/report", turns)
        return time.monotonic() - began
    turns = int((2 if control else 8) * 2e8 / min(seconds_for(200_000_000) for _ in range(3)))
    seconds = seconds_for(turns)
    assert seconds < 4.5 if control else 6 < seconds < 20, f"the read took {seconds} s"
    jdk("javac", "-parameters", "-proc:none", "-cp", CLASS_PATH, "-d", "out", sources + "/shop/Shop.java", write("Main.java", """
      import baton.client.*;
      public class Main {
        public static void main(String[] words) throws Exception {
          try (BatonClient client = BatonClient.connect(words[0])) {
            client.call(Call.of(shop.Shop::pay, 1L));
            var report = client.submit(Call.of(shop.Shop::report, Long.parseLong(words[1])));
            for (Thread.sleep(200); !report.isDone(); Thread.sleep(100)) client.call(Call.of(shop.Shop::pay, 1L));
            System.out.print(report.handle((result, error) -> error == null ? "" : "" + error.getCause()).join());
          }
        }
      }"""))
    error = jdk("java", "-cp", "out:" + CLASS_PATH, "Main", site.url, turns)
    promise(not error, f"a read of {seconds:.0f} s gave {error}")


@downloads(KOTLIN)
def test_an_unsigned_number_of_kotlin_keeps_its_value(control):
    cents = 2_000_000_000 if control else 3_000_000_000
    site = Site(kotlin(f"""
      data class Receipt(val cents: UInt)
      object Shop {{ @JvmStatic @Workflow fun buy() = Receipt({cents}u) }}""")).up()
    receipt = site.call("Shop/buy")
    promise(receipt == {"cents": cents}, f"{cents} cents came as {receipt}")


def test_a_retry_from_another_jvm_may_have_both_views_of_a_map(control):
    sources = app("@Workflow public static int book(Set<String> seats, Collection<Integer> prices) { return seats.size(); }")
    site = Site(sources).up()
    jdk("javac", "-parameters", "-proc:none", "-cp", CLASS_PATH, "-d", "out", sources + "/shop/Shop.java", write("Main.java", """
      import baton.client.*;
      import java.util.*;
      public class Main {
        public static void main(String[] words) {
          var prices = Map.of("a", 1, "b", 2, "c", 3, "d", 4, "e", 5);
          try (BatonClient client = BatonClient.connect(words[0])) {
            client.call(Call.of(shop.Shop::book, prices.keySet(), %s).withId("booking"));
            System.out.print(prices.keySet());
          } catch (Rejected rejected) {
            System.out.print("rejected: " + rejected.getMessage());
          }
        }
      }""" % ("List.of(1)" if control else "prices.values()")))

    def call():
        return jdk("java", "-cp", "out:" + CLASS_PATH, "Main", site.url)
    first = call()
    assert "rejected" not in first, first
    other = next(outcome for outcome in (call() for _ in range(50)) if outcome != first)  # Each JVM draws an order.
    promise("rejected" not in other, other)
