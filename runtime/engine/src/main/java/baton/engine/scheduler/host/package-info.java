/**
 * A host, which runs the requests that meet at busy objects, one after another with no network
 * between their steps. {@code BatchHost} takes its messages and its turns. A request is taken on by
 * {@code HostedRequests}, and the {@code Dispatcher} decides its next step. The {@code Sealer} gets
 * the positions, the {@code BatchRunner} uses them, and {@code HostRun} runs one request. {@code
 * RunEndings} acts on the verdict, and {@code Escalation} on repeated strikes. {@code Residents}
 * borrows and returns the objects. {@code HostDecoder} and {@code HostEncoder} do the work before
 * and after that, and may have other threads.
 *
 * <p>A host <em>seals</em> a batch by fixing its members, and then asks for their positions. A
 * request that misses an object is struck alone. It <em>pins</em> what it needs, which only an
 * older request can take away. Requests wait in a <em>convoy</em>, without running, if those before
 * them all missed one object. A host sets room aside for each object that it asks for, and only its
 * oldest request may overdraw ({@code Fetcher}).
 *
 * <p>If a request's keys have changed again by its next try, as those made from the time do, it
 * joins a <em>cohort</em> ({@code Cohorts}). That batch keeps its positions while it finds the keys
 * of all its members ({@code DryRun}), and fetches them together. The host's other batches wait
 * meanwhile, and then get their turn.
 *
 * <p>After many strikes a request is <em>overdue</em>, though only after a cohort if another
 * already is. It bars younger requests from its objects, and keeps its position while it fetches.
 * If an older request takes its first object away, it is overdue no longer, and follows that
 * object. If later stamps still strike it, it reserves a position ahead of all others, where none
 * can.
 *
 * <p>A host that meets a chain of cold objects lets a continuation wait for each link ({@code
 * Chases}). A <em>slow</em> host takes heavy requests, and chains that outgrow the room for that.
 * It <em>rehearses</em> each before it takes a position, and that run counts unless it reads the
 * time, the position or another host's busy object. Such a request yields its objects to those that
 * came while it waited its turn ({@code Ranks}). A request that reads many hot objects, or a long
 * one that reads one, leaves them where they are: the sequencer tells their hosts its position, and
 * they send the values as of then ({@code RemoteReads}).
 *
 * <p>A request goes to its first busy object, and less used ones come to it there ({@code Demand}).
 * An object moves to a host of lower address only a few times a second. So groups that seldom meet
 * stay apart, and those that often do end on the highest of their hosts. A crowded host hands its
 * lesser groups to others. A host that loses more cold objects than it finishes requests sends
 * those that are held up to the highest ({@code Disputes}). From 12 workers on, the leader's host
 * is given none.
 */
package baton.engine.scheduler.host;
