import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import { type TestContext, test } from "node:test";
import { BatonClient } from "baton-client";
import { Counter, Samples } from "./generated.js";

const REJECTED = '{"status":"rejected","error":{"type":"unauthorized","message":"no"}}';

/** Gives each request the next scripted response, and then commits every call. Status 0 hangs up. */
async function fakeWorker(context: TestContext, script: [number, string][], horizon = 0) {
  const batches: string[][] = [];
  const tokens: (string | undefined)[] = [];
  const server = createServer(async (request, response) => {
    if (request.url?.startsWith("/v1/requests/")) return response.writeHead(410).end(`{"horizon":${horizon}}`);
    const ids = request.method === "POST" ? ((await json(request)) as { id: string }[]).map(({ id }) => id) : [];
    batches.push(ids);
    tokens.push(request.headers.authorization);
    const replies = ids.map((id) => ({ id, status: "committed", position: 1, time: 2, result: 3 }));
    const [status, body] = script.shift() ?? [200, JSON.stringify(replies)];
    return status === 0 ? response.destroy() : response.writeHead(status).end(body.replace("$ID", `"${ids[0]}"`));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return { urls: [`http://127.0.0.1:${(server.address() as AddressInfo).port}`], batches, tokens };
}

const add = () => Counter.add("c", { amount: 1n });
const event = (asOf: number, result: number) =>
  `data: ${JSON.stringify({ status: "read", asOf, time: 1, result })}\n\n`;

test("calls that are made together share batches", async (context) => {
  const { urls, batches } = await fakeWorker(context, []);
  const baton = new BatonClient({ urls });
  await Promise.all(Array.from({ length: 2_500 }, () => baton.call(add())));

  assert.deepEqual(batches.map((ids) => ids.length).sort(), [1_000, 1_000, 500]);
  assert.equal(new Set(batches.flat()).size, 2_500);
});

test("a retry asks for a token again, and a supplier that hangs cannot outlast the deadline", async (context) => {
  const { urls, batches, tokens } = await fakeWorker(context, [[503, "{}"]]);
  await new BatonClient({ urls, token: async () => `t${batches.length}` }).call(add());
  assert.deepEqual(tokens, ["Bearer t0", "Bearer t1"]);

  const stuck = new BatonClient({ urls, token: () => new Promise(() => {}), deadlineMillis: 200 });
  await assert.rejects(stuck.call(add()), { name: "InDoubt" });
});

test("a line answers its call at once, and only the calls without one are sent again", async (context) => {
  const batches: string[][] = [];
  let hangUp = () => {};
  const server = createServer(async (request, response) => {
    if (request.method !== "POST") return response.writeHead(410).end('{"horizon":0}');
    const ids = ((await json(request)) as { id: string }[]).map(({ id }) => id);
    const reply = { id: ids.at(-1), status: "committed", position: 1, time: 2, result: batches.push(ids) };
    const line = `${JSON.stringify({ entry: ids.length - 1, reply })}\n`;
    response.writeHead(200, { "Content-Type": "application/x-ndjson" }).write(line.slice(0, 20));
    setTimeout(() => (ids.length > 1 ? response.write(line.slice(20)) : response.end(line.slice(20))), 5);
    hangUp = () => response.destroy();
    return response;
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  const baton = new BatonClient({ urls: [`http://127.0.0.1:${(server.address() as AddressInfo).port}`] });
  const [slow, quick] = [add(), add()];
  const slowResult = baton.call(slow);

  assert.equal(await baton.call(quick), 1n);
  hangUp();
  assert.equal(await slowResult, 2n);
  assert.deepEqual(batches, [[slow.id, quick.id], [slow.id]]);
});

test("a refused batch is sent again whole, before the calls that wait", async (context) => {
  const refusals = Array.from({ length: 64 }, (): [number, string] => [503, "{}"]);
  const { urls, batches } = await fakeWorker(context, refusals);
  const baton = new BatonClient({ urls });
  await Promise.all(Array.from({ length: 40_000 }, () => baton.call(add())));

  assert.deepEqual(new Set(batches.map((ids) => ids.length)), new Set([1_000]));
  assert.ok(new Set(batches.slice(0, 64).flat()).size <= 32_000);
});

test("whatever is no final answer is retried under the same ID", async (context) => {
  const { urls, batches } = await fakeWorker(context, [
    [0, ""],
    [502, "<html>"],
    [408, REJECTED],
    [200, '[{"id":$ID,"status":"retry"}]'],
    [200, '[{"id":"another","status":"committed","position":1,"time":2,"result":9}]'],
  ]);
  const call = add();

  assert.equal(await new BatonClient({ urls }).call(call), 3n);
  assert.deepEqual(batches.flat(), Array(6).fill(call.id));
});

test("a rejection is certain only if no attempt can have run", async (context) => {
  const { urls } = await fakeWorker(context, [
    [401, REJECTED],
    [0, ""],
    [401, REJECTED],
    [401, REJECTED],
  ]);
  const baton = new BatonClient({ urls });
  const call = add();

  await assert.rejects(baton.call(call), { name: "Rejected" });
  await assert.rejects(baton.call(call), { name: "InDoubt", id: call.id });
  await assert.rejects(baton.call(call), { name: "InDoubt" });
  assert.equal(await baton.call(call), 3n);
});

test("a result of another version's type is not passed off as the declared one", async (context) => {
  const results = ['"7"', "[7]", '{"totals":[{"key":null,"value":1}]}', '{"ratios":"0.5"}', '["a"]'];
  const { urls } = await fakeWorker(
    context,
    results.map((result) => [200, `[{"id":$ID,"status":"committed","position":1,"time":2,"result":${result}}]`]),
  );
  const baton = new BatonClient({ urls });
  const unreadable = { name: "UnreadableResult" };

  await assert.rejects(baton.call(add()), unreadable);
  await assert.rejects(baton.call(add()), unreadable);
  await assert.rejects(baton.call(Samples.echo({ numbers: null })), unreadable);
  await assert.rejects(baton.call(Samples.echo({ numbers: null })), unreadable);
  await assert.rejects(baton.call(Samples.print({ cents: 1n, price: "1" })), unreadable);
});

test("a result that lacks a field, or is of an unknown variant, is unreadable", async (context) => {
  const { urls } = await fakeWorker(
    context,
    ['{"renamed":7}', '[{"@type":"Cheque","amount":5}]'].map((result) => [
      200,
      `[{"id":$ID,"status":"committed","position":1,"time":2,"result":${result}}]`,
    ]),
  );
  const baton = new BatonClient({ urls });

  await assert.rejects(baton.call(Samples.lastError()), { name: "UnreadableResult" });
  await assert.rejects(baton.call(Samples.payments({ all: [] })), { name: "UnreadableResult" });
});

test("a call and a watch give up at the deadline", async (context) => {
  const { urls } = await fakeWorker(context, Array(100).fill([503, "{}"]));
  const baton = new BatonClient({ urls, deadlineMillis: 200 });

  await assert.rejects(baton.call(add()), { name: "InDoubt" });
  await assert.rejects(baton.watch(Counter.value("c"), () => {}).ended, { name: "Unreachable" });
});

test("an expired ID is final, and later IDs are dated past the horizon", async (context) => {
  const horizon = Date.now() + 86_400_000;
  const { urls } = await fakeWorker(context, [[200, '[{"id":$ID,"status":"expired","horizon":5}]']], horizon);
  const baton = new BatonClient({ urls });
  const call = add();

  await assert.rejects(baton.call(add().withId("old")), { name: "Expired", horizon: new Date(5) });
  await baton.call(call);
  assert.match(call.id, /^[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$/);
  assert.ok(Number.parseInt(call.id.replace("-", "").slice(0, 12), 16) > horizon);
});

test("a result that no longer fits its type is not rounded", async (context) => {
  const { urls } = await fakeWorker(context, [
    [200, '[{"id":$ID,"status":"committed","position":1,"time":2,"result":1.5}]'],
  ]);

  await assert.rejects(new BatonClient({ urls }).call(add()), { name: "UnreadableResult", json: "1.5" });
});

test("new streams neither repeat, nor go back, nor give half an event", async (context) => {
  const { urls } = await fakeWorker(context, [
    [200, `${event(5, 1)}:\n\n${event(6, 9).trim()}`],
    [200, event(4, 0)],
    [502, "<html>"],
    [200, event(6, 1)],
    [200, event(7, 2)],
    [401, REJECTED],
  ]);
  const seen: unknown[] = [];
  const watch = new BatonClient({ urls }).watch(Counter.value("c"), (value) => seen.push(value), {
    onConnection: (isLive) => seen.push(isLive),
  });

  await assert.rejects(watch.ended, { name: "Rejected" });
  assert.deepEqual(seen, [true, 1n, false, true, false, true, 2n, false]);
});
