package baton;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Where entities live when the classes run uncompiled, as in a unit test. Each thread has a current
 * one. Nothing here is a transaction: the testkit adds rollback.
 */
public final class World {
  /**
   * An effect that has been sent, and has no answer yet.
   *
   * @param request null unless it is an {@link HttpEffect}
   */
  public record Sent(
      Entity sender, String id, Effect<?> effect, String idempotencyKey, Http request) {
    public Sent(Entity sender, String id, Effect<?> effect, String idempotencyKey) {
      this(sender, id, effect, idempotencyKey, null);
    }
  }

  private record Due(Entity entity, Instant time) {}

  private record Name(Class<?> type, String key) {
    static Name of(Entity entity) {
      return new Name(entity.getClass(), entity.key());
    }
  }

  /** Why a read-only workflow was aborted. Every way of running gives the same words. */
  public static final String PROBLEM_WITH_READ =
      "a read-only workflow changed an entity, or used Request.id() or Request.random()";

  /** Likewise, why {@link Request#caller} has thrown. */
  public static final String PROBLEM_WITH_CALLER = "no signed-in user has sent this request";

  /** The last millisecond of the year 9999. A later timer would never be due either. */
  private static final Instant LATEST_DUE_TIME = Instant.parse("9999-12-31T23:59:59.999Z");

  private static final ThreadLocal<World> CURRENT = ThreadLocal.withInitial(World::new);

  private final Map<Name, Entity> entities = new LinkedHashMap<>();
  private final Map<Entity, Long> dueMillis = new LinkedHashMap<>();

  /** By the order of sending, so that an undone answer puts its effect back in its place. */
  private final SortedMap<Long, Sent> effects = new TreeMap<>();

  private final Map<Entity, Map<String, Long>> effectsBySender = new HashMap<>();
  private long sendCount;
  private Consumer<Sent> onSend = sent -> {};
  private Consumer<Entity> onUse = entity -> {};

  /** The runs that may fall due. The one that was woken last comes last, so that all get turns. */
  private final Set<Run<?>> watched = new LinkedHashSet<>();

  /** The groups of indexes that have been written, by their encoded paths. */
  private final Map<String, NavigableMap<String, Object>> indexes = new HashMap<>();

  private Executor threads;

  // The request in progress.
  private final Set<Name> deleted = new HashSet<>();
  private final Map<Entity, Integer> sendCounts = new HashMap<>();
  private final List<Runnable> undo = new ArrayList<>();
  private long position;
  private boolean isReadOnly;
  private String requestId = "request";
  private Instant time = Instant.EPOCH;
  private Caller caller;
  private RandomGenerator random = new Random(0);
  private Abort abort;
  private boolean canUndo = true;
  private boolean isInACondition;

  public static World current() {
    return CURRENT.get();
  }

  /** Gives this thread an empty world. */
  public static World reset() {
    CURRENT.remove();
    return current();
  }

  /** Makes this the thread's current world, and returns the one that was. */
  public World enter() {
    World previous = current();
    CURRENT.set(this);
    return previous;
  }

  /** Sets what {@link Request#id} answers from now on. */
  public void beginRequest(String requestId) {
    this.requestId = requestId;
    caller = null;
    abort = null;
    isReadOnly = false;
    canUndo = true;
    position++;
    deleted.clear();
    sendCounts.clear();
    undo.clear();
  }

  /** Sets what {@link Request} answers from now on. */
  public void beginRequest(String requestId, Instant time, RandomGenerator random) {
    beginRequest(requestId);
    this.time = time;
    this.random = random;
  }

  /** Sets what {@link Request#caller} answers, until the next request begins. */
  public void signIn(Caller user) {
    caller = user;
  }

  /** Sets what sees each effect as it is sent, since what it holds may change afterwards. */
  public void onSend(Consumer<Sent> observer) {
    onSend = observer;
  }

  /** Sets what is told before an entity hands out something that none of its own fields holds. */
  public void onUse(Consumer<Entity> observer) {
    onUse = observer;
  }

  /** Gives the request in progress its place in the serial order, which effects' IDs include. */
  public void setPosition(long position) {
    this.position = position;
  }

  /** Makes {@link Request#id} and {@link Request#random} abort the request in progress. */
  public void makeReadOnly() {
    isReadOnly = true;
  }

