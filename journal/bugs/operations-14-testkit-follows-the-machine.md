# operations-14: the testkits used the machine's locale and zone

**How it showed.** In Berlin, `String.format` gave `1,50` and another date in a test than on a worker.

**Cause.** Only `Launcher` set the defaults.

**Fix.** `WorkerDefaults` sets them while a testkit runs the application's code, and then puts them back.

**Test.** `WorkerDefaultsTest`.

**Cost.** Other threads of a test see US English and UTC meanwhile.
