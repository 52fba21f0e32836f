# The Java client changed values silently

**Found by** an independent test of the clients, `clients-6`, `clients-7`, `clients-13`, `clients-18` and `clients-19`.

**How it showed.** A `Long` in an `Object` came as an `Integer`, and `PAID` as `UNKNOWN`. A record escaped its text twice. A retry with `Set.of` got a 409. A class with a cache was rejected.

**Cause.** The client had its own idea of each form, and left the rest to Jackson's guesses and annotations.

**Fix.**

- **Open types.** A reply's details name the classes (`ClassDetails`, which the plain testkit shares), from compiler version 2 on. The names have prefixes, since a client of 0.3.0 would take a class at a bare pointer for an order. Refusing every open result was rejected, since `Map<String, Object>` is ordinary.
- **Enums** are read by name. A declared `HashMap` or `HashSet` keeps its order. A hidden field and an `AtomicReference` are refused.
- **Constructors.** No record can be made without its constructor, so `Remaking` runs it on copies and compares. Plain classes had the same fault, where a parameter is named after a field.
- **Collections.** Under compiler version 2, the order of a declared `Collection` or `Iterable` is no part of a call's identity. Sorting in the client came first, and [was wrong](edges-1-what-the-first-fixes-broke.md).
- **Caches.** Only the compiler knows which transient fields are caches. So a worker ignores those in an argument, and the client leaves alone a transient field that a result lacks.

**Tests.** `ClientValuesTest`, with seeded values through both testkits, and `ResultDetailsTest`.

**Cost.** A reply has a detail for each part of an open type whose class is not the usual one of its form. The client makes each record or plain argument once more.
