# What leaves a worker unasked

    mvn -pl tools/cli -am test -Dtest='TransientFieldsTest,ExposureTest'

## Transient fields

The feed and exports gave out `transient` fields, such as a password.

| | result |
| --- | --- |
| Leave out every transient field | Guava keeps the contents of its collections in such fields, so an export would silently lose them. |
| Leave out only the application's | A password in a shared library of domain classes still leaks. |
| Show those of any class with `writeObject` | An application's class that encrypts its password there leaks it. |
| Show them only in a dependency's class that serialises itself | Chosen. |

The compiler drops `writeObject`, since nothing calls it, so it first marks such a class with `OwnSerialForm`. Jars of 0.2 have no marks. Until their first deploy, a transient field is shown if its object is
serialisable and its class is in another package than the entity's. That errs towards keeping data.

## Listening

A call token alone moved HTTP to every interface, so the step that users take to be safer sent the token across the network in the clear. Refusing to start would have broken a worker behind a proxy
on its own host. It now stays on loopback, and `cluster up` refuses a `--host` on which its workers would not answer.

## Folders of 0.2.0

0.2.0 kept no record of a token that was a variable. [We took that for undetectable](bugs/operations-1-cluster-forgets-its-settings.md), but the missing record can be detected.
Asking of every folder that has no record would have stopped each tokenless user of 0.2.1 as well, which records only what it has. So 0.2.1 is known by its other files, and from now on a start without a token leaves a mark.
A worker of 0.2.1 that was killed before its first snapshot has none of those files, which a test on real folders showed. `cluster up` answers for it from its settings, and one that is started by hand is asked once for nothing.
