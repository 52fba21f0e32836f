const FIRST_BACKOFF_MILLIS = 10;
const LAST_BACKOFF_MILLIS = 1_000;

/** Exponential backoff with jitter, until a deadline. */
export class RetrySchedule {
  readonly #start = performance.now();
  readonly #deadline: number;
  #backoffMillis = FIRST_BACKOFF_MILLIS;

  constructor(deadlineMillis: number) {
    this.#deadline = this.#start + deadlineMillis;
  }

  get millisLeft(): number {
    return this.#deadline - performance.now();
  }

  /** The time since it began, or zero if no attempt has failed. */
  get waitedMillis(): number {
    return this.#backoffMillis === FIRST_BACKOFF_MILLIS ? 0 : Math.floor(performance.now() - this.#start);
  }

  /** How long to wait before the next attempt, or undefined if it is too late for one. */
  nextWaitMillis(): number | undefined {
    const waitMillis = (this.#backoffMillis * (1 + Math.random())) / 2;
    this.#backoffMillis = Math.min(2 * this.#backoffMillis, LAST_BACKOFF_MILLIS);
    return waitMillis < this.millisLeft ? waitMillis : undefined;
  }

  /** Waits until the next attempt is due, or returns false if it is too late for one. */
  async pause(): Promise<boolean> {
    const waitMillis = this.nextWaitMillis();
    return waitMillis !== undefined && new Promise((resolve) => setTimeout(resolve, waitMillis, true));
  }
}
