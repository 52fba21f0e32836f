# The worker, OpenAPI, the TypeScript client and the commands disagreed on forms

**Found by** independent tests of plain use and of reports: `user-6`, `reports-5`, `reports-9`, `reports-10` and `reports-14`, and leads beside `callers-5`.

| how it showed | cause | fix |
| --- | --- | --- |
| A map with records as keys was an array, but `{}` while empty, and OpenAPI said object. | The form went by the keys that were there. | It goes by the declared keys, in the worker, the schema and the plain testkit. The schema of an open key, or of a jar of 0.3.0, has both forms. |
| The keys `7` and `"7"` gave one name twice. | Nothing compared the names. | Such a map is an array of entries. |
| The TypeScript client gave an array under a map's type, or a string under a number's. | Its forms knew only numbers. | They have each part's kind of JSON, and another kind is an `UnreadableResult`. An added or missing member passes, as the generated types allow. |
| The types of Kotlin's `pay(amount: Cents)` did not parse. | The JVM's name `pay-TkVOhxk` was written bare. | The member is `pay`, or the quoted name if two share that. A token's list may have such a name. The route keeps it, since callers and stored calls use it. |
| `baton call` turned `-0.0` into `0.0`. | It read numbers as decimals. | A negative zero keeps its text. A job's digest is made as before, so that one begun with 0.3.0 resumes. |
| The testkits' results lost a zero's sign, which the new test of random types found. | They kept numbers as decimals. | That one stays a double. |
| The feed wrote `"OptionalInt[3]"`. | Only `Optional` was unwrapped. | All four are. |

**What is left.** A map with a null key is still an array where its schema says object. Aborting would refuse ordinary Java, a name such as `"null"` would be misread, and both forms in every map's schema would break every typed program.

**Tests.** `ClientValuesTest`, `ArgumentTextTest`, `OpenApiTest`, the TypeScript client's tests, and `test_clients.py` on real processes.
`test_forms.py` passes 120 seeded random types out and back, by HTTP, `baton call`, both clients and both testkits, and holds them to OpenAPI.

**Cost.** The two changes to results go by compiler version 2. The keys of a map with an open key type are written twice.
