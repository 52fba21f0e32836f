/**
 * The scheduler in which no step waits for every worker.
 *
 * <p>Its actors are state machines that share nothing, and speak in {@code ActorMessage}s. A {@code
 * Shard} is the origin of its clients' requests and the owner of some partitions. A {@code
 * BatchHost} keeps busy objects, and the {@code PositionSequencer} gives out positions.
 *
 * <p>An object's two stamps only rise, and a run that would break that is struck. Absence and the
 * record of a request ID are lent and stamped like any object. When two requests want one object
 * the older wins, and a strike does not change its age.
 *
 * <p>Every actor bounds its objects by bytes. A request that fits no member aborts, unless the log
 * names a larger worker that is away ({@code LargestWorker}). A large worker fetches and writes by
 * its smallest peer's heap ({@code PeerMemory}).
 *
 * <p>The heuristics are {@code Heat}, {@code BusyHints}, {@code StandingPolicy}, {@code
 * JourneyLength}, {@code WorkflowRoom}, {@code AdmissionWindow}, {@code StalledShards}, {@code
 * KeyPredictor}, {@code GuessPolicy}, {@code HostChoice}, {@code Gathering}, {@code Parting},
 * {@code Convoys}, {@code Chases}, {@code SerialFetches}, {@code Cohorts}, {@code LookAhead},
 * {@code ReadAhead}, {@code Keeping}, {@code Eviction} and {@code DigestBudget}. None can change a
 * result.
 */
package baton.engine.scheduler;
