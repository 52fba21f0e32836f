# K15, K17: an effect, a copy of a spool and a start each went ahead of what made them safe

**Found by** reading: K15 and K17 in a review of the project's own records, and the start in an independent reading of Kafka's source. None has shown on real processes.

| | cause | fix | test |
| --- | --- | --- | --- |
| An effect | It left as soon as its transaction was committed. If the log then lost that, no worker's disk could show it, although the receiver had acted | It waits for the note that replies wait for | The simulated receiver requires that note at every post, as in `FaultCampaignTest.timersAndEffectsHoldThemInAShortCampaign` |
| A copy of a spool | A record could reach the peer after the copy, and commit on the strength of an answer from the disk that had been lost. Only a limit of 500 ms ruled that out | The peer seals its spool before it answers | `SpoolsOnKafkaTest.aNodeThatCopiesASpoolSealsIt` |
| A start | It reported records whose sync a kill had cut short, which a power loss could then undo | It syncs the last files of each replica first | `AdmissionTest.aNodeSyncsItsLastRecordsBeforeItSaysWhatItHolds` |

**Cost.** An effect waits for one sync of its worker's disk and the next tick, and a stalled disk holds up that worker's effects until it is replaced. A restart of a log node closes the other two spools, which the leader opens again within half a second.

**Still open of K15.** The 500 ms stay for as long as a peer may run 0.4.0. A manifest's input is still not read back within its first second, and a stamp that is over 256 epochs old is still compared by position alone.
