# Numbers in TypeScript

`mvn -pl tools/cli -am test -Dtest=TypeScriptClientTest`

## The problem

`JSON.parse` rounds a `long` above 2^53, and most values of a `BigDecimal`, with no error. Types that are generated from OpenAPI as it stands call both `number`.

## Options

| option | |
| --- | --- |
| Send such numbers as strings. | It changes the contract, and stored replies have the old form. |
| Choose by value: a `number` if that is exact, else a `bigint`. | A field's type then depends on its value, so code passes its tests and throws on the first large one. It is kept only for values without a declared type. |
| Wrap every number in a class. | It is exact, but even a count of seats needs unwrapping. |
| Choose by declared type. | The client needs a little of each schema at run time. **Chosen.** |

`baton-types` reads the worker's OpenAPI description, which now has runs too. One pass writes the *form* of each schema, and marks its numbers for json-schema-to-typescript,
so the types and the values cannot disagree. lossless-json parses replies. No option was timed.

The newest major versions of that generator and of eventsource-parser need Node.js 22, so the client has earlier ones.

## Left out

Workers send no CORS headers. Baton has no users, so a shop has a server of its own in front of it anyway, and that can pass the routes on.
