# Libraries, the console, metrics and spans

All is from 42c8e3d6 unless it says otherwise, on three cores of a 32-core machine whose load was about 30.

| file | holds |
| --- | --- |
| `outside-58.txt` | The 58 cases of the outside check. Each is four requests, run by `bin/baton differ --app CLASSES --requests FILE`. 55 agree with the plain run |
| `more-65-*.txt` | 65 cases of our own, run in the same way at c92334d2 (29 agree) and here (43), and the jars of each folder of cases |
| `compile-times.txt` | `bin/baton compile SOURCE:JARS -o x.jar` with Guava, Jackson and Spring. `Small` uses Guava, Spring's utilities and Jackson's annotations. `Mapper` makes an `ObjectMapper` |
| `model-*.txt` | The two domain models on three workers. An outside checker replays every reply on the plain classes |
| `under-faults.txt` | The same checker, while nodes fail, on a ledger that uses a lazy constant, Guava's hashes, a `ByteBuffer` over its own array, a synchronized map and Log4j. A tenth of the requests abort after writing |
| `browser.txt`, `browser.png` | Two calls to one worker, and another worker's console in Chromium after one click on the abort |
| `promtool.txt` | `promtool check metrics` 2.42 on each worker's `/metrics`, and `promtool check rules deploy/alerts.yaml` |
| `spans.txt` | Three workers with `--otlp-url`, where each request sends one effect. The last line is from parsing all that they exported |
