# The Java client changed more kinds of result

**Found by** independent tests of the clients and connectors, `callers-2` to `callers-5`, `callers-9`, `callers-10`, `clients-8` and `clients-20`.

**How it showed.** A `Refund.Done` came as a `Charge.Done`, a Kotlin `object` as another instance, an entity with its class in its key, and a renamed field as null. Collections lost their own fields, exceptions their messages, and patterns their flags. A token was quoted in an exception.

**Cause.** `ResultReader` took whatever JSON it got for the whole value.

**Fix.** It checks each part's form, and a result that its JSON does not hold whole is unreadable. A class that only it can construct gives its constant. Details name a pattern's flags, and say where an entity was written with its class. An exception that overrides `getMessage` or `getCause` is not rebuilt. A token is trimmed and checked.

**Tests.** `ClientJsonTest`.

**Cost.** A client whose result class has a field that the deployed code lacks gets `UnreadableResult`, so deploy first.
