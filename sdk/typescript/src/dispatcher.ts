import type { Call } from "./call.js";
import { type Cluster, describe, type JsonResponse, REST_MILLIS } from "./cluster.js";
import { type Envelope, envelopeOf, problemIn, rejectionIn } from "./envelope.js";
import { Expired, InDoubt } from "./errors.js";
import { noteHorizon, type RequestId } from "./request-id.js";
import { RetrySchedule } from "./retry-schedule.js";

const MAX_SENDERS = 32;
const MAX_BATCH_ENTRIES = 1_000;
/** A character takes up to three bytes of UTF-8. */
const MAX_BATCH_CHARS = 1 << 20;
const SHORTEST_TIMEOUT_MILLIS = 5_000;
const HORIZON_TIMEOUT_MILLIS = 2_000;
const OLDEST_ID = "00000000-0001-7000-8000-000000000000";

/** A call that has no final answer yet. */
interface Delivery {
  readonly id: RequestId;
  /** The members of its entry in a batch, but for the ID. */
  readonly members: string;
  readonly retries: RetrySchedule;
  /** It doubles with each try that fails late, so that a slow call ends although others are quick. */
  leastTimeoutMillis: number;
  readonly resolve: (reply: Envelope) => void;
  readonly reject: (error: Error) => void;
}

/**
 * Gathers calls into batches, and sends each until it is answered. No call is delayed to fill a batch:
 * a batch has the calls of one turn of the event loop, or those that came while every sender was busy.
 */
export class Dispatcher {
  readonly #cluster: Cluster;
  readonly #waiting: Delivery[] = [];
  #senders = 0;
  #horizonLookUp: Promise<void> | undefined;
  /** Timeouts follow this, so that a slow cluster is not buried in repeats. */
  #usualWaitMillis = 0;

  constructor(cluster: Cluster) {
    this.#cluster = cluster;
  }

