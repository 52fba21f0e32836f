const FIRST_BACKOFF_MILLIS = 10;
const LAST_BACKOFF_MILLIS = 1_000;

/** Exponential backoff with jitter, until a deadline. */
export class RetrySchedule {
  readonly #deadline: number;
  #backoffMillis = FIRST_BACKOFF_MILLIS;

  constructor(deadlineMillis: number) {
    this.#deadline = performance.now() + deadlineMillis;
  }

  get millisLeft(): number {
    return this.#deadline - performance.now();
  }

  /** Waits until the next attempt is due, or returns false if it is too late for one. */
  async pause(): Promise<boolean> {
    const waitMillis = (this.#backoffMillis * (1 + Math.random())) / 2;
    this.#backoffMillis = Math.min(2 * this.#backoffMillis, LAST_BACKOFF_MILLIS);
    return waitMillis < this.millisLeft && new Promise((resolve) => setTimeout(resolve, waitMillis, true));
  }
}
