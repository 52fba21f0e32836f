# A receiver that hung held up every other class of effect

**Found by** an independent test of the core, `core-1`.

**How it showed.** Ten shops sent 300 receipts a second to a receiver that hung. After 45 s, the charges of unrelated orders began to wait, and after two minutes they waited for over a minute.

**Cause.** All sends stood in one line. Each had its sender's whole backlog decoded, and that was charged to the tick's budget. The sweep got only a share of what was left, which was nothing.

**Fix.** The line is charged only for new effects. Once a tick has decoded its share, the sends of a sender with a backlog are merged, and wait outside the line for at most half a second. The sweep has a share of its own. [640](../640-a-send-waits-for-no-backlog.md) has the other options.

**Tests.** `EffectDeliveriesTest.theSendsOfASenderWithABacklogDelayNoOtherClass`, and `NotedSendsTest`.

**Cost.** On a busy worker, an effect of an entity that has 64 or more pending may leave half a second later. No format changes.
