import { Rejected } from "./errors.js";
import { isPlainObject } from "./json.js";

/** A worker's reply or refusal, with its numbers still unread. Anything that is no JSON object gives an empty one. */
export type Envelope = Readonly<Record<string, unknown>>;

export function envelopeOf(json: unknown): Envelope {
  return isPlainObject(json) ? json : {};
}

export function errorIn(envelope: Envelope): { type: string; message: string | null } {
  const { type, message } = envelopeOf(envelope.error);
  return { type: String(type), message: typeof message === "string" ? message : null };
}

export function problemIn(envelope: Envelope, httpStatus: number): string {
  return errorIn(envelope).message ?? `HTTP ${httpStatus}`;
}

/** A request that was only too slow may succeed when it is sent again. */
export function rejectionIn(envelope: Envelope, httpStatus: number): Rejected | undefined {
  const isFinal = envelope.status === "rejected" && httpStatus !== 408;
  return isFinal ? new Rejected(errorIn(envelope).type, problemIn(envelope, httpStatus)) : undefined;
}
