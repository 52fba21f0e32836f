// What the last polls gave. Polls stop while the worker is unreachable, the page is locked or its tab sleeps.

/** A poll comes each second, so a longer wait than this is a gap, across which nothing is known. */
export const GAP_SECONDS = 3;

/** Keeps values for a time, and not for a number of polls, so that none outlives a gap. */
export class Recent {
  #keptSeconds;
  #values = [];

  constructor(keptSeconds) {
    this.#keptSeconds = keptSeconds;
  }

  /** Returns all that it keeps, oldest first, each with the `seconds` at which it was added. */
  add(value) {
    const seconds = Date.now() / 1000; // The monotonic clock may stop while a laptop sleeps.
    this.#values = [...this.#values, {...value, seconds}]
      .filter(each => each.seconds <= seconds && seconds - each.seconds <= this.#keptSeconds);
    return this.#values;
  }
}
