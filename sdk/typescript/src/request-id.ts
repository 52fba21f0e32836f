import { v7 } from "uuid";

/** The horizon may move while a call is under way. */
const HORIZON_MARGIN_MILLIS = 600_000;

/** How far ahead of this clock IDs are dated. All clients share it, since an ID may be made before it meets one. */
let leadMillis = 0;

/** The horizon is in the future if this clock is slow, as a browser's may be, or the cluster's was once fast. */
export function noteHorizon(horizonMillis: number): void {
  const aheadMillis = horizonMillis - Date.now();
  if (aheadMillis > 0) leadMillis = Math.max(leadMillis, aheadMillis + HORIZON_MARGIN_MILLIS);
}

/** The ID of one call. Unless it was given, it is a UUIDv7 that is made when it is first needed. */
export class RequestId {
  /** It outlasts a delivery, since a call that was left in doubt is sent again. */
  mayHaveRun = false;
  #text: string | undefined;

  constructor(text?: string) {
    this.#text = text;
  }

  get isFixed(): boolean {
    return this.#text !== undefined;
  }

  get text(): string {
    this.#text ??= v7({ msecs: Date.now() + leadMillis });
    return this.#text;
  }
}
