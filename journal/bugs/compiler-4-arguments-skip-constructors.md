# compiler-4, compiler-6: an argument could skip its constructor

**How it showed.** A client sent `{"cents": -5000}` for an `Amount` whose only constructor refuses that, and took another's money. A Kotlin data class lost its checks and defaults in the same way.
A `Line` that was reached only through `Order extends Batch<Line>` lost the initial values of its fields.

**Cause.** A plain class without a constructor that takes nothing was made without running any, and JSON then set private and final fields. The search for the classes that arrive as JSON
did not fill in type variables, so their constructors were pruned.

**Fix.** `JsonMembers` marks the constructors, factories, setters and fields that other code could use, and `PlainClass` uses only those, on workers and in the testkit.
A class that has none is B014. `ArgumentTypes` fills in type variables for the search and for B014. If the compiler misses a class all the same, it has no marks, and the call is refused.

The first version of this refused ordinary code: any effect that held a plain class or was answered with one, a Kotlin data class that held a value class, a constructor that took an `int` for a `long` or a list for a set,
and a factory beside a constructor without parameters. It also let three things through: a value class as a workflow's own parameter, which is now B014, a field that only a subclass's setter guards,
and a factory such as `refunding(cents)`, whose result is now compared with what was sent. `KotlinMetadata` tells `ValueClasses` which bare values are value classes, and `Conversions` adapts the other types.

It still refused a class that only a builder or fluent setters can make, and a private list with only a getter. `JsonBridges` now finds those, and adds to the class a marked static method that calls each.
A builder is preferred to a constructor that is not public, since it may have the only checks. It also still assigned any field that was not private, even one in another package, or one that
a constructor checks or computes while another constructor takes nothing. Such a field now counts as private.

Choosing methods by name then did harm of its own. A `refund(cents)` that took money from an entity was called for a field `refund`, and a `scale(factor)` changed another field without a word.
A wither that returned a constant let reflection write to that constant, and `admin()` was taken for `builder()`. Now `EntityUses` rules out such actions, fluent setters come after any assignment,
what they leave is compared with what was sent, and a builder with a special name comes after the plain one. Constructors and setters that are not public no longer count in a package without workflows.
A constructor that copies or parses no longer hides the fields, and a missing field again has the value that the constructor without parameters gives it.
A builder's methods are trusted as a constructor's parameters are, so they may change a value.

Five more ordinary shapes were refused, and now work: a factory in Kotlin's companion object; a constructor that hands its parameter to a generic superclass, as `OrderId extends Id<UUID>` does; one that checks two parameters of one type
under other names than the fields have; a setter named `setxCoord`, or `setId` for `_id` or `mId`; and a computed field that is sent back as it came, if its class has no `equals`.

That refused two others: `setName` was taken for the setter of a derived `_name`, and a parameter was matched to a field of type `T` ahead of one of its own type. Both work again, and so does a `Set` parameter for a list.
A `List<Long>` parameter could also be handed the strings of a field that has its name. The elements' classes are now checked, and whole numbers are converted as single ones are.

**Test.** `PlainArgumentsTest` and `ValueClassesTest`, which run plain and compiled.

**Cost.** A class whose private fields only reflection could set is no longer a parameter: give it a constructor or setters. A class with a checking constructor needs setters before a client may send only some of its fields. A jar of 0.2.0 has no marks, and makes its arguments as before,
since its log must replay alike. So the fix takes a deploy.

**Why no runtime can fix that.** The log has only the compiled jar, and 0.2.0 left out a factory that no workflow calls. Give `Money` a private constructor and a factory `of` that refuses what is below 0,
or else below 1: 0.2.0 compiles both sources to the same bytes, and `{"cents": 0}` must commit for one and abort for the other. Refusing every such argument would stop ordinary applications at the upgrade.
