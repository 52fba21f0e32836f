import type { Call, Read, Reply, Run, RunState } from "./call.js";
import { type ClientSettings, Cluster, describe, pathOf, REST_MILLIS } from "./cluster.js";
import { Dispatcher } from "./dispatcher.js";
import { type Envelope, envelopeOf, problemIn, rejectionIn } from "./envelope.js";
import { Rejected, Unreachable } from "./errors.js";
import { RetrySchedule } from "./retry-schedule.js";
import { startWatch, type Watch, type WatchOptions } from "./watch.js";

/** How long one request waits for a run's end, and how much longer its answer may take. */
const RUN_WAIT_MILLIS = 10_000;
const RUN_MARGIN_MILLIS = 5_000;

/**
 * Sends calls to a cluster. Share one client, since it batches the calls that are made together.
 * It repeats a call under the same ID, to other workers, until it has an answer or its deadline comes.
 */
export class BatonClient {
  readonly #cluster: Cluster;
  readonly #dispatcher: Dispatcher;

  constructor(settings: ClientSettings) {
    this.#cluster = new Cluster(settings);
    this.#dispatcher = new Dispatcher(this.#cluster);
  }

  /**
   * Gives the result, or fails with `Aborted`, `Rejected`, `Expired` or `InDoubt`.
   * Calls that are in flight together run in no promised order.
   */
  async call<R>(call: Call<R>): Promise<R> {
    const reply = await this.replyTo(call);
    if (reply.error !== undefined) throw reply.error;
    return reply.result;
  }

  /** Gives the whole reply, with its position and time. An abort is a reply like any other. */
  async replyTo<R>(call: Call<R>): Promise<Reply<R>> {
    return call.replyFrom(await this.#dispatcher.deliver(call));
  }

  /**
   * Calls back with a read's present result, and again whenever that has changed. Results may be skipped,
   * but never go back in time. A stream that breaks is opened again, on any worker.
   */
  watch<R>(read: Read<R>, onResult: (result: R, asOf: bigint) => void, options: WatchOptions = {}): Watch {
    return startWatch(this.#cluster, read, onResult, options);
  }

  /** Gives a run's state once it has ended, or once `waitMillis` have passed. That may be `Infinity`. */
  async stateOf<R>(run: Run<R>, { waitMillis = 0 }: { waitMillis?: number } = {}): Promise<RunState<R>> {
    const path = pathOf("runs", run.className, run.key);
    const end = performance.now() + waitMillis;
    while (true) {
      const found = run.stateFrom(await this.#poll(path, end));
      if ((found.state !== "new" && found.state !== "waiting") || performance.now() >= end) return found;
    }
  }

  async #poll(path: string, end: number): Promise<Envelope> {
    let retries: RetrySchedule | undefined;
    while (true) {
      const worker = this.#cluster.pick();
      const waitMillis = Math.max(0, Math.min(end - performance.now(), RUN_WAIT_MILLIS));
      try {
        const url = `${worker}${path}wait=${(waitMillis / 1_000).toFixed(3)}`;
        const { status, json } = await this.#cluster.exchange(url, waitMillis + RUN_MARGIN_MILLIS);
        const envelope = envelopeOf(json);
        if (status === 200 && envelope.state !== undefined) return envelope;
        throw rejectionIn(envelope, status) ?? new Error(problemIn(envelope, status));
      } catch (failure) {
        if (failure instanceof Rejected) throw failure;
        this.#cluster.rest(worker, REST_MILLIS);
        retries ??= new RetrySchedule(this.#cluster.deadlineMillis);
        if (!(await retries.pause())) throw new Unreachable(`no worker gives the run: ${worker}: ${describe(failure)}`);
      }
    }
  }
}