  /** Whether the request in progress has anything for {@link #undoRequest} to take back. */
  public boolean hasChanges() {
    return !undo.isEmpty();
  }

  /** What {@link Request#id} answers in a wake or an answer. No client's ID is like it. */
  public static String internalRequestId(long position) {
    return "§" + position;
  }

  /**
   * The time at which a wait of that length ends. No length overflows, since timers are clamped.
   */
  public static Instant dueAfter(Instant start, Duration length) {
    long mostSeconds = LATEST_DUE_TIME.getEpochSecond() + 1;
    return start
        .plusSeconds(Math.max(-mostSeconds, Math.min(length.getSeconds(), mostSeconds)))
        .plusNanos(length.getNano());
  }

  /** What a timer keeps of a due time. */
  public static long dueMillis(Instant due) {
    if (due.isAfter(LATEST_DUE_TIME)) {
      return LATEST_DUE_TIME.toEpochMilli();
    }
    return due.isBefore(Instant.EPOCH) ? 0 : due.plusNanos(999_999).toEpochMilli();
  }

  /**
   * Wakes every entity that falls due by then, the earliest first, each at its own due time. A run
   * is due once its wait is over.
   */
  public void advanceTo(Instant until) {
    if (until.isBefore(time)) {
      throw new IllegalArgumentException("time never goes back, and it is already " + time);
    }
    for (Due next = earliest(); next != null && !next.time.isAfter(until); next = earliest()) {
      Entity entity = next.entity;
      time = next.time.isAfter(time) ? next.time : time;
      asInternalRequest(() -> wakeIfDue(entity));
    }
    time = until;
  }

  /** Null if nothing will ever be due. */
  private Due earliest() {
    watched.removeIf(run -> run.plain.isOver());
    return Stream.concat(dueMillis.keySet().stream(), watched.stream())
        .flatMap(entity -> dueTime(entity).map(due -> new Due(entity, due)).stream())
        .min(Comparator.comparing(Due::time))
        .orElse(null);
  }

  /** The effects that have no answer yet, oldest first. */
  public List<Effect<?>> pendingEffects() {
    return effects.values().stream().<Effect<?>>map(Sent::effect).toList();
  }

  /**
   * Removes the oldest pending effect that equals this one, fills any {@link Answer} to it, and
   * calls its {@code onAnswer}. A run that waits for it goes on at the next {@link #advanceTo}.
   */
  public <A> void answer(Effect<A> effect, A answer) {
    Sent sent =
        effects.values().stream()
            .filter(each -> each.effect.equals(effect))
            .findFirst()
            .orElseThrow(() -> new IllegalArgumentException(effect + " is not pending"));
    asInternalRequest(() -> answer(sent, answer));
  }

  /** As part of the request in progress. The answer must be of the effect's type. */
  @SuppressWarnings("unchecked")
  public void answer(Sent sent, Object answer) {
    Long number = effectsBySender.get(sent.sender).get(sent.id);
    removeEffect(sent);
    undo.add(() -> putEffect(number, sent));
    if (sent.sender instanceof Run<?> run) {
      run.plain.answered(sent.id, answer);
    }
    ((Effect<Object>) sent.effect).onAnswer(answer);
  }

  /** As part of the request in progress. Returns whether the entity was due. */
  public boolean wakeIfDue(Entity entity) {
    if (dueTime(entity).filter(due -> !due.isAfter(time)).isEmpty()) {
      return false;
    }
    if (entity instanceof Run<?> run) {
      watch(run);
      run.plain.wake();
    } else {
      cancelWake(entity);
      ((Timed) entity).wake();
    }
    return true;
  }

  /** When its timer is due. For a run, that is when a wake would first do anything. */
  public Optional<Instant> dueTime(Entity entity) {
    return entity instanceof Run<?> run
        ? run.plain.dueTime()
        : Optional.ofNullable(dueMillis.get(entity)).map(Instant::ofEpochMilli);
  }

  public static RunStatus statusOf(Run<?> run) {
    return run.plain.status();
  }

  /**
   * As part of the request in progress, ends a waiting run as cancelled, and runs no more of its
   * {@code run()}. Returns whether it was waiting.
   */
  public boolean cancelByForce(Run<?> run) {
    return run.plain.cancelByForce();
  }

