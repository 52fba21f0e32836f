import { parseExactly } from "./json.js";

export interface ClientSettings {
  /** Any number of the cluster's workers, such as `http://127.0.0.1:8080`. In a browser, `[location.origin]`. */
  urls: readonly string[];
  /**
   * A call token, or a signed-in user's. Every visitor can read a call token that a page holds, so limit it.
   * A function is asked before each attempt, so that a call can outlast a token. All that it gives must be one
   * user's, since another's retry is another request.
   */
  token?: string | (() => string | Promise<string>) | undefined;
  /** How long to keep trying. The default is a minute. */
  deadlineMillis?: number | undefined;
}

/** One attempt at a batch. */
export interface Post {
  readonly body: string;
  /** The longest that any of its calls has waited in earlier attempts. */
  readonly waitedMillis: number;
  /** If the answer has a value on each line, this gets them as they come. */
  readonly onLine: (json: unknown) => void;
}

export interface JsonResponse {
  readonly status: number;
  readonly headers: Headers;
  /** Undefined if the body came in lines. */
  readonly json: unknown;
  readonly hasLines: boolean;
}

export const REST_MILLIS = 1_000;
const JSON_LINES = "application/x-ndjson";

/** Sends requests to a cluster's workers, and chooses among them. */
export class Cluster {
  readonly workers: readonly string[];
  readonly deadlineMillis: number;
  readonly #token: ClientSettings["token"];
  readonly #restingUntil = new Map<string, number>();
  #turn: number;

  constructor({ urls, token, deadlineMillis = 60_000 }: ClientSettings) {
    if (!Array.isArray(urls) || urls.length === 0) throw new TypeError("urls must list at least one worker");
    if (!(deadlineMillis > 0)) throw new TypeError("deadlineMillis must be above zero");
    this.workers = urls.map(checkedUrl);
    this.deadlineMillis = deadlineMillis;
    this.#token = token === undefined || typeof token === "function" ? token : checkedToken(token);
    this.#turn = Math.floor(Math.random() * urls.length);
  }

  /** Goes round-robin, and skips the workers that failed lately unless no other is left. */
  pick(): string {
    const now = performance.now();
    const rested = this.workers.filter((worker) => (this.#restingUntil.get(worker) ?? 0) <= now);
    const choices = rested.length > 0 ? rested : this.workers;
    return choices[this.#turn++ % choices.length] as string;
  }

  rest(worker: string, millis: number): void {
    this.#restingUntil.set(worker, performance.now() + millis);
  }

  async open(url: string, signal: AbortSignal, post?: Post): Promise<Response> {
    const token = typeof this.#token === "function" ? await suppliedBy(this.#token, signal) : this.#token;
    const headers = {
      ...(token !== undefined && { Authorization: `Bearer ${token}` }),
      ...(post && { "Content-Type": "application/json", Accept: `${JSON_LINES}, application/json` }),
      ...(post && post.waitedMillis > 0 && { "Baton-Waited": String(Math.min(post.waitedMillis, 2 ** 31)) }),
    };
    return fetch(url, { headers, signal, cache: "no-store", ...(post && { method: "POST", body: post.body }) });
  }

  /** The timeout covers the whole body too. */
  async exchange(url: string, timeoutMillis: number, post?: Post): Promise<JsonResponse> {
    const response = await this.open(url, AbortSignal.timeout(Math.max(1, Math.ceil(timeoutMillis))), post);
    const { status, headers } = response;
    if (status !== 200 || response.body === null || !headers.get("Content-Type")?.startsWith(JSON_LINES)) {
      return { status, headers, json: parseExactly(await response.text()), hasLines: false };
    }
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    let unfinished = "";
    for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
      const lines = chunk.value.split("\n");
      lines[0] = unfinished + lines[0];
      unfinished = lines.pop() ?? "";
      for (const line of lines) post?.onLine(parseExactly(line));
    }
    return { status, headers, json: undefined, hasLines: true };
  }
}

/** The signal ends the wait, so that a supplier which hangs cannot hold a call past its deadline. */
async function suppliedBy(supplier: () => string | Promise<string>, signal: AbortSignal): Promise<string> {
  const aborted = new Promise<never>((_, reject) => signal.addEventListener("abort", () => reject(signal.reason)));
  return checkedToken(await Promise.race([aborted, (async () => supplier())()]));
}

function checkedToken(token: string): string {
  if (!/^[!-~]+$/.test(token.trim())) throw new TypeError("a token is one word of ASCII");
  return token.trim();
}

function checkedUrl(url: string): string {
  if (!/^https?:\/\/[^\s?#@]+$/.test(url)) throw new TypeError("each of urls must be like http://127.0.0.1:8080");
  return new URL(url).href.replace(/\/+$/, "");
}

/**
 * Gives a path that ends ready for a parameter, and leaves out the segments that are undefined.
 * `fetch` would resolve a key of one or two dots, however it is escaped, so that goes in the query.
 */
export function pathOf(route: string, className: string, key: string | undefined, method?: string): string {
  const isDots = key === "." || key === "..";
  const segments = ["v1", route, className, isDots ? "" : key, method].filter((segment) => segment !== undefined);
  return `/${segments.map(encodeURIComponent).join("/")}?${isDots ? `key=${key}&` : ""}`;
}

/** Node.js says only "fetch failed", and keeps the reason in the cause. */
export function describe(failure: unknown): string {
  if (!(failure instanceof Error)) return String(failure);
  return (failure.cause !== undefined && describe(failure.cause)) || failure.message;
}
