export { Call, Read, type Reply, Run, type RunState } from "./call.js";
export { BatonClient } from "./client.js";
export type { ClientSettings } from "./cluster.js";
export { Aborted, Expired, InDoubt, Rejected, Unreachable, UnreadableResult } from "./errors.js";
export { type Form, LosslessNumber } from "./json.js";
export type { Watch, WatchOptions } from "./watch.js";
