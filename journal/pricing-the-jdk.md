# A price for every JDK call

**Problem.** A call with no line in `costs.txt` was free. A loop that forgot `i++` around `ZonedDateTime.parse` took 100 to 130 s to
use its 100 million turns. Its worker was dismissed as stuck, and each successor replayed the request, so the cluster served nothing for four minutes.
Removing elements through a `LinkedList`'s iterator moved an array each time, and was free too. Both were found by reading and by
hand, so we did not know how many more there were.

## The survey

`bin/baton survey` writes a loop around each public method of the JDK's classes, lets the real compiler throw out those that it refuses,
and runs the rest on three inputs: small ones, 10,000 elements, and texts of 10,000 characters that differ only at the end. It
divides the thread's processor time by what the meter counted. A byte allocated counts as a turn, since the two limits are of about one size.
It takes the best of up to 150 ms of runs, and then each method's worst input.

`bin/baton survey --threads 8`, 5,136 methods, with 184 more left out for want of a sample value. The later runs shared 32 cores with a load of about 20:

| ns per counted turn | before | first prices | second | third |
| --- | --- | --- | --- | --- |
| worst | 21,000,000 | 2,178 | 311 | 83 |
| 99th percentile | 1,740 | | 45 | 38 |
| 90th percentile | 83 | | 15 | 15 |
| methods over 30 | 800 | 169 | 153 | 111 |
| over 100 | 495 | 14 | 2 | 0 |
| over 1,000 | 69 | 1 | 0 | 0 |

The survey stops timing a loop once it is under 15 ns, so figures at or below that are only upper bounds. Single figures vary by a factor of two between runs.

| | before | after |
| --- | --- | --- |
| `BigInteger.probablePrime(5000, random)` | 21,000,000 (11.6 s a call) | over the limit before it starts |
| `DecimalFormat.applyPattern`, long text | 165,000 | 15 |
| `new BigDecimal(char[])`, 10,000 digits | 51,000 | 17 |
| `ZoneId.getAvailableZoneIds` | 11,000 | 14 |
| `ZonedDateTime.parse` | 1,124 | 21 |
| `list.contains`, long texts | 402 | 15 |
| `Collectors.groupingBy` | 398 | 13 |
| `HashMap.get`, long text | 134 | 15 |

We expected the gaps to be in classes with no line. Many were in lines that we had: comparing a string cost the same at any length,
`lastIndexOf` paid for the part of the text that it had *not* read, and `probablePrime` paid only for its result's bytes.

## The rule

`prices.txt` gives every call a fixed price, and its last line is for whatever no other line names: 16 turns, and one for each
character or element among the operands and the result. So a method that a later JDK adds to a class without a `*` line is charged until someone shows it to be cheap.
`costs.txt` still has the charges that need to know the algorithm.

Prices aim at 30 ns a turn, and not at the 1 ns of an empty loop. Every price takes turns from honest code, to which the contract promises 100 million.
A lower limit on turns was not an option for the same reason.

On three workers, beside a client that sends 50 checkouts a second, the parsing loop now aborts after 1.6 s, which is that client's longest wait, and
the generation does not change. An endless `plusDays` takes 0.3 s, and a backtracking regular expression 2.2 s.

Kestrel's checkout is no slower that we can measure. Nanoseconds, from `bin/baton measure Checkout` with 1,000 buyers, alternately, on a busy machine:

| | before | after |
| --- | --- | --- |
| bare | 1,353, 1,407, 1,533 | 1,690, 1,295, 1,608 |
| with a receipt | 1,909, 1,717, 2,100 | 1,811, 1,810, 1,579 |

## Linked lists

All lists, queues and sorted maps share one array-backed class. Charging for the elements moved would have been enough to protect the cluster, but
by arithmetic it would abort a filter of a million elements, which plain Java does in milliseconds. So the array is now a circular gap buffer, whose spare room
stays where the last edit was. The gap's place depends on when the list was decoded, so it cannot be what is charged. An edit pays for its distance from the
nearer end, which bounds the real moves by the triangle inequality, and a linked list's iterator pays that only for its first edit.

| | before | after |
| --- | --- | --- |
| remove every second of 2 million elements | 13.4 s | 0.12 s |
| add and remove a million times in the middle of a million | 37.1 s | 0.09 s |
| endless removals from the middle of an `ArrayList` of 2 million, until the abort | not run | 2.3 s |
| remove and put a random key in a `TreeMap` of 1,000 (`bin/baton measure Collection`) | 275 ns | 445 ns |

The last line is what it costs, together with the new charge for a search, and we did not find where the time goes. Charging once for each search and
not for each comparison, and clearing slots in bulk, brought it from about 550 ns. Finding a slot without branches changed nothing, and was dropped.

## What is still charged too little

- A turn costs one however long the loop's body is, so a body of a thousand cheap operations is a thousand times slower than an empty one.
- Hundreds of the JDK's own functions or views stacked on each other run for the price of one call: 3 µs for a predicate negated 900 times.
- `StringTokenizer.countTokens` pays for its tokens and not for their length: 160 µs for one of a million characters.
- An exception that the JDK throws records up to 1,024 frames. Throwing and catching at a depth of 900 took 8.6 s to reach the limit.
- `removeAll`, `containsAll` and `sort` pay for the length of the texts and numbers that they compare, but not for nested collections.
- Dates and boxes count as no bytes, so a list of them holds several times the memory that is counted.
- The survey covers the JDK, and not Baton's own work in passing a large value between entities.
