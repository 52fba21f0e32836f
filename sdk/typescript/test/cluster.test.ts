import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { BatonClient, Call, LosslessNumber, Read } from "baton-client";
import {
  Auction,
  Counter,
  runs,
  Samples,
  type Samples_Error,
  type SamplesCatalogue,
  type SamplesNumbers,
  type SamplesPayment,
} from "./generated.js";

const { BATON_URL = "", BATON_CALL_TOKEN: token, TOKEN_FILE = "", WORKER_PIDS = "" } = process.env;
const urls = BATON_URL.split(",");
const baton = new BatonClient({ urls, token });
const MAX_LONG = 2n ** 63n - 1n;

async function until(condition: () => unknown) {
  while (!(await condition())) await sleep(20);
}

test("no number loses a digit, either way", async () => {
  const price = "0.100000000000000000000000000010";
  const numbers: SamplesNumbers = {
    count: -7,
    cents: MAX_LONG,
    huge: 10n ** 40n + 1n,
    price,
    ratios: [0.1, 1e300, -0, Number.NaN, Number.NEGATIVE_INFINITY, 2, null],
    totals: { ["__proto__"]: 1n, constructor: 2n, isLosslessNumber: 3n },
    next: { count: 0, cents: 1n, huge: null, price: "5", ratios: null, totals: null, next: null },
  };
  const all: SamplesPayment[] = [
    { "@type": "Card", amount: 5n },
    { "@type": "Voucher", amount: "5.0" },
  ];

  assert.deepEqual(await baton.call(Samples.echo({ numbers })), numbers);
  assert.deepEqual(await baton.call(Samples.payments({ all })), all);
  assert.equal(await baton.call(Samples.print({ cents: MAX_LONG, price })), `${MAX_LONG} ${price}`);
  // @ts-expect-error A long is a bigint.
  assert.throws(() => Samples.print({ cents: 2 ** 53, price }), /not an exact number/);
  await assert.rejects(baton.call(Samples.print({ cents: 1n, price: "1}]" })), { name: "Rejected" });
});

test("a function whose parameters are all optional takes any of them, or none", async () => {
  assert.equal(await baton.call(Samples.filter({ cents: 100n })), "100 any");
  assert.equal(await baton.call(Samples.filter({ name: "ann" })), "0 ann");
  assert.equal(await baton.call(Samples.filter()), "0 any");
});

test("a map with records as keys is an array of entries, also while it is empty", async () => {
  const fees = await baton.call(Samples.fees({ isEmpty: false }));

  assert.equal(fees?.[0]?.key?.amount, 5n);
  assert.equal(fees?.[0]?.value, "1.00");
  assert.deepEqual(await baton.call(Samples.fees({ isEmpty: true })), []);
});

test("a field may be named like a keyword of JSON Schema", async () => {
  // This compiles only if the type has exactly these fields.
  const catalogue: Required<SamplesCatalogue> = {
    items: [1n],
    properties: "",
    definitions: 2n,
    deprecated: true,
    anyOf: 3n,
  };

  assert.deepEqual(await baton.call(Samples.publish({ catalogue })), catalogue);
});

test("an enum may have no constants", async () => {
  const none: null[] | null = await baton.call(Samples.experiments());

  assert.deepEqual(none, []);
});

test("a type that needs its full name keeps all of it", async () => {
  const error: Samples_Error = { code: 7n };

  assert.deepEqual(await baton.call(Samples.lastError()), error);
});

test("a call without generated types is exact too", async () => {
  const numbers = { count: 1, cents: MAX_LONG, price: new LosslessNumber("0.12345678901234567890123") };
  const result = await baton.call(new Call({ className: "Samples", method: "echo" }, [numbers]));

  assert.deepEqual(result, { ...numbers, huge: null, ratios: null, totals: null, next: null });
  assert.throws(() => new Call({ className: "Samples", method: "echo" }, [new Map()]), /no JSON form/);
});

test("an ID takes effect once, and each failure has its own error", async () => {
  await baton.call(Counter.open({ key: "once" }));
  const call = Counter.add("once", { amount: 5n });
  const first = await baton.replyTo(call);

  assert.deepEqual(await baton.replyTo(call), first);
  assert.equal(await baton.call(Counter.value("once")), 5n);
  await assert.rejects(baton.call(Counter.add("once", { amount: 6n }).withId(call.id)), { reason: "conflict" });
  await assert.rejects(baton.call(Counter.add("once", { amount: -1n })), {
    name: "Aborted",
    type: "java.lang.IllegalArgumentException",
    detail: "negative",
  });
  await assert.rejects(new BatonClient({ urls }).call(Counter.value("once")), { reason: "unauthorized" });
});

