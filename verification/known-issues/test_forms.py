"""Seeded random types and values, through every way in.

`makeN` returns a value, and `checkN` aborts unless it is given that value again. So each way must read and write it exactly.
"""
import json
import subprocess

from marks import downloads, promise
from random_types import RandomTypes
from rig import Site, app, attempt, write
from toolchains import CLASS_PATH, jdk, typescript_client

COUNT = 12
COMPONENTS = 10


def drawn_application():
    types, workflows = RandomTypes(seed=1), []
    for i in range(COUNT):
        parts = [types.draw(depth=n % 4) for n in range(COMPONENTS)]
        workflows.append(f"""
          public record All{i}({", ".join(f"{part.name} p{n}" for n, part in enumerate(parts))}) {{}}
          @Workflow public static All{i} make{i}() {{ return new All{i}({", ".join(part.draw_value() for part in parts)}); }}
          @Workflow public static boolean check{i}(All{i} all) {{
            if (!all.toString().equals(make{i}().toString())) throw new IllegalStateException(all + " is not " + make{i}());
            return true;
          }}""")
    return app("\n".join(types.declarations + workflows))


def fits(value, schema, named):
    if "$ref" in schema:
        return fits(value, named[schema["$ref"].split("/")[-1]], named)
    if choices := schema.get("anyOf") or schema.get("oneOf"):
        return any(fits(value, choice, named) for choice in choices)
    kinds = {"null": [type(None)], "boolean": [bool], "integer": [int], "number": [int, float], "string": [str], "array": [list],
             "object": [dict]}
    if type(value) not in kinds[schema["type"]] or value not in schema.get("enum", [value]):
        return False
    if isinstance(value, list):
        return all(fits(element, schema["items"], named) for element in value)
    if isinstance(value, dict):
        parts = {name: schema.get("properties", {}).get(name, schema["additionalProperties"]) for name in value}
        is_whole = set(schema.get("required", [])) <= set(value)
        return is_whole and all(parts[name] and fits(value[name], parts[name], named) for name in value)
    return True


def test_each_result_fits_its_schema_and_passes_back_by_http_and_by_command(control):
    site = Site(drawn_application()).up()
    document = site.get("/v1/openapi.json")
    for i in range(COUNT):
        text = site.exchange(f"/v1/call/Shop/make{i}", [])[1].split('"result":', 1)[1]
        value, end = json.JSONDecoder().raw_decode(text)
        reply = document["paths"][f"/v1/call/Shop/make{i}"]["post"]["responses"]["200"]["content"]["application/json"]
        promise(fits(value, reply["schema"]["allOf"][1]["properties"]["result"], document["components"]["schemas"]), text)
        status, answer = site.exchange(f"/v1/call/Shop/check{i}", f"[{text[:end]}]".encode())
        promise(status == 200, answer)
        promise(*attempt("call", f"Shop.check{i}", text[:end], "--url", site.url))


def test_each_value_passes_through_the_java_client_to_a_worker_and_to_both_testkits(control):
    sources = drawn_application()
    site = Site(sources).up()
    jdk("javac", "-parameters", "-proc:none", "-cp", CLASS_PATH, "-d", "classes", sources + "/shop/Shop.java")
    calls = "".join(f"client.call(Call.of(Shop::check{i}, client.call(Call.of(Shop::make{i}))));" for i in range(COUNT))
    jdk("javac", "-proc:none", "-cp", "classes:" + CLASS_PATH, "-d", "out", write("Main.java", """
      import baton.client.*;
      import baton.testkit.Testkit;
      import java.nio.file.Path;
      import shop.Shop;
      public class Main {
        public static void main(String[] words) {
          try (var plain = Testkit.plain(Path.of("classes")).serve(); var compiled = Testkit.compiled(Path.of("classes")).serve()) {
            for (String url : new String[] {words[0], plain.url(), compiled.url()}) {
              try (BatonClient client = BatonClient.connect(url)) { %s } catch (RuntimeException e) { System.out.println(e); }
            }
          }
        }
      }""" % calls))
    errors = jdk("java", "--add-exports=java.base/jdk.internal.vm=ALL-UNNAMED", "-cp", "out:classes:" + CLASS_PATH, "Main", site.url)
    promise(not errors, errors)


@downloads(typescript_client)
def test_each_value_passes_through_the_typescript_client(control):
    site = Site(drawn_application()).up()
    subprocess.run(["node", "dist/generator/main.js", site.url, "app.ts"], cwd="sdk", check=True)
    subprocess.run("node node_modules/typescript/bin/tsc --strict --skipLibCheck --target es2022 --module nodenext app.ts".split(),
                   cwd="sdk", check=True)
    program = write("sdk/main.mjs", """
      import { BatonClient } from "baton-client";
      import { Shop } from "./app.js";
      const client = new BatonClient({ urls: [process.argv[2]] });
      for (let i = 0; i < %d; i++) {
        await client.call(Shop["make" + i]()).then((all) => client.call(Shop["check" + i]({ all }))).catch(console.log);
      }""" % COUNT)
    errors = subprocess.check_output(["node", program, site.url], text=True)
    promise(not errors, errors)
