import { compile, type JSONSchema } from "json-schema-to-typescript";
import { FormWriter, type Schema } from "./schemas.js";

interface Message {
  content: { "application/json": { schema: Schema } };
}

interface Operation {
  summary: string;
  requestBody?: Message;
  responses: { 200: Message };
}

interface Workflow {
  className: string;
  hasKey: boolean;
  /** Its name in a route. */
  method: string;
  /** Its name as a member of an object, in quotes if need be. */
  name: string;
}

/** What a worker serves at `/v1/openapi.json`. */
export interface Description {
  paths: Record<string, { get?: Operation; post?: Operation }>;
  components: { schemas: Record<string, Schema> };
}

/** Writes a TypeScript module with an application's types, and a function for each workflow and class of runs. */
export async function moduleOf({ paths, components }: Description): Promise<string> {
  const writer = new FunctionWriter(new FormWriter(components.schemas));
  const objects = new Map<string, string>();
  const add = (name: string, member: string): unknown => objects.set(name, (objects.get(name) ?? "") + member);
  for (const [path, { get, post }] of Object.entries(paths)) {
    const [, , route, className = "", ...rest] = path.split("/");
    if (route === "call" && post) {
      const method = rest.at(-1) ?? "";
      const name = memberName(method, methodsOf(className, paths));
      add(className, writer.workflow({ className, hasKey: rest.length > 1, method, name }, post));
    }
    if (route === "runs" && get) add("runs", writer.run(className, get));
  }
  const types = await compile(withDefinitions(objectOf(writer.types), components.schemas), "$Types", {
    bannerComment: "",
    $refOptions: { resolve: { external: false } },
  });
  return [
    '// baton-types wrote this file. Generate it again when the application changes.\nimport * as $baton from "baton-client";\n',
    types,
    `${writer.forms.declarations()}\n`,
    ...Array.from(objects, ([name, members]) => `export const ${name} = {\n${members}};\n`),
  ].join("\n");
}

function methodsOf(className: string, paths: Description["paths"]): string[] {
  return Object.keys(paths)
    .filter((path) => path.startsWith(`/v1/call/${className}/`))
    .map((path) => path.slice(path.lastIndexOf("/") + 1));
}

/**
 * Kotlin adds a hyphen and a hash to the name of a function that has a value class in its signature.
 * The member gets the name in the source, unless several share that.
 */
function memberName(method: string, methodsOfClass: string[]): string {
  const inSource = (each: string): string => each.replace(/-.*/, "");
  const isShared = methodsOfClass.some((other) => other !== method && inSource(other) === inSource(method));
  const name = isShared ? method : inSource(method);
  return /^[\p{ID_Start}_$][\p{ID_Continue}$]*$/u.test(name) ? name : JSON.stringify(name);
}

/** The named types go under `$defs`. Under any other key, `compile` would take their fields' names for keywords. */
function withDefinitions(root: Schema, named: Record<string, Schema>): JSONSchema {
  // Without a title, the last part of a name such as `shop.Error` would be dropped as a file's extension.
  const $defs = Object.fromEntries(
    Object.entries(named).map(([name, schema]) => [name, { ...schema, title: name.replaceAll(".", "_") }]),
  );
  return JSON.parse(JSON.stringify({ ...root, $defs }).replaceAll('"#/components/schemas/', '"#/$defs/'));
}

function objectOf(properties: Record<string, Schema>): Schema {
  return { type: "object", properties, required: Object.keys(properties), additionalProperties: false };
}

function schemaOf(message: Message | undefined): Schema {
  return message?.content["application/json"].schema ?? {};
}

/** Writes each function as a member of an object, and collects the types that they name. */
class FunctionWriter {
  readonly types: Record<string, Schema> = {};

  constructor(readonly forms: FormWriter) {}

  workflow({ className, hasKey, method, name }: Workflow, operation: Operation): string {
    const [envelope, reply] = schemaOf(operation.responses[200]).allOf ?? [];
    const body = schemaOf(operation.requestBody);
    // A class may inherit two workflows of one name. Neither one's types are then safe.
    const isOverloaded = body.anyOf !== undefined;
    const args = this.#declare(`${className}.${method} arguments`, isOverloaded ? { tsType: "object" } : body);
    const result = this.#declare(`${className}.${method}`, isOverloaded ? {} : (reply?.properties?.result ?? {}));
    const hasArguments = isOverloaded || Object.keys(body.properties ?? {}).length > 0;
    const argsParameter = `args: ${args.type}${body.required?.length === 0 ? " = {}" : ""}`;

    const parameters = [...(hasKey ? ["key: string"] : []), ...(hasArguments ? [argsParameter] : [])];
    const kind = envelope?.$ref?.endsWith("/Read") ? "$baton.Read" : "$baton.Call";
    const target = `{ className: "${className}", ${hasKey ? "key, " : ""}method: ${JSON.stringify(method)} }`;
    return `  /** ${operation.summary} */
  ${name}(${parameters.join(", ")}): ${kind}<${result.type}> {
    return new ${kind}(${target}, ${hasArguments ? "args" : "[]"}, ${args.form}, ${result.form});
  },\n`;
  }

  run(className: string, operation: Operation): string {
    const result = this.#declare(`runs/${className}`, schemaOf(operation.responses[200]).properties?.result ?? {});
    return `  ${className}(key: string): $baton.Run<${result.type}> {
    return new $baton.Run("${className}", key, ${result.form});
  },\n`;
  }

  #declare(name: string, schema: Schema): { type: string; form: string } {
    this.types[name] = schema;
    return { type: `$Types[${JSON.stringify(name)}]`, form: this.forms.formOf(schema) };
  }
}
