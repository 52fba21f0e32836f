/**
 * Runs one ordered batch on many workers, with the result of a serial run. Read it in this order.
 * The first four groups make every answer right, and the rest only make it come sooner.
 *
 * <ol>
 *   <li><b>The rounds.</b> {@code Scheduler} cuts a batch into prefixes, each a {@code Window} on
 *       it, and ends with a {@code Settlement}. {@code Prefix} takes one through its phases, which
 *       every worker chooses alike from the tallies and their {@code Alarm}s. {@code Worksite} has
 *       what outlasts a batch. {@code Outbox} writes each {@code Kind} of message, and {@code
 *       Inbox} reads it.
 *   <li><b>Transactions.</b> A {@code Hop} brings a {@code Visit}, which joins its transaction's
 *       {@code Stay} among the {@code Stays}, kept {@code ByTransaction}. {@code Speculation} runs
 *       those that are due. {@code Publisher} sends on the {@code Outcomes} that are news, and
 *       {@code Endings} offers the replies along their {@code ReplyRoute}s.
 *   <li><b>Objects, and repair.</b> {@code Timelines} keeps a {@code Timeline} for each object in a
 *       {@code TimelineTable}. {@code Tracker} adds a running visit to its {@code Visitors}, and
 *       leaves a {@code Touch} on it. {@code Rewinder} undoes whatever ran out of order.
 *   <li><b>Request IDs.</b> {@code Ledger} keeps each to one effect, and stores a {@code
 *       RequestRecord} with the call's {@code Fingerprint}.
 *   <li><b>Huddles,</b> where repair would thrash. A {@code Guess} and its {@code Scouts} find out
 *       what the transactions touch. From the {@code HuddleReport}s, a {@code HuddlePlanner} groups
 *       them in a {@code HuddlePlan}. {@code Hosting} places the largest group, and {@code Lending}
 *       brings the objects. Most come as a {@code Belonging}, among the {@code Belongings} that are
 *       lent for one transaction, unless their class is among the {@code Wanderers}.
 *   <li><b>Saving rounds.</b> Constant entities have {@code Replicas} everywhere, and the last few
 *       transactions of a prefix go on in {@code Sprints}.
 *   <li><b>Learning.</b> A prefix's {@code Approach} comes from the {@code Labour} and rounds of
 *       earlier ones: its {@code Policy} from the {@code PolicyChooser}, its size from the {@code
 *       PrefixSizer}, the end of its guess from the {@code Horizon}, perhaps a {@code Shortcut}
 *       that has passed its {@code ShortcutTrials}, and its likely last round from the {@code
 *       Finale}.
 *   <li><b>The second thread.</b> The {@code Assistant} takes {@code Errand}s, which only decode or
 *       encode: a {@code Valet}'s during a large huddle, and a {@code Packer}'s at a prefix's end.
 *       Everything else here belongs to the engine's thread.
 * </ol>
 *
 * <p>{@code Tuning} has the settings, and {@code SchedulerCounters} a figure for each {@code
 * Counter}.
 */
package baton.engine.schedule;
