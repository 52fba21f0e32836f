package baton.abi.run;

import baton.Abort;
import baton.Entity;
import baton.NotFound;
import baton.World;
import baton.abi.Cell;
import baton.abi.EntityType;
import baton.abi.codec.CompiledEntity;
import baton.abi.codec.KindCensus;
import baton.abi.codec.OldObject;
import baton.abi.codec.StubFactory;
import baton.abi.values.Context;
import baton.steps.Facts;
import baton.steps.Host;
import baton.steps.UnreadableState;
import baton.steps.calls.CallBytes;
import baton.steps.calls.Endpoint;
import baton.steps.calls.HiddenRun;
import baton.steps.calls.InternalCall;
import baton.steps.release.CompilerRelease;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The state of the running visit, and what generated code does to it.
 *
 * <p>A call that turns out to be remote sets {@link #suspended} and returns. Every method on the
 * Java stack then sees the flag, pushes its frame and returns too, until the runner has the whole
 * continuation in hand.
 */
public final class Execution extends Context {
  /** Look-ups are not calls, but each may cost a hop, so they are bounded as well. */
  private static final int LOOKUPS_PER_CALL_ALLOWED = 10;

  /**
   * Set when a call has turned out to be remote. Compiled code tests it after each call that may
   * be.
   */
  public boolean suspended;

  final CompiledProgram program;
  final Host host;
  final TransactionHeader transaction = new TransactionHeader();
  final UnverifiedArguments unverified = new UnverifiedArguments();
  final ReadOnlyGuard readOnly = new ReadOnlyGuard(this);
  final Conditions conditions = new Conditions(this);

  /** The cell of the entity whose code is running. Null for a static workflow or after a hop. */
  Cell cell;

  /** What the next frame is to be told: a result, unless {@link #thrown} is set. */
  Object answer;

  Throwable thrown;

  /** Where the suspended call is going. */
  EntityType targetType;

  String targetKey;

  /** The fiber that the running step is on, if the program uses fibers. */
  Fiber fiber;

  /** A failure of the worker, which is hidden from the application and thrown after the visit. */
  Throwable hostFailure;

  long callCount;

  /**
   * Counts this visit's reads of the request and calls to entities. {@link FieldCaches} uses it to
   * tell whether a method's result depends on anything but its object.
   */
  int localInputs;

  /** The lazy value whose getter {@link FieldCaches} is calling a second time, or null. */
  Object memoised;

  /**
   * The object whose migration is running. Null unless this is the execution of a {@link Migrator}.
   */
  OldObject migrating;

  /** The objects of the same entity whose migrations have yet to begin. */
  Set<Object> unmigrated = Set.of();

  boolean isMovingARun;

  final byte[] jsonScratch = new byte[1024];

  private final List<Object> gathered = new ArrayList<>();
  private Frame newestPushed;
  private Frame firstPushed;

  /** Null until it is needed. */
  private Migrator migrator;

  Execution(CompiledProgram program, Host host) {
    this(program.entityTypes(), program.steps(), program, host);
  }

  Execution(List<EntityType> types, StubFactory stubFactory, CompiledProgram program, Host host) {
    super(types, stubFactory);
    this.program = program;
    this.host = host;
  }

  public static Execution current() {
    return (Execution) Context.current();
  }

  public static boolean wantsStackTraces() {
    return Context.current() instanceof Execution execution && execution.program.isTracing();
  }

  void announceVisit() {
    Endpoint endpoint = program.endpoint(transaction.endpoint);
    String id = transaction.requestId;
    String name;
    if (id.isEmpty()) {
      name = endpoint.nameOfRead();
    } else {
      name = endpoint.isInternal() ? InternalCall.stableName(id) : CallBytes.nameOfCall(id);
    }
    host.visiting(name, program.nameOf(transaction.endpoint));
  }

  void beginVisit(Facts facts) {
    values.beginVisit(facts);
    traversals.beginVisit(host.maxWalkedBytes(facts));
    readOnly.beginVisit();
    conditions.beginVisit();
    localInputs = 0;
    memoised = null;
    depth = 0;
    suspended = false;
    firstPushed = null;
    hostFailure = null;
  }

  @Override
  public long possibleHops() {
    return (long) transaction.calls + transaction.lookups;
  }

  @Override
  public CompilerRelease compiler() {
    return program == null ? super.compiler() : program.compiler();
  }

  @Override
  public boolean isRead() {
    return "".equals(transaction.requestId);
  }

  @Override
  public void repeat(Runnable work) {
    transaction.locks.aside(() -> super.repeat(work));
  }

  @Override
  protected void noteEscapedHash(Class<?> type) {
    if (program != null && !program.escapedHashes.contains(type)) {
      program.escapedHashes.add(type);
    }
  }

  @Override
  protected boolean awaitsMove(Entity decoded) {
    return program.movesRuns() && HiddenRun.of(decoded).filter(HiddenRun::awaitsMove).isPresent();
  }

  @Override
  protected byte[] migrate(Entity stub, byte[] state, KindCensus census) {
    migrator = migrator != null ? migrator : new Migrator(program);
    return migrator.migrate(new Cell(typeOf(stub), stub.key()), state, census);
  }

  /** A migration of fields sees no hidden field, unlike one that moves a run. */
  void refuseIfRemaking(String what) {
    if (!isMovingARun) {
      refuseIfMigrating(what);
    }
  }

  void refuseIfMigrating(String what) {
    if (migrating != null || isMovingARun) {
      throw meter.unsupported("a migration cannot use " + what);
    }
  }

  @Override
  public long transactionName() {
    return transaction.name();
  }

  @Override
  public Cell cell() {
    return cell;
  }

  /** The instance that has the state of the entity being called. */
  public Entity owner() {
    Entity entity = cell.entity;
    if (entity == null) {
      requireNotDeleted();
      throw new NotFound(cell.toString());
    }
    return entity;
  }

  void requireNotDeleted() {
    if (cell.deletedAt(transaction.facts.position()) != null) {
      throw meter.unsupported(World.problemWithDeleted(cell.toString()));
    }
  }

  /** Notes that the transaction may hold a reference to an entity of that class from now on. */
  void meet(EntityType type) {
    if (type.isDeletable()) {
      transaction.hasMetDeletable = true;
    }
  }

  @Override
  public boolean hasMetDeletable() {
    return transaction.hasMetDeletable;
  }

  /** Whether a call on this reference is the running entity's call to itself. */
  public boolean isInside(CompiledEntity target) {
    localInputs++;
    return cell != null
        && cell.type.number() == target.batonTypeNumber
        && cell.key.equals(target.key());
  }

  public Object transferArgument(Object argument) {
    return values.transferArgument(argument, sender());
  }

  public void gather(Object argument) {
    gathered.add(argument);
  }

  /**
   * Transfers the gathered arguments together, so that an object which two of them share is still
   * shared in the copies.
   */
  public Object[] transferGathered() {
    Object[] arguments = gathered.toArray();
    gathered.clear();
    values.transferArguments(arguments, sender());
    return arguments;
  }

  public Object transferResult(Object result) {
    return values.transferResult(result, sender());
  }

  /**
   * Starts a call into another entity, and returns true if that is on this worker. Otherwise the
   * caller must suspend with {@link #call}.
   */
  public boolean enter(CompiledEntity target) {
    return enter(target.batonTypeNumber, target.key(), false);
  }

  public boolean enterToCreate(int typeNumber, String key) {
    if (key == null) {
      throw new NullPointerException("key");
    }
    // A key that is too long aborts at super(key), after whatever the constructor does before that.
    // It runs in a cell that stays empty, so that the host never holds such a key whole.
    return enter(
        typeNumber, key.substring(0, Math.min(key.length(), Entity.MAX_KEY_LENGTH + 1)), true);
  }

  private boolean enter(int typeNumber, String key, boolean creates) {
    int limit = meter.limits().calls();
    if (++transaction.calls > limit) {
      throw meter.limitExceeded("over " + limit + " calls between entities");
    }
    boolean isHere = moveTo(entityType(typeNumber), key, creates);
    callCount += isHere ? 1 : 0;
    return isHere;
  }

  boolean enterToLookUp(EntityType type, String key) {
    long limit = (long) meter.limits().calls() * LOOKUPS_PER_CALL_ALLOWED;
    if (++transaction.lookups > limit) {
      throw meter.limitExceeded("over " + limit + " look-ups of entities");
    }
    return moveTo(type, key, false);
  }

  /** Makes that cell current if it is on this worker, and otherwise notes it as the target. */
  boolean moveTo(EntityType type, String key, boolean creates) {
    refuseIfMigrating("another entity");
    conditions.refuseIfTesting();
    checkOnLeaving();
    try {
      if (arriveAt(creates ? host.enterToCreate(type, key) : host.enter(type, key))) {
        return true;
      }
    } catch (UnreadableState problem) {
      throw meter.unsupported(problem.getMessage());
    } catch (RuntimeException | Error failure) {
      throw failed(failure);
    }
    targetType = type;
    targetKey = key;
    return false;
  }

  /** Makes that cell current if it is on this worker. */
  boolean arriveAt(EntityType type, String key) {
    return arriveAt(host.enter(type, key));
  }

  private boolean arriveAt(Cell entered) {
    if (entered != null) {
      cell = entered;
      unverified.entered(entered);
      meet(entered.type);
      values.borrows.entered(entered);
    }
    return entered != null;
  }

  /**
   * Runs the checks that are due whenever control leaves an entity or the workflow: of its size,
   * and of a read-only workflow's writes.
   */
  void checkOnLeaving() {
    Entity current = sender();
    readOnly.leave(current);
    values.leave(current);
    traversals.requireWithinBudget();
    if (host.isOutgrown()) {
      throw meter.limitExceeded("more new state than this worker has room for");
    }
  }

  /** Ends a call into another entity. */
  public void leave(Cell caller) {
    checkOnLeaving();
    reenter(caller);
  }

  /** Ends a call into another entity that threw, and returns what the caller is to see. */
  public Throwable leaveThrowing(Throwable exception, Cell caller) {
    if (JvmExceptions.passesEveryHandler(exception)) {
      return exception;
    }
    StackTraceElement[] lines = program.isTracing() ? StackTraces.of(exception) : null;
    Throwable transferred = (Throwable) transferResult(exception);
    if (lines != null && !values.isConstant(transferred)) {
      transferred.setStackTrace(lines);
    }
    leave(caller);
    return transferred;
  }

  void reenter(Cell earlier) {
    cell = earlier;
    try {
      host.reenter(earlier);
    } catch (RuntimeException | Error failure) {
      throw failed(failure);
    }
    values.borrows.entered(earlier);
  }

  /**
   * Notes a failure of the worker, and returns an abort to throw in its place, since the
   * application's handlers cannot catch that.
   */
  Abort failed(Throwable failure) {
    hostFailure = failure;
    return meter.unsupported("the worker failed");
  }

  /** Whether Baton's own handlers must let it pass, as the application's do. */
  boolean mustRethrow(Throwable thrown) {
    return meter.pending() != null || JvmExceptions.passesEveryHandler(thrown);
  }

  Entity sender() {
    if (cell == null) {
      return null;
    }
    return cell.entity != null ? cell.entity : cell.deletedAt(transaction.facts.position());
  }

  /** Suspends, with a frame that is to run where the target lives. */
  public void call(Frame callee) {
    suspendWith(callee);
    push(new BoundaryFrame(cell));
  }

  void suspendWith(Frame callee) {
    suspended = true;
    callee.depth = depth;
    firstPushed = callee;
    newestPushed = callee;
  }

  /**
   * Notes that a local call into another entity has suspended, by pushing the boundary between the
   * callee's frames and the caller's.
   */
  public void suspendInside(Cell caller) {
    push(new BoundaryFrame(caller));
  }

  /** Adds the frame of the method that is waiting for those pushed so far. */
  public void push(Frame frame) {
    frame.depth = depth;
    newestPushed.caller = frame;
    newestPushed = frame;
  }

  /**
   * Called after a tail call. The method has nothing left to do, so it pushes no frame, unless its
   * line is needed for a stack trace.
   */
  public void afterTailCall(int place) {
    if (suspended && program.isTracing()) {
      push(new TailCallFrame(place));
    }
  }

  /** Ends the suspension, and returns its frames on top of those that were waiting already. */
  Frame takeContinuation(Frame waiting) {
    Frame top = firstPushed;
    newestPushed.caller = waiting;
    suspended = false;
    firstPushed = null;
    newestPushed = null;
    return top;
  }

  /** Returns or throws what the remote call did. */
  public Object answer() throws Throwable {
    if (thrown != null) {
      throw thrown;
    }
    return answer;
  }

  /** Waits for the suspended call without returning, for a method that cannot be split. */
  public Object await() throws Throwable {
    Fiber waiting = fiber;
    push(new FiberFrame(waiting));
    waiting.pause();
    return answer();
  }
}
