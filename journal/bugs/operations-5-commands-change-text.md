# operations-5, operations-7, operations-9: text depended on the shell or the JVM

**How it showed.** With no locale, `baton call` paid Müller and Möller into one third account (operations-5). `-Dfile.encoding` changed a result, and
a replay then stopped (operations-7). `baton list` printed a key with a line break as another key (operations-9).

**Cause.** The JVM replaces the bytes of an argument that it cannot decode, `new String(bytes)` follows the default charset, and keys were printed
raw.

**Fix.** `bin/baton` uses UTF-8 where the locale is ASCII, and sets `file.encoding`. `Launcher` refuses an argument with U+FFFD, and a JVM with
another charset or line separator. `baton call` keeps a long number a number, and refuses a name that is given twice. `baton list` prints an unusual
key as a JSON string.

**Test.** `ExactInputTest` and `PrintedTextTest`.
