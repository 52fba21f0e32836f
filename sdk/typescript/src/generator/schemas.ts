/** The part of JSON Schema that a worker's OpenAPI description uses. */
export interface Schema {
  $ref?: string;
  type?: string;
  format?: string;
  maximum?: number;
  enum?: string[];
  items?: Schema;
  properties?: Record<string, Schema>;
  required?: string[];
  additionalProperties?: Schema | false;
  allOf?: Schema[];
  anyOf?: Schema[];
  oneOf?: Schema[];
  /** Overrides the type that json-schema-to-typescript would choose. */
  tsType?: string;
}

const TYPES_OF_NUMBERS = { int: "number", bigint: "bigint", decimal: "string", double: "number" } as const;

export const ANY = '"any"';

function kindOfNumber(schema: Schema): keyof typeof TYPES_OF_NUMBERS | undefined {
  if (schema.type === "integer") return schema.format === "int32" || schema.maximum !== undefined ? "int" : "bigint";
  if (schema.type === "number") return "decimal";
  return schema.anyOf?.[1]?.enum?.includes("NaN") ? "double" : undefined;
}

/**
 * Writes the source of the `Form` of each schema. It also marks the schema's numbers with their TypeScript types,
 * so that the types and the values at run time follow one rule.
 */
export class FormWriter {
  readonly #components: Record<string, Schema>;
  readonly #indexes = new Map<string, number>();
  readonly #named: string[] = [];

  constructor(components: Record<string, Schema>) {
    this.#components = components;
  }

  /** Declares the forms of the named types that were met. */
  declarations(): string {
    return this.#named.join("\n");
  }

  formOf(schema: Schema): string {
    const kind = kindOfNumber(schema);
    if (kind !== undefined) {
      schema.tsType = TYPES_OF_NUMBERS[kind];
      return JSON.stringify(kind);
    }
    if (schema.enum?.length === 0) schema.tsType = "never";
    if (schema.type === "string" || schema.type === "boolean") return JSON.stringify(schema.type);
    const [array, object] = ["array", "object"].map((type) => schema.anyOf?.find((each) => each.type === type));
    if (array && object) return `{ ifArray: ${this.formOf(array)}, ifObject: ${this.formOf(object)} }`;
    if (schema.$ref !== undefined) return this.#reference(schema.$ref.replace("#/components/schemas/", ""));
    if (schema.anyOf?.[0]) return this.formOf(schema.anyOf[0]); // The other choice is null.
    if (schema.properties) return this.#table("fields", Object.entries(schema.properties));
    if (schema.oneOf) {
      return this.#table(
        "variants",
        schema.oneOf.map((each) => [String(each.properties?.["@type"]?.enum), each]),
      );
    }
    const items = schema.items ?? schema.additionalProperties;
    return items ? `{ items: ${this.formOf(items)}, kind: ${JSON.stringify(schema.type)} }` : ANY;
  }

  #table(kind: string, parts: [string, Schema][]): string {
    const rows = parts.map(([name, part]) => `[${JSON.stringify(name)}, ${this.formOf(part)}]`);
    return rows.length === 0 ? ANY : `{ ${kind}: new globalThis.Map<string, $baton.Form>([${rows.join(", ")}]) }`;
  }

  #reference(name: string): string {
    let index = this.#indexes.get(name);
    if (index === undefined) {
      index = this.#indexes.size;
      this.#indexes.set(name, index);
      this.#named[index] = `const $form${index}: $baton.Form = ${this.formOf(this.#components[name] ?? {})};`;
    }
    return `() => $form${index}`;
  }
}
