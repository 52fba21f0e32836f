import { createParser } from "eventsource-parser";
import type { Read } from "./call.js";
import { type Cluster, describe, pathOf, REST_MILLIS } from "./cluster.js";
import { type Envelope, envelopeOf, problemIn, rejectionIn } from "./envelope.js";
import { type Aborted, Rejected, Unreachable } from "./errors.js";
import { encode, parseExactly } from "./json.js";
import { RetrySchedule } from "./retry-schedule.js";

/** Three of a worker's heartbeats. */
const LONGEST_SILENCE_MILLIS = 15_000;

export interface WatchOptions {
  /** Hears of the workflow's exceptions, and the watch goes on. Without it, the first one ends the watch. */
  onAborted?: (error: Aborted) => void;
  /** Hears true when a stream delivers its first event, and false when that stream breaks. */
  onConnection?: (isLive: boolean) => void;
}

export interface Watch {
  /** No callback is called after this. */
  close(): void;
  /** Resolves after {@link close}. Rejects with what else ended the watch, such as `Rejected` or `Unreachable`. */
  readonly ended: Promise<void>;
}

export function startWatch<R>(
  cluster: Cluster,
  read: Read<R>,
  onResult: (result: R, asOf: bigint) => void,
  { onAborted, onConnection }: WatchOptions,
): Watch {
  const { className, key, method } = read.target;
  const path = `${pathOf("watch", className, key, method)}args=${encodeURIComponent(read.argumentsJson)}`;
  const closing = new AbortController();

  async function deliver(): Promise<void> {
    let isLive = false;
    let lastOutcome = "";
    for await (const event of eventsOfAnyWorker(cluster, path, closing.signal)) {
      if (isLive !== (event !== "broken") && !closing.signal.aborted) {
        isLive = !isLive;
        onConnection?.(isLive);
      }
      if (closing.signal.aborted) return;
      if (event === "broken") continue;
      const outcome = encode({ result: event.result, error: event.error }, "any");
      if (outcome === lastOutcome) continue; // A new stream begins with the present result, changed or not.
      lastOutcome = outcome;
      const reply = read.replyFrom(event);
      if (reply.error === undefined) onResult(reply.result, reply.asOf);
      else if (onAborted) onAborted(reply.error);
      else throw reply.error;
    }
  }

  return { close: () => closing.abort(), ended: deliver() };
}

/** Opens one stream after another. One that would go back in time counts as broken. */
async function* eventsOfAnyWorker(
  cluster: Cluster,
  path: string,
  closed: AbortSignal,
): AsyncGenerator<Envelope | "broken"> {
  let position: bigint | undefined;
  let retries: RetrySchedule | undefined = new RetrySchedule(cluster.deadlineMillis);
  while (!closed.aborted) {
    const worker = cluster.pick();
    let problem = "the stream ended";
    try {
      const patienceMillis = retries?.millisLeft ?? cluster.deadlineMillis;
      for await (const event of eventsAt(cluster, worker + path, patienceMillis, closed)) {
        const asOf = BigInt(String(event.asOf));
        if (position !== undefined && asOf < position) throw new Error(`it is behind position ${position}`);
        position = asOf;
        retries = undefined;
        yield event;
      }
    } catch (failure) {
      if (failure instanceof Rejected) throw failure;
      problem = describe(failure);
    }
    yield "broken";
    cluster.rest(worker, REST_MILLIS);
    retries ??= new RetrySchedule(cluster.deadlineMillis);
    if (!(await retries.pause())) throw new Unreachable(`no worker serves the watch: ${worker}: ${problem}`);
  }
}

/** The events of one stream. It fails if the stream is refused, breaks or falls silent. */
async function* eventsAt(
  cluster: Cluster,
  url: string,
  patienceMillis: number,
  closed: AbortSignal,
): AsyncGenerator<Envelope> {
  const connection = new AbortController();
  const hangUp = (): void => connection.abort(new Error("the stream is silent"));
  let silence = setTimeout(hangUp, Math.min(patienceMillis, LONGEST_SILENCE_MILLIS));
  closed.addEventListener("abort", hangUp);
  try {
    const response = await cluster.open(url, connection.signal);
    if (response.status !== 200 || response.body === null) {
      const refusal = envelopeOf(parseExactly(await response.text()));
      throw rejectionIn(refusal, response.status) ?? new Error(problemIn(refusal, response.status));
    }
    const events: string[] = [];
    const parser = createParser({ onEvent: ({ data }) => events.push(data) });
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
      clearTimeout(silence);
      silence = setTimeout(hangUp, LONGEST_SILENCE_MILLIS);
      parser.feed(chunk.value);
      const newest = events.splice(0).at(-1);
      if (newest !== undefined) yield envelopeOf(parseExactly(newest));
    }
  } finally {
    clearTimeout(silence);
    closed.removeEventListener("abort", hangUp);
    connection.abort();
  }
}
