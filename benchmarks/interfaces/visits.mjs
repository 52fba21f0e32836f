// node visits.mjs URL FILE: makes one call for each member in the file, all at once.
// It prints the sum of the results, and the nanoseconds that they took.
import { readFileSync } from "node:fs";
import { BatonClient, Call } from "../../sdk/typescript/dist/index.js";

const [url, file] = process.argv.slice(2);
const keys = readFileSync(file, "utf8").trim().split("\n");
const baton = new BatonClient({ urls: [url] });
const start = process.hrtime.bigint();
const results = await Promise.all(keys.map((key) => baton.call(new Call({ className: "Member", key, method: "visit" }))));
console.log(`${results.reduce((sum, each) => sum + each)} ${process.hrtime.bigint() - start}`);