  deliver(call: Call): Promise<Envelope> {
    const { className, key, method } = call.target;
    const members = `${JSON.stringify({ class: className, key, method }).slice(1, -1)},"args":${call.argumentsJson}`;
    const retries = new RetrySchedule(this.#cluster.deadlineMillis);
    return new Promise((resolve, reject) =>
      this.#add({ id: call.requestId, members, retries, leastTimeoutMillis: SHORTEST_TIMEOUT_MILLIS, resolve, reject }),
    );
  }

  #add(delivery: Delivery): void {
    if (this.#waiting.push(delivery) === 1) queueMicrotask(() => this.#sendWaiting());
  }

  #sendWaiting(): void {
    while (this.#waiting.length > 0 && this.#senders < MAX_SENDERS) {
      this.#senders++;
      void this.#send(this.#nextBatch()).finally(() => {
        this.#senders--;
        this.#sendWaiting();
      });
    }
  }

  #nextBatch(): Delivery[] {
    let count = 0;
    let chars = 0;
    for (const delivery of this.#waiting) {
      chars += delivery.members.length;
      if (count === MAX_BATCH_ENTRIES || (count > 0 && chars > MAX_BATCH_CHARS)) break;
      count++;
    }
    return this.#waiting.splice(0, count);
  }

  async #send(batch: Delivery[]): Promise<void> {
    const millisLeft = (): number => Math.max(...batch.map((delivery) => delivery.retries.millisLeft));
    if (batch.some((delivery) => !delivery.id.isFixed)) {
      this.#horizonLookUp ??= this.#askForHorizon(Math.min(HORIZON_TIMEOUT_MILLIS, millisLeft() / 4));
      await this.#horizonLookUp;
    }
    const worker = this.#cluster.pick();
    const leastTimeoutMillis = Math.max(...batch.map((delivery) => delivery.leastTimeoutMillis));
    const timeoutMillis = Math.min(Math.max(leastTimeoutMillis, 4 * this.#usualWaitMillis), millisLeft());
    const body = `[${batch.map(({ id, members }) => `{"id":${JSON.stringify(id.text)},${members}}`).join()}]`;
    const start = performance.now();
    // A call leaves this once it is answered, or belongs to its next attempt.
    const open = new Map(batch.entries());
    const onLine = (line: unknown): void => {
      const { entry, reply } = envelopeOf(line);
      this.#receiveReply(open, Number(entry), worker, 200, reply);
    };
    const waitedMillis = Math.max(...batch.map((delivery) => delivery.retries.waitedMillis));
    try {
      const post = { body, waitedMillis, onLine };
      await this.#receive(open, worker, await this.#cluster.exchange(`${worker}/v1/batch`, timeoutMillis, post));
    } catch (failure) {
      const waitedMillis = performance.now() - start;
      this.#cluster.rest(worker, REST_MILLIS + 4 * waitedMillis);
      for (const delivery of open.values()) {
        delivery.leastTimeoutMillis *= waitedMillis > delivery.leastTimeoutMillis / 2 ? 2 : 1;
        void this.#retry(delivery, `${worker}: ${describe(failure)}`, !isRefusal(failure));
      }
    }
    this.#usualWaitMillis += (performance.now() - start - this.#usualWaitMillis) / 8;
  }

  /**
   * Looks up an ID that has long expired, before this client dates its first. A 410 to a call would come
   * too late, since it leaves open whether the call has run.
   */
  async #askForHorizon(timeoutMillis: number): Promise<void> {
    const end = performance.now() + timeoutMillis;
    for (let left = this.#cluster.workers.length; left > 0 && performance.now() < end; left--) {
      try {
        const url = `${this.#cluster.pick()}/v1/requests/${OLDEST_ID}`;
        noteHorizon(Number(envelopeOf((await this.#cluster.exchange(url, end - performance.now())).json).horizon));
        return;
      } catch {
        // If no worker answers, the calls will report what is wrong.
      }
    }
  }

  /** Settles the calls that had no line. */
  async #receive(open: Map<number, Delivery>, worker: string, response: JsonResponse): Promise<void> {
    const { status, headers, json, hasLines } = response;
    if (!Array.isArray(json) && !hasLines) {
      const seconds = headers.get("Retry-After") ?? "";
      this.#cluster.rest(worker, /^\d{1,4}$/.test(seconds) ? 1_000 * Number(seconds) : REST_MILLIS);
    }
    if (status === 503)
      return this.#retryTogether([...open.values()], `${worker}: ${problemIn(envelopeOf(json), status)}`);
    for (const index of open.keys()) {
      this.#receiveReply(open, index, worker, status, Array.isArray(json) ? json[index] : json);
    }
  }

  #receiveReply(open: Map<number, Delivery>, index: number, worker: string, status: number, json: unknown): void {
    const delivery = open.get(index);
    if (delivery === undefined) return;
    const reply = envelopeOf(json);
    if (!settle(delivery, reply, status)) void this.#retry(delivery, `${worker}: ${problemIn(reply, status)}`, true);
    open.delete(index);
  }

  /**
   * The sender itself waits out a refused batch's backoff, and the batch then goes before all that came later.
   * Otherwise the senders would run through the waiting calls as fast as they are refused.
   */
  async #retryTogether(refused: Delivery[], problem: string): Promise<void> {
    const again: Delivery[] = [];
    let pauseMillis: number | undefined;
    for (const delivery of refused) {
      delivery.id.mayHaveRun = true;
      const waitMillis = delivery.retries.nextWaitMillis();
      pauseMillis ??= waitMillis;
      if (waitMillis === undefined) delivery.reject(new InDoubt(delivery.id.text, problem));
      else again.push(delivery);
    }
    await new Promise((resolve) => setTimeout(resolve, pauseMillis));
    this.#waiting.unshift(...again);
  }

  async #retry(delivery: Delivery, problem: string, mayHaveArrived: boolean): Promise<void> {
    delivery.id.mayHaveRun ||= mayHaveArrived;
    if (await delivery.retries.pause()) this.#add(delivery);
    else delivery.reject(new InDoubt(delivery.id.text, problem));
  }
}

/** Returns false if the reply is not final. */
function settle({ id, resolve, reject }: Delivery, reply: Envelope, httpStatus: number): boolean {
  const rejection = rejectionIn(reply, httpStatus);
  if (rejection) {
    // A deploy or a new token may turn away the retry of a call that ran.
    reject(id.mayHaveRun && rejection.reason !== "conflict" ? new InDoubt(id.text, rejection.message) : rejection);
  } else if (reply.id === id.text && reply.status === "expired") {
    noteHorizon(Number(reply.horizon));
    reject(new Expired(id.text, new Date(Number(reply.horizon))));
  } else if (reply.id === id.text && ["committed", "aborted", "read"].includes(String(reply.status))) {
    id.mayHaveRun = true;
    resolve(reply);
  } else {
    return false;
  }
  return true;
}

/** Whether no request can have arrived. A browser never says so. */
function isRefusal(failure: unknown): boolean {
  const cause = failure instanceof Error ? failure.cause : undefined;
  return cause instanceof Error && "code" in cause && cause.code === "ECONNREFUSED";
}
