# Sources are UTF-8

    mvn -pl tools/compiler -am test -Dtest=ApplicationReaderTest

**Problem.** We decoded sources leniently and gave javac the text, which bypassed its own check. In a file saved as Windows-1252, `"Zoë"` and `"Zoé"` became one key.

| option | why not |
| --- | --- |
| Guess the encoding | A wrong guess is the same silent misread. |
| Follow the pom's encoding | It may be inherited or set for one plugin, so only Maven knows it. Kotlin has no such setting. |
| Refuse U+FFFD in class files | It cannot name the source, and a program may mean that character. |
| Decode strictly, and refuse by name | Chosen, also for the sources of classes that Maven has built. |

It refuses a project that rightly declares another encoding, which worked before. Classes that come without sources are not checked. A byte-order mark, which javac calls an illegal character, is dropped.

We also saved a source and the three kinds of file of `baton each` in 94 other ways. None was misread: each gave the same result or a failure, but for those with fewer rows.
