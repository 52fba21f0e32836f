/** The workflow threw, so it had no effect. Unless it is a read, that is final for this ID. */
export class Aborted extends Error {
  override readonly name = "Aborted";

  constructor(
    /** The binary name of the class that the workflow threw, such as `baton.NotFound`. */
    readonly type: string,
    /** The exception's own message. */
    readonly detail: string | null,
  ) {
    super(detail === null ? type : `${type}: ${detail}`);
  }
}

/** The request was malformed, unauthorised, unknown or too large, or its ID was taken. It never ran. */
export class Rejected extends Error {
  override readonly name = "Rejected";

  constructor(
    /** One of `malformed`, `unauthorized`, `forbidden`, `unknown`, `conflict` and `too_large`. */
    readonly reason: string,
    message: string,
  ) {
    super(message);
  }
}

/** No answer came in time. The call may or may not have run, and sending it again is safe. */
export class InDoubt extends Error {
  override readonly name = "InDoubt";

  constructor(
    readonly id: string,
    lastProblem: string,
  ) {
    super(`no answer to request ${id}: ${lastProblem}`);
  }
}

/** The ID is dated before the cluster's horizon. The call may have run, and will never run again. */
export class Expired extends Error {
  override readonly name = "Expired";

  constructor(
    readonly id: string,
    readonly horizon: Date,
  ) {
    super(`request ${id} is too old: it may have run, and will never run again`);
  }
}

/** The call succeeded, but its result does not fit the generated types, which a deploy may have outdated. */
export class UnreadableResult extends Error {
  override readonly name = "UnreadableResult";

  constructor(
    /** The result, as the worker sent it. */
    readonly json: string,
    cause: unknown,
  ) {
    super("the call succeeded, but its result does not fit its type; generate the types again", { cause });
  }
}

/** No worker served a watch, or gave a run's state, before the deadline. */
export class Unreachable extends Error {
  override readonly name = "Unreachable";
}
