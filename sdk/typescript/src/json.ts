import { isInteger, isNumber, isSafeNumber, LosslessNumber, parse } from "lossless-json";

export { LosslessNumber };

/**
 * Says which Java type each number in a value has, since JSON does not, and which kind of JSON each part is.
 * A function stands for a named type, which may contain itself.
 */
export type Form =
  | "any"
  | "int"
  | "bigint"
  | "decimal"
  | "double"
  | "string"
  | "boolean"
  | { readonly items: Form; readonly kind?: "array" | "object" }
  | { readonly ifArray: Form; readonly ifObject: Form }
  | { readonly fields: ReadonlyMap<string, Form> }
  | { readonly variants: ReadonlyMap<string, Form> }
  | (() => Form);

/** Every number stays a {@link LosslessNumber}. Text that is no JSON, such as a proxy's page, gives undefined. */
export function parseExactly(text: string): unknown {
  try {
    return parse(text);
  } catch {
    return undefined;
  }
}

export function isPlainObject(value: unknown): value is Record<string, unknown> {
  if (typeof value !== "object" || value === null) return false;
  const prototype: unknown = Object.getPrototypeOf(value);
  return prototype === null || Object.getPrototypeOf(prototype) === null;
}

/** Turns what {@link parseExactly} gave into the value of that form. It throws rather than round or mistype. */
export function decode(json: unknown, declared: Form): unknown {
  const form = formFor(json, declared);
  if (typeof json === "string" && form === "double" && /^(NaN|-?Infinity|-0\.0)$/.test(json)) return Number(json);
  if (json !== null && !fits(json, form)) throw new TypeError("a part is not of its declared type");
  if (json instanceof LosslessNumber) return decodeNumber(json, form);
  if (Array.isArray(json)) return json.map((item) => decode(item, formOfPart(form, "")));
  if (!isPlainObject(json)) return json;
  requireEveryField(json, form);
  return Object.fromEntries(
    Object.entries(json).map(([name, part]) => [name, decode(part, formOfPart(form, name, json["@type"]))]),
  );
}

/** A worker sends every field, so one that is missing has been renamed or removed, and must not pass for false. */
function requireEveryField(json: Record<string, unknown>, form: Form): void {
  if (typeof form !== "object") return;
  if ("variants" in form) {
    const variant = form.variants.get(String(json["@type"]));
    if (variant === undefined) throw new TypeError(`${json["@type"]} is none of the declared variants`);
    requireEveryField(json, formFor(json, variant));
  } else if ("fields" in form) {
    const missing = [...form.fields.keys()].find((name) => !Object.hasOwn(json, name));
    if (missing !== undefined) throw new TypeError(`a part lacks its field ${missing}`);
  }
}

/** Follows a name or a choice to the form that this value should have. */
function formFor(value: unknown, form: Form): Form {
  if (typeof form === "function") return formFor(value, form());
  if (typeof form === "string" || !("ifArray" in form)) return form;
  return Array.isArray(value) ? form.ifArray : form.ifObject;
}

function fits(json: unknown, form: Form): boolean {
  if (form === "any") return true;
  if (form === "string") return typeof json === "string";
  if (form === "boolean") return typeof json === "boolean";
  if (typeof form === "string") return json instanceof LosslessNumber;
  const kind = "items" in form ? form.kind : "object";
  return Array.isArray(json) ? kind !== "object" : kind !== "array" && isPlainObject(json);
}

function decodeNumber(number: LosslessNumber, form: Form): unknown {
  const text = number.value;
  if (form === "bigint") return BigInt(text);
  if (form === "decimal") return text;
  if (form === "double" || isSafeNumber(text)) return Number(text);
  if (form === "int") throw new RangeError(`${text} is no int`);
  return isInteger(text) ? BigInt(text) : number;
}

/** Writes a value as JSON. It throws a `TypeError` for one that would arrive as something else. */
export function encode(value: unknown, declared: Form): string {
  const form = formFor(value, declared);
  if (typeof value === "bigint" || value instanceof LosslessNumber) return value.toString();
  if (typeof value === "number") return encodeNumber(value, form);
  if (typeof value === "string" && form === "decimal" && isNumber(value)) return value;
  if (typeof value === "string" || typeof value === "boolean" || value === null) return JSON.stringify(value);
  if (Array.isArray(value)) return `[${Array.from(value, (item) => encode(item, formOfPart(form, ""))).join()}]`;
  if (!isPlainObject(value)) {
    throw new TypeError(`${Object.prototype.toString.call(value)} has no JSON form; use plain objects and arrays`);
  }
  const members = Object.entries(value)
    .filter(([, part]) => part !== undefined)
    .map(([name, part]) => `${JSON.stringify(name)}:${encode(part, formOfPart(form, name, value["@type"]))}`);
  return `{${members.join()}}`;
}

function encodeNumber(value: number, form: Form): string {
  if (!Number.isFinite(value) && form === "double") return `"${value}"`;
  if (form === "double") return Object.is(value, -0) ? '"-0.0"' : String(value);
  if (Math.abs(value) <= Number.MAX_SAFE_INTEGER) return String(value);
  throw new TypeError(`${value} is not an exact number; use a bigint or a LosslessNumber`);
}

function formOfPart(whole: Form, name: string, variant?: unknown): Form {
  if (typeof whole === "string" || "ifArray" in whole) return "any";
  if (typeof whole === "function") return formOfPart(whole(), name, variant);
  if ("variants" in whole) return formOfPart(whole.variants.get(String(variant)) ?? "any", name);
  return "items" in whole ? whole.items : (whole.fields.get(name) ?? "any");
}
