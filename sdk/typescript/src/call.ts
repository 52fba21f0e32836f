import { type Envelope, errorIn } from "./envelope.js";
import { Aborted, UnreadableResult } from "./errors.js";
import { decode, encode, type Form } from "./json.js";
import { RequestId } from "./request-id.js";

/** The final reply to a request that ran. It has a result, or else the workflow's exception. */
export type Reply<R> = {
  status: "committed" | "aborted" | "read";
  /** Its position in the one serial order. For a read, the position through which it has seen that order. */
  asOf: bigint;
  time: Date;
} & ({ result: R; error?: undefined } | { error: Aborted });

export type RunState<R> = { asOf: bigint } & (
  | { state: "new" }
  | { state: "waiting"; at: string }
  | { state: "done"; result: R }
  | { state: "cancelled" }
  | { state: "deleted" }
);

/** A workflow, and the key of its entity unless it is static. */
interface Target {
  readonly className: string;
  readonly key?: string | undefined;
  readonly method: string;
}

/** One request, with its ID. However often it is sent, it takes effect at most once. */
export class Call<R = unknown> {
  /** @internal */ readonly requestId: RequestId = new RequestId();
  /** @internal */ readonly argumentsJson: string;

  /**
   * Generated code passes the forms. Without them, a number arrives as a `number` if that loses no digit,
   * and otherwise as a `bigint` or a `LosslessNumber`.
   *
   * @param args an array by position, or an object by parameter name
   */
  constructor(
    readonly target: Target,
    args: object = [],
    argumentsForm: Form = "any",
    private readonly resultForm: Form = "any",
  ) {
    if (![target.className, target.key ?? "", target.method].every((part) => typeof part === "string")) {
      throw new TypeError("a call's className, key and method must be strings");
    }
    this.argumentsJson = encode(args, argumentsForm);
  }

  get id(): string {
    return this.requestId.text;
  }

  /** The same call under an ID of your own, such as one that you keep across a reload of the page. */
  withId(id: string): this {
    if (typeof id !== "string") throw new TypeError("a request ID must be a string");
    return Object.assign(Object.create(Object.getPrototypeOf(this)), this, { requestId: new RequestId(id) });
  }

  /** Reads the parsed JSON of a reply to this call. */
  replyFrom(envelope: Envelope): Reply<R> {
    const head = {
      status: envelope.status as Reply<R>["status"],
      asOf: BigInt(String(envelope.asOf ?? envelope.position)),
      time: new Date(Number(envelope.time)),
    };
    if (envelope.error === undefined) return { ...head, result: resultIn<R>(envelope, this.resultForm) };
    const { type, message } = errorIn(envelope);
    return { ...head, error: new Aborted(type, message) };
  }
}

/** A call of a read-only workflow, which can also be watched. */
export class Read<R = unknown> extends Call<R> {
  readonly isReadOnly = true;
}

/** The name of a run whose result is an `R`. */
export class Run<R = unknown> {
  constructor(
    readonly className: string,
    readonly key: string,
    private readonly resultForm: Form = "any",
  ) {}

  /** Reads the parsed JSON of this run's state. */
  stateFrom(envelope: Envelope): RunState<R> {
    const asOf = BigInt(String(envelope.asOf));
    const state = envelope.state as RunState<R>["state"];
    if (state === "waiting") return { state, at: String(envelope.at), asOf };
    return state === "done" ? { state, result: resultIn<R>(envelope, this.resultForm), asOf } : { state, asOf };
  }
}

function resultIn<R>(envelope: Envelope, form: Form): R {
  try {
    return decode(envelope.result, form) as R;
  } catch (cause) {
    throw new UnreadableResult(encode(envelope.result, "any"), cause);
  }
}
