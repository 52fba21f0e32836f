# operations-12, data-9: an export lost the class of a value, and the contents of a subclass

**How it showed.** A deposit and a withdrawal were both `{"cents": 500}` (operations-12). A subclass of `LinkedHashMap` was `{}` (data-9).

**Cause.** `StateJson` wrote only the declared fields of any class of the application's.

**Fix.** It follows declared types, and writes `"@type"` wherever they do not give the class. A subclass of a collection has `"$contents"`, read
without calling its overrides. A map whose keys are of different classes is an array of pairs, and a lone surrogate is escaped.

**Test.** `ExportedFieldsTest`.

**Cost.** Readers of the feed and of exports meet the new members.

**More variants,** all in `ExportedFieldsTest`. A `Date` lost its milliseconds, and an exception its message or its cause. An enum constant lost its class under a generic interface, a wildcard or `Object`, and as a map's key.