  /** That entity's pending effects, oldest first. */
  public List<Sent> sentBy(Entity entity) {
    return effectsBySender.getOrDefault(entity, Map.of()).values().stream()
        .sorted()
        .map(effects::get)
        .toList();
  }

  /**
   * Takes back the request's creations, deletions, timers, effects and changes to indexes, but no
   * change to a field. See {@link #canUndoRequest} too.
   */
  public void undoRequest() {
    while (!undo.isEmpty()) {
      undo.remove(undo.size() - 1).run();
    }
    deleted.clear();
  }

  /** False if the request has resumed a run, whose thread cannot go back. */
  public boolean canUndoRequest() {
    return canUndo;
  }

  /** What has aborted this request, or null. Uncompiled code may have caught it and gone on. */
  public Abort abort() {
    return abort;
  }

  /** Why this key is refused, or null if it is not. Every way of running gives the same words. */
  public static String problemWithKey(String key) {
    return key == null || key.length() <= Entity.MAX_KEY_LENGTH
        ? null
        : "an entity key of " + key.length() + " characters, over " + Entity.MAX_KEY_LENGTH;
  }

  /** Why a request may not use this entity any more. */
  public static String problemWithDeleted(String entity) {
    return entity + " was deleted earlier in this request";
  }

  /** Why this entity cannot be deleted yet. */
  public static String problemWithPending(String entity) {
    return entity + " has effects that are not yet answered";
  }

  /** Every entity, oldest first. */
  public List<Entity> entities() {
    return List.copyOf(entities.values());
  }

  /** Every group of an index that has entries. {@link IndexKeys#textOf} shows paths and keys. */
  public Map<String, SortedMap<String, Object>> indexEntries() {
    Map<String, SortedMap<String, Object>> groups = new TreeMap<>();
    indexes.forEach((path, entries) -> groups.put(path, new TreeMap<>(entries)));
    groups.values().removeIf(Map::isEmpty);
    return groups;
  }

  /** Takes back the creation of all but the oldest {@code count} entities. */
  public void keepOldest(int count) {
    entities().stream().skip(count).map(Name::of).forEach(entities::remove);
  }

  void add(Entity entity) {
    checkKey(entity.key());
    Name name = Name.of(entity);
    if (deleted.contains(name)) {
      throw aborting(new Unsupported(problemWithDeleted(entity.toString())));
    }
    if (entities.putIfAbsent(name, entity) != null) {
      throw new AlreadyExists(entity.toString());
    }
    undo.add(() -> entities.remove(name));
  }

  /** Only {@link #setEntry} may change them. */
  NavigableMap<String, Object> entriesOf(String indexPath) {
    refuseInACondition();
    return indexes.getOrDefault(indexPath, Collections.emptyNavigableMap());
  }

  /** Null removes the key. */
  void setEntry(String indexPath, String key, Object value) {
    Map<String, Object> entries = indexes.computeIfAbsent(indexPath, path -> new TreeMap<>());
    Object earlier = entries.get(key);
    entries.compute(key, (same, present) -> value);
    undo.add(() -> entries.compute(key, (same, present) -> earlier));
  }

  void wakeAt(Entity entity, long millis) {
    cancelWake(entity);
    dueMillis.put(entity, millis);
    undo.add(() -> dueMillis.remove(entity));
  }

  void cancelWake(Entity entity) {
    requireAlive(entity);
    Long earlier = dueMillis.remove(entity);
    if (earlier != null) {
      undo.add(() -> dueMillis.put(entity, earlier));
    }
  }

  Sent send(Entity sender, Effect<?> effect) {
    requireAlive(sender);
    Objects.requireNonNull(effect, "effect");
    String key = EffectIds.keyAsSent(effect.idempotencyKey());
    Http request = null;
    if (effect instanceof HttpEffect<?> own) {
      request = Objects.requireNonNull(own.request(), "request()");
      var unused = HttpText.of(request.parts());
    }
    requireAlive(sender); // Those are the application's code, which may have deleted the sender.
    int count = sendCounts.merge(sender, 1, Integer::sum) - 1;
    String id = EffectIds.of(time.toEpochMilli(), position, count, sender.toString());
    Sent sent = new Sent(sender, id, effect, key == null ? id : key, request);
    onSend.accept(sent);
    putEffect(sendCount++, sent);
    undo.add(() -> removeEffect(sent));
    return sent;
  }