test("a run is read, and awaited", async () => {
  await assert.rejects(baton.stateOf(runs.Auction("lot/1")), { reason: "unknown" });
  await baton.call(Auction.open({ key: "lot/1" }));
  const ending = baton.stateOf(runs.Auction("lot/1"), { waitMillis: Number.POSITIVE_INFINITY });
  const early = await baton.stateOf(runs.Auction("lot/1"), { waitMillis: 100 });
  await baton.call(Auction.bid("lot/1", { cents: MAX_LONG }));
  const late = await ending;

  assert.equal(early.state === "waiting" && early.at, "bid");
  assert.equal(late.state === "done" && late.result, MAX_LONG);
});

test("a watch reports exceptions, takes any text, and refuses a write", async () => {
  const key = "a/b?c #é%+\n";
  const seen: unknown[] = [];
  const watch = baton.watch(Counter.labelled(key, { in: `${key}\n;&` }), (text) => seen.push(text), {
    onAborted: (error) => seen.push(error.type),
  });
  await assert.rejects(baton.watch(Counter.value(key), () => assert.fail()).ended, { name: "Aborted" });
  await until(() => seen.length === 1);
  await baton.call(Counter.open({ key }));
  await until(() => seen.length === 2);
  watch.close();
  await watch.ended;

  assert.deepEqual(seen, ["baton.NotFound", `${key}\n;&0`]);
  // @ts-expect-error Only a read can be watched.
  await assert.rejects(baton.watch(Counter.add(key, { amount: 1n }), () => assert.fail()).ended, /not read-only/);
  await assert.rejects(baton.watch(new Read({ className: "No", method: "such" }), () => {}).ended, {
    reason: "unknown",
  });
  assert.equal(await baton.call(Counter.value(key)), 0n);
});

test("an entity and a run are found under a key that a URL's path cannot hold", async () => {
  for (const key of ["", ".", ".."]) {
    const amount = BigInt(key.length);
    await baton.call(Counter.open({ key }));
    await baton.call(Counter.add(key, { amount }));
    await baton.call(Auction.open({ key }));
    await baton.call(Auction.bid(key, { cents: amount }));
    const watch = baton.watch(Counter.value(key), (value) => {
      assert.equal(value, amount);
      watch.close();
    });
    await watch.ended;
    const run = await baton.stateOf(runs.Auction(key), { waitMillis: Number.POSITIVE_INFINITY });

    assert.equal(run.state === "done" && run.result, amount);
  }
});

test("a limited token watches only what it names, and only until it is revoked", async () => {
  const limited = "7c1e0b5d9a3f4e62b8d07a51c94f3e26";
  const page = new BatonClient({ urls, token: limited });
  await baton.call(Counter.open({ key: "public" }));
  await writeFile(TOKEN_FILE, `${token}\n[Counter.value] ${limited}\n`);
  for (const url of urls) {
    const one = new BatonClient({ urls: [url], token: limited });
    await until(() => one.replyTo(Counter.value("public")).catch(() => false));
  }

  await assert.rejects(page.watch(Counter.labelled("public", { in: "" }), () => {}).ended, { reason: "forbidden" });
  const watch = page.watch(Counter.value("public"), () => void writeFile(TOKEN_FILE, `${token}\n`));
  await assert.rejects(watch.ended, { reason: "unauthorized" });
});

test("while workers freeze and die under load, each call counts once and each watch shows the serial run", async () => {
  await baton.call(Counter.open({ key: "hot" }));
  const histories = Array.from({ length: 30 }, () => [] as { value: bigint; asOf: bigint }[]);
  const watches = histories.map((seen) =>
    baton.watch(Counter.value("hot"), (value, asOf) => seen.push({ value, asOf })),
  );
  const positions = new Map<bigint, bigint>();
  let callCount = 0;
  let isLoading = true;
  const load = Array.from({ length: 200 }, async () => {
    for (; isLoading; callCount++) {
      const reply = await baton.replyTo(Counter.add("hot", { amount: 1n }));
      if (reply.error) throw reply.error;
      positions.set(reply.result, reply.asOf);
    }
  });
  const everyWatchAdvances = () => {
    const goal = BigInt(callCount + 500);
    return until(() => histories.every((seen) => (seen.at(-1)?.value ?? 0n) > goal));
  };

  const [frozen, killed] = WORKER_PIDS.split(",").map(Number);
  assert.ok(frozen && killed);
  await everyWatchAdvances();
  process.kill(frozen, "SIGSTOP");
  await everyWatchAdvances().finally(() => process.kill(frozen, "SIGCONT"));
  await everyWatchAdvances();
  process.kill(killed, "SIGKILL");
  await everyWatchAdvances();
  isLoading = false;
  await Promise.all(load);
  await until(() => histories.every((seen) => seen.at(-1)?.value === BigInt(callCount)));
  for (const watch of watches) watch.close();

  assert.equal(positions.size, callCount);
  assert.equal(await baton.call(Counter.value("hot")), BigInt(callCount));
  for (const seen of histories) {
    for (const [index, { value, asOf }] of seen.entries()) {
      assert.ok(value > (seen[index - 1]?.value ?? -1n), "a result repeated or went back");
      assert.ok((positions.get(value) ?? asOf) <= asOf && asOf < (positions.get(value + 1n) ?? MAX_LONG));
    }
  }
});
