#!/usr/bin/env node
import { readFile, writeFile } from "node:fs/promises";
import { Cluster, describe } from "../cluster.js";
import { envelopeOf, problemIn } from "../envelope.js";
import { parseExactly } from "../json.js";
import { type Description, moduleOf } from "./module.js";

const USAGE = `Usage: baton-types SOURCE FILE.ts
Writes the types and functions of an application's workflows.
SOURCE is a worker's URL, or a saved copy of its /v1/openapi.json. A token is taken from BATON_CALL_TOKEN.`;

async function download(url: string): Promise<string> {
  const cluster = new Cluster({ urls: [url], token: process.env.BATON_CALL_TOKEN || undefined });
  const response = await cluster.open(`${cluster.pick()}/v1/openapi.json`, AbortSignal.timeout(cluster.deadlineMillis));
  const text = await response.text();
  if (!response.ok) throw new Error(problemIn(envelopeOf(parseExactly(text)), response.status));
  return text;
}

async function generate(source: string, file: string): Promise<void> {
  const text = /^https?:/.test(source) ? await download(source) : new TextDecoder().decode(await readFile(source));
  if (envelopeOf(envelopeOf(parseExactly(text)).paths)["/v1/batch"] === undefined) {
    throw new Error(`${source} is not a Baton cluster's OpenAPI description in UTF-8`);
  }
  await writeFile(file, await moduleOf(JSON.parse(text) as Description));
}

const [source, file, ...rest] = process.argv.slice(2);
if (source === "--help") {
  console.log(USAGE);
} else if (source === undefined || file === undefined || !/\.[cm]?ts$/.test(file) || rest.length > 0) {
  console.error(USAGE);
  process.exitCode = 2;
} else {
  await generate(source, file).catch((failure: unknown) => {
    console.error(`baton-types: ${describe(failure)}`);
    process.exitCode = 1;
  });
}