  void delete(Entity entity) {
    requireAlive(entity);
    if (entity instanceof Run<?> run) {
      run.plain.requireEnded();
    }
    if (effectsBySender.containsKey(entity)) {
      throw new IllegalStateException(problemWithPending(entity.toString()));
    }
    cancelWake(entity);
    Name name = Name.of(entity);
    entities.remove(name);
    deleted.add(name);
    undo.add(() -> entities.put(name, entity));
    if (entity instanceof Run<?> run && watched.remove(run)) {
      undo.add(() -> watch(run));
    }
  }

  /**
   * Puts the run last among those that may fall due, in the place of any earlier one of its name.
   */
  void watch(Run<?> run) {
    watched.remove(run);
    watched.add(run);
  }

  Executor threads() {
    threads = threads == null ? Coroutine.newThreads() : threads;
    return threads;
  }

  void onUndo(Runnable action) {
    undo.add(action);
  }

  void forbidUndo() {
    canUndo = false;
  }

  void noteUse(Entity entity) {
    onUse.accept(entity);
  }

  /** Evaluates the condition of a wait. */
  boolean test(BooleanSupplier condition) {
    isInACondition = true;
    try {
      return condition.getAsBoolean();
    } finally {
      isInACondition = false;
    }
  }

  /** A condition that throws ends its wait too, since the run is to see that exception. */
  boolean holdsOrThrows(BooleanSupplier condition) {
    Abort earlier = abort;
    World outer = enter();
    try {
      return test(condition);
    } catch (Throwable thrown) {
      return true;
    } finally {
      abort = earlier;
      outer.enter();
    }
  }

  void refuseInACondition() {
    if (isInACondition) {
      throw aborting(new Unsupported(RunStatus.PROBLEM_WITH_CONDITION));
    }
  }

  private void putEffect(long number, Sent sent) {
    effects.put(number, sent);
    effectsBySender.computeIfAbsent(sent.sender, sender -> new HashMap<>()).put(sent.id, number);
  }

  private void removeEffect(Sent sent) {
    Map<String, Long> numbers = effectsBySender.get(sent.sender);
    effects.remove(numbers.remove(sent.id));
    if (numbers.isEmpty()) {
      effectsBySender.remove(sent.sender);
    }
  }

  /** Afterwards the test's own code goes on under its earlier ID, but as a later request. */
  private void asInternalRequest(Runnable work) {
    String outerId = requestId;
    World outer = enter();
    beginRequest(internalRequestId(position + 1));
    try {
      work.run();
    } finally {
      beginRequest(outerId);
      outer.enter();
    }
  }

  @SuppressWarnings("ReferenceEquality") // A later entity with the same key is equal to it.
  private void requireAlive(Entity entity) {
    if (entities.get(Name.of(entity)) != entity) {
      throw aborting(new Unsupported(problemWithDeleted(entity.toString())));
    }
  }

  Abort aborting(Abort thrown) {
    abort = abort == null ? thrown : abort;
    return thrown;
  }

  <T extends Entity> T find(Class<T> type, String key) {
    refuseInACondition();
    checkKey(key);
    return type.cast(entities.get(new Name(type, key)));
  }

  private void checkKey(String key) {
    String problem = problemWithKey(key);
    if (problem != null) {
      throw aborting(new LimitExceeded(problem));
    }
  }

  void refuseIfReadOnly() {
    refuseInACondition();
    if (isReadOnly) {
      throw aborting(new Unsupported(PROBLEM_WITH_READ));
    }
  }

  String requestId() {
    refuseIfReadOnly();
    return requestId;
  }

  Caller caller() {
    refuseInACondition();
    if (caller == null) {
      throw new IllegalStateException(PROBLEM_WITH_CALLER);
    }
    Map<String, List<String>> claims = new TreeMap<>();
    caller.claims().forEach((name, values) -> claims.put(name, new ArrayList<>(values)));
    claims.values().removeIf(List::isEmpty);
    return new Caller(caller.subject(), claims);
  }

  Instant time() {
    refuseInACondition();
    return time;
  }

  RandomGenerator random() {
    refuseIfReadOnly();
    return random;
  }
}
