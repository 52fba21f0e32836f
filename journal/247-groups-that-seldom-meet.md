# Hot groups that seldom meet

```sh
journal/prototypes/model/run.sh @tpcc 800000 -Dscale=1 -Dlimit=12
```

## The problem

On a quiet host, 0.2.1 ran 60,000 transactions of `tpcc` a second, and the async scheduler 32,000, or 63,000 and 48,000 once warm. [The model](244-why-hot-events-collapsed.md) gave the same 32,000, with all ten warehouses on one thread.
An item that nobody writes was lent to one request at a time, and one remote line in a hundred could draw a whole warehouse to another host.

## What we tried

Each row adds to those above it, and is one run on eight workers. The gains cannot be told apart, since spreading loses until all its parts are there.

| | thousands a second | hottest host's share |
| --- | --- | --- |
| before | 32 | 100% |
| Hosts copy objects of a class that is hardly ever changed, and keep copies longer | 39 | 100% |
| `Parting` ignores what groups only read, and light objects that they seldom share | 8 | 87% |
| A request follows its first busy object, with its luggage, and asks for no other until that is here | 14 | 69% |
| An object keeps its weight when it moves | 5 | 77% |
| Unpacked luggage no longer counts as written, and a look ahead names 256 keys at most | 50 | 45% |
| the same with no handing over | 59 | 61% |
| A lighter object comes by age to whichever host asks, until it has moved down five times in a second | 111 | 20% |
| as kept: only a heavy object pulls down, and a host keeps nearly its share | 113 | 22% |

## What failed, and our wrong guesses

- **Handing a group over was far worse than leaving it,** for three rows. Its queue unpacked on the old host, so each request had to recall 22 objects, and stragglers drew the warehouse back.
- **Items were not shared at all,** long after we thought so. Unpacking pinned each as written, and so the class looked written to its owners.
- Without that, a heavy request got a mere copy and ran twice, which `AsyncAnswersTest` noticed. Heavy and overdue requests still unpack to write.
- We first counted the asks that pulled an object down. Two hosts used those up in a few round trips, with the object never moving. Now moves count.

## What is left

Handing over a warehouse with a full queue still halves the rate for about a second, and its new host is chosen in turn, not by load. At a small scale all stock is hot, and `tpcc` stays on one thread.
The engine's threads are the next limit, at 50 to 60 µs a transaction: a scout asks the owner of each item, although its host has a copy.
