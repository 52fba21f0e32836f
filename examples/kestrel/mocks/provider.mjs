// A payment provider for trials, on loopback, with the API that kestrel.Payments describes.
//
//     node examples/kestrel/mocks/provider.mjs 8082 API_KEY WEBHOOK_SECRET http://127.0.0.1:8080/v1/webhooks/payments...
//
// A card that begins with "bad" is declined at once, and one with "late" by the webhook. Like a real provider, it
// delivers each webhook more than once, until a URL takes it. GET /books lists the payments.
import { createHmac } from "node:crypto";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

const [port, apiKey, webhookSecret, ...webhookUrls] = process.argv.slice(2);
const payments = new Map();
const repliesByKey = new Map();

/** The signature is Stripe's kind. */
async function deliver(url, notice) {
  const body = JSON.stringify(notice);
  const seconds = Math.floor(Date.now() / 1_000);
  const signature = createHmac("sha256", webhookSecret).update(`${seconds}.${body}`).digest("hex");
  const headers = { "Content-Type": "application/json", "Stripe-Signature": `t=${seconds},v1=${signature}` };
  const response = await fetch(url, { method: "POST", headers, body, signal: AbortSignal.timeout(30_000) });
  await response.text();
  return response.ok;
}

async function settle(payment, status) {
  payment.status = status;
  for (let attempt = 0; payment.webhooksTaken < 2; attempt++) {
    const notice = { id: `evt_${payment.id}`, type: "payment.settled", attempt, payment };
    if (await deliver(webhookUrls[attempt % webhookUrls.length], notice).catch(() => false)) payment.webhooksTaken++;
    else await sleep(500);
  }
}

function pay({ amount, card = "", reference }) {
  if (card.startsWith("bad")) return [402, { status: "declined" }];
  const id = `pay_${payments.size + 1}`;
  const payment = { id, reference, card, amount: Number(amount), status: "pending", refunds: 0, webhooksTaken: 0 };
  payments.set(id, payment);
  setTimeout(settle, 100, payment, card.startsWith("late") ? "declined" : "succeeded");
  return [200, { ...payment }];
}

function act(method, [, collection, id, action], form) {
  const payment = payments.get(id);
  if (collection !== "payments" || (id && !payment)) return [404, {}];
  if (method === "GET") return [200, payment];
  if (!id) return pay(form);
  if (action !== "refunds") return [404, {}];
  payment.refunds++;
  return [200, {}];
}

createServer(async (request, response) => {
  const form = Object.fromEntries(new URLSearchParams(await text(request)));
  const reply = ([status, json]) =>
    response.writeHead(status, { "Content-Type": "application/json" }).end(JSON.stringify(json));
  if (request.url === "/books") return reply([200, [...payments.values()]]);
  if (request.headers.authorization !== `Bearer ${apiKey}`) return reply([401, { error: "wrong key" }]);
  const key = request.headers["idempotency-key"];
  const path = request.url.replace(/^\/v1/, "").split("/");
  if (request.method === "GET") return reply(act("GET", path));
  if (!repliesByKey.has(key)) repliesByKey.set(key, act(request.method, path, form));
  return reply(repliesByKey.get(key));
}).listen(Number(port), "127.0.0.1", () => console.log(`Taking payments at http://127.0.0.1:${port}/v1`));
