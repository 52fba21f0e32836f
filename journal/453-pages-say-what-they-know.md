# Pages that say only what they know

    mvn -pl tools/cli -am test -Dtest='ConsoleTest,ConsoleOutageTest,SeatMapTest'

A trial of the console and the seat map under faults found 16 faults. Those that said something untrue were of three kinds.

| kind | showed as | rule |
| --- | --- | --- |
| History counted in polls | A line across an outage, old hottest objects, a p99 of 0, an alarm that stayed | History expires by the clock (`Recent`), and a failed poll replaces the alarms. Clearing it at sign-in would have missed cuts and sleeping tabs. |
| Knowledge that only the open page had | A green "serving" in a page that was opened after a worker died | It comes from the status, here `--expect-workers`, and any present problem makes the phase red. |
| Doubt that was kept in memory, or ended by a later rejection | A double charge after a reload; "Nothing was bought" after it had been; a price of zero | The tab stores the call before it is sent, and only that ID's own outcome, or the operator's New call, removes it. |

The doubt lasts as long as its tab. Storage that all tabs share would have made one operator's second tab take over the first one's call.

A table now pauses while text in it is selected, and says so. Updating its cells in place would have kept the selection, but over another row's text once the order changed.
