package baton.engine.scheduler.origin;

import static baton.engine.scheduler.common.Invariants.require;

import baton.abi.EntityType;
import baton.engine.batch.Submission;
import baton.engine.run.CrashMarker;
import baton.engine.run.RunAhead;
import baton.engine.run.StepExecutor;
import baton.engine.run.ValueSlot;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.RequestRules;
import baton.engine.scheduler.common.SchedulerCounter;
import baton.engine.scheduler.common.SchedulerCounters;
import baton.engine.scheduler.common.SlotList;
import baton.engine.scheduler.wire.ActorMessage;
import baton.engine.scheduler.wire.ActorOutbox;
import baton.engine.scheduler.wire.KeyTypes;
import baton.engine.scheduler.wire.Loan;
import baton.engine.scheduler.wire.Need;
import baton.engine.scheduler.wire.Topology;
import baton.steps.Facts;
import baton.steps.Limits;
import baton.steps.Outcome;
import java.util.ArrayList;
import java.util.List;

/**
 * Prepares a request that did not stand for its run on a host. It tries the request on its luggage,
 * on stale copies of busy objects and on placeholders, which finds its other keys at once, and
 * takes those that are cold. Each trial is undone, so a wrong guess costs only time.
 *
 * <p>Luggage cannot be recalled, so a scout never waits for an object: every owner answers at once.
 */
final class Scout {
  private final ActorContext context;
  private final Limits budget;
  private final ActorOutbox outbox;
  private final SchedulerCounters counters;
  private final StepExecutor executor;
  private final RunAhead<ValueSlot> placeholders;
  private final BusyHints hints;
  private final GuessPolicy guesses;
  private final RetrialPolicy retrials = new RetrialPolicy();
  private final Trial trial = new Trial();

  /**
   * How many more keys of wide requests it may find before some of them have run. All origins
   * together find what one host has room for, and leave the rest to the hosts.
   */
  private int homeHost;

  private int highestHost;
  private long keysLeft;

  private long nowNanos;
  private long timeMillis;

  Scout(ActorContext context, ActorOutbox outbox, CrashMarker marker, SchedulerCounters counters) {
    this.context = context;
    this.outbox = outbox;
    this.counters = counters;
    budget = context.budget();
    keysLeft = context.roomBytes() / ActorContext.BYTES_FOR_A_KEY / context.topology().shardCount();
    useHostsOf(context.topology());
    executor = new StepExecutor(context.program(), outbox.self());
    executor.noteVisitsIn(marker);
    placeholders = new RunAhead<>(context.types().count(), ValueSlot::new);
    guesses =
        new GuessPolicy(
            context.types().count(), context.tuning().uselessGuesses(), placeholders, executor);
    hints = new BusyHints(context.hintMillis(), context.roomBytes() / 2);
  }

  /** The second is the log's time, which trials are told. */
  void setClocks(long monotonicNanos, long logMillis) {
    nowNanos = monotonicNanos;
    timeMillis = logMillis;
  }

  /** {@code hasAllKeys} if its traveller came to the end. */
  void begin(OpenRequest request, List<Loan> luggage, boolean hasAllKeys) {
    if (request.keys != null || (request.isPredicted() && !hasAllKeys)) {
      completePrediction(request, luggage);
      return;
    }
    request.keys = new SlotList<>();
    request.hasNews = !hasAllKeys && request.submission() instanceof Submission.Call;
    for (Loan loan : luggage) {
      ScoutedKey key = keyOf(request, loan.type(), loan.key());
      if (!key.isLuggage()) {
        noteLoan(key, loan);
      }
    }
    if (RequestRules.firstKeyOf(request.submission(), context.types()) instanceof Need first) {
      keyOf(request, first.type(), first.key()).writes = first.writes();
    }
    int foundCount = request.keys.inOrder().size();
    request.keys.inOrder().forEach(key -> key.isOnTheJourney = true);
    tryIfWorthwhile(request);
    for (int i = 0; i < foundCount; i++) {
      if (request.keys.inOrder().get(i) instanceof ScoutedKey key && !key.isLuggage()) {
        take(request, key);
      }
    }
    joinUnlessAwaiting(request);
  }

  /**
   * Tries a request before it sets out. If its arguments name many keys, this takes them all at
   * once in place of a traveller, and returns true. But a traveller soon stops at a busy object,
   * and leads to predictions that need no trial.
   */
  boolean beginIfWide(OpenRequest request) {
    request.keys = new SlotList<>();
    List<ScoutedKey> unasked = trial.run(request, (Submission.Call) request.submission());
    boolean isWide =
        unasked.size() > request.score.length.leastHops()
            && HostChoice.anchorOf(request.keys.inOrder()) == null;
    request.score.length.triedFirst(isWide);
    if (!isWide) {
      ended(request);
      request.keys = null;
      return false;
    }
    request.predictions = List.of();
    request.trialCount = 1;
    request.streak = retrials.after(executor.lastWorkflow(), 1, request.keys.inOrder().size());
    if (RequestRules.firstKeyOf(request.submission(), context.types()) instanceof Need first) {
      ScoutedKey record = keyOf(request, first.type(), first.key());
      record.writes = true;
      take(request, record);
    }
    unasked.forEach(key -> take(request, key));
    joinUnlessAwaiting(request);
    return true;
  }

  /**
   * Whether one trial that knew only the first few objects of a finished journey would have named
   * most of the others, and many. The trial is of a copy of the request, and takes nothing.
   */
  boolean findsMostAtOnce(OpenRequest finished, List<Loan> journey, int knownCount) {
    OpenRequest copy = new OpenRequest(finished.client, finished.age, finished.fingerprint, null);
    copy.keys = new SlotList<>();
    SlotList<ScoutedKey> later = new SlotList<>();
    for (Loan loan : journey) {
      if (copy.keys.inOrder().size() < knownCount) {
        noteLoan(keyOf(copy, loan.type(), loan.key()), loan);
      } else if (copy.keys.find(loan.type(), loan.key()) == null
          && later.find(loan.type(), loan.key()) == null) {
        later.add(new ScoutedKey(loan.type(), loan.key()));
        placeholders.offerSample(loan.type(), loan.stored());
      }
    }
    var _ = trial.run(copy, (Submission.Call) copy.submission());
    ended(copy);
    long foundCount =
        later.inOrder().stream().filter(key -> copy.keys.find(key.type, key.key) != null).count();
    return finished.score.length.areMany(knownCount + foundCount)
        && 2 * foundCount > later.inOrder().size();
  }

  /**
   * Call it before {@link #sendStraight}, with a group, so that the misses on their hints overlap.
   */
  void nameAll(List<OpenRequest> predicted) {
    for (OpenRequest request : predicted) {
      namePredicted(request);
      for (ScoutedKey key : request.keys.inOrder()) {
        if (!key.isPresumedCold) {
          hints.expect(key);
        }
      }
    }
    hints.prefetchExpected();
  }

  /**
   * Sends a predicted request to its host, and has its cold objects sent there too. Returns false,
   * having sent neither, if no key is known to be busy or a hint is long out of date.
   */
  boolean sendStraight(OpenRequest request) {
    List<ScoutedKey> keys = request.keys.inOrder();
    ScoutedKey anchor = rememberAll(keys) ? HostChoice.anchorOf(keys) : null;
    if (anchor == null || !context.forwardsLuggage()) {
      return false;
    }
    counters.increment(SchedulerCounter.DIRECT_JOINS);
    int host = chooseHost(request, anchor);
    int coldCount = 0;
    for (ScoutedKey key : keys) {
      if (key.hint == null) {
        coldCount++;
        outbox.sendToOwner(
            key.key, new ActorMessage.Forward(request.age, host, key.type, key.key, key.writes));
      }
    }
    outbox.send(
        host, new ActorMessage.Announced(coldCount, joinOf(request, anchor, host, List.of())));
    return true;
  }

  /** A predicted request travels. This takes meanwhile what it is not expected to reach. */
  void takeAhead(OpenRequest request) {
    request.awaitedCount++; // The traveller.
    for (ScoutedKey key : request.keys.inOrder()) {
      if (!key.isOnTheJourney) {
        obtainPredicted(request, key);
      }
    }
  }

  void lent(OpenRequest request, Loan loan) {
    ScoutedKey key = request.keys.find(loan.type(), loan.key());
    require(!key.isLuggage(), "a request takes each object once", key);
    boolean isAsGuessed = key.isGuessedAbsent && loan.stored() == ValueSlot.ABSENT;
    request.hasNews |= key.loan == null && !isAsGuessed && !context.types().isRecord(key.type);
    if (key.isPresumedCold) {
      key.loan = loan;
    } else {
      noteLoan(key, loan);
      hints.forget(key.type, key.key);
    }
    answered(request);
  }

  /** The request is null if the answer only corrects a hint. */
  void busy(OpenRequest request, ActorMessage.Busy busy) {
    BusyHints.Hint hint = hints.note(busy, nowNanos);
    if (busy.stale() != null) {
      placeholders.offerSample(busy.type(), busy.stale());
    }
    if (request != null) {
      ScoutedKey key = request.keys.find(busy.type(), busy.key());
      // A few trials do not get far along a long chain, whose host mostly has the rest.
      boolean isLeftToItsHost =
          busy.isHeld() && request.score != null && request.score.length.isLong();
      request.hasNews |=
          key.loan == null
              && hint.hasValue()
              && !context.types().isRecord(key.type)
              && !isLeftToItsHost;
      key.hint = key.isLuggage() ? null : hint; // Its own traveller may have been quicker.
      answered(request);
    }
  }

  void useHostsOf(Topology inUse) {
    homeHost = inUse.homeHostOf(outbox.self());
    highestHost = inUse.highestHostInUse();
  }

  /** The request has run on a host. */
  void ran(OpenRequest request, ActorMessage.Result result) {
    if (request.score != null && !context.topology().isSlowHost(result.host())) {
      int moveCount = result.moves() - request.firstMoves;
      // One that was sent on again and again has no host of its own, and all origins agree on the
      // highest.
      int host = moveCount > 1 ? highestHost : result.host();
      request.score.gathering.ran(host, moveCount > 0, request.sentMillis, timeMillis);
    }
    ended(request);
    counters.incrementIf(request.isPredicted(), SchedulerCounter.PREDICTED_REQUESTS);
    guesses.note(
        request.guesses, request.guessedClasses, request.usefulClasses | result.usefulClasses());
  }

  /** The request has run, or never will. */
  void ended(OpenRequest request) {
    keysLeft += request.countedKeyCount;
    request.countedKeyCount = 0;
  }

  /** Gives the busy keys their hints. Returns false if one is long out of date. */
  private boolean rememberAll(List<ScoutedKey> keys) {
    for (ScoutedKey key : keys) {
      BusyHints.Hint hint = key.isPresumedCold ? null : hints.find(key.type, key.key);
      if (hint != null && !hint.isBeingRenewed && hints.hasJustExpired(hint, nowNanos)) {
        renew(hint);
      }
      if (hint != null && !remember(key, hint)) {
        return false;
      }
    }
    return true;
  }

  private void renew(BusyHints.Hint hint) {
    hint.isBeingRenewed = true;
    outbox.sendToOwner(
        hint.key,
        new ActorMessage.Renew(
            outbox.self(), hint.type, hint.key, hint.uses + 1, hint.writes, hint.needsStale));
  }

  private void namePredicted(OpenRequest request) {
    List<String> texts = KeyPredictor.textsOf((Submission.Call) request.submission());
    request.keys = new SlotList<>();
    for (KeyPredictor.Prediction each : request.predictions) {
      ScoutedKey key = keyOf(request, each.pattern().type(), each.pattern().keyFor(texts));
      key.writes |= each.writes();
      key.isPresumedCold = !each.mayBeBusy();
      key.isOnTheJourney = each.isOnTheJourney();
    }
  }

  /** The traveller is back, and the prediction takes the place of trials. */
  private void completePrediction(OpenRequest request, List<Loan> luggage) {
    if (request.keys == null) {
      namePredicted(request);
    } else {
      request.awaitedCount--;
    }
    for (Loan loan : luggage) {
      ScoutedKey key = keyOf(request, loan.type(), loan.key());
      if (!key.isLuggage()) {
        key.loan = loan;
        key.hint = key.isLuggage() ? null : key.hint;
      }
    }
    for (ScoutedKey key : request.keys.inOrder()) {
      obtainPredicted(request, key);
    }
    joinUnlessAwaiting(request);
  }

  private void obtainPredicted(OpenRequest request, ScoutedKey key) {
    if (!key.isLuggage()
        && !key.isAsked
        && key.hint == null
        && (key.isPresumedCold || !remember(key))) {
      take(request, key);
    }
  }

  private void answered(OpenRequest request) {
    require(request.awaitedCount > 0, "each take is answered once");
    if (--request.awaitedCount == 0) {
      tryIfWorthwhile(request);
      joinUnlessAwaiting(request);
    }
  }

  private void tryIfWorthwhile(OpenRequest request) {
    if (request.hasNews
        && !request.isPredicted()
        && request.trialCount++ < context.tuning().maxTrials()
        && request.submission() instanceof Submission.Call call) {
      request.hasNews = false;
      if (request.streak != null && request.streak.skipsNext()) {
        return;
      }
      int knownCount = findingCount(request);
      int keyCount = request.keys.inOrder().size();
      trial.run(request, call).forEach(key -> take(request, key));
      request.fruitfulTrialCount += request.keys.inOrder().size() > keyCount ? 1 : 0;
      if (request.streak != null) {
        request.streak.note(findingCount(request) > knownCount);
      }
      request.streak =
          retrials.after(
              executor.lastWorkflow(), request.trialCount, request.keys.inOrder().size());
    }
  }

  /** Each key counts once, and once more if it is written. */
  private static int findingCount(OpenRequest request) {
    int count = 0;
    for (ScoutedKey key : request.keys.inOrder()) {
      count += key.writes ? 2 : 1;
    }
    return count;
  }

  /**
   * Gives the key its hint, or returns false if its owner must be asked. Of the requests that find
   * a hint expired, the first asks again for all.
   */
  private boolean remember(ScoutedKey key) {
    return remember(key, hints.find(key.type, key.key));
  }

  private boolean remember(ScoutedKey key, BusyHints.Hint hint) {
    if (hint != null && (nowNanos < hint.expiresNanos || hint.isBeingRenewed)) {
      counters.increment(SchedulerCounter.HINT_HITS);
      key.hint = hint;
      key.isRemembered = true;
    }
    return key.isRemembered;
  }

  private void take(OpenRequest request, ScoutedKey key) {
    int uses = 1;
    boolean needsStale = false;
    int writes = key.writes ? 1 : 0;
    if (!key.isPresumedCold
        && hints.find(key.type, key.key) instanceof BusyHints.Hint hint
        && !hint.isBeingRenewed) {
      hint.isBeingRenewed = true;
      uses += hint.uses;
      needsStale = hint.needsStale;
      writes += hint.writes;
    }
    request.awaitedCount++;
    key.isAsked = true;
    outbox.sendToOwner(
        key.key, new ActorMessage.Take(request.age, key.type, key.key, uses, writes, needsStale));
  }

  private void joinUnlessAwaiting(OpenRequest request) {
    if (request.awaitedCount > 0) {
      return;
    }
    List<ScoutedKey> keys = request.keys.inOrder();
    ScoutedKey anchor = HostChoice.anchorOf(keys);
    List<Loan> luggage = new ArrayList<>(keys.size());
    for (ScoutedKey key : keys) {
      require(key.isLuggage() || key.hint != null, "each key is luggage or busy", key);
      if (key.isLuggage()) {
        luggage.add(key.loan);
      }
    }
    if (request.learner != null) {
      request.learner.learn((Submission.Call) request.submission(), keys, anchor);
    }
    if (request.score != null && !request.hasLackedRoom) {
      request.score.room.foundKeys(keys.size());
      // One trial that found a few keys did no better and no worse than more hops would have.
      if (request.wasCutShort && (request.fruitfulTrialCount != 1 || isWide(request, keys))) {
        request.score.length.cutShort(isWide(request, keys));
      }
    }
    counters.increment(SchedulerCounter.JOINS);
    int host = chooseHost(request, anchor);
    outbox.send(host, joinOf(request, anchor, host, luggage));
  }

  /** Whether its trials found keys faster than the round trips of a traveller would have. */
  private static boolean isWide(OpenRequest request, List<ScoutedKey> keys) {
    return keys.stream().filter(key -> !key.isOnTheJourney).count()
        > 2L * request.fruitfulTrialCount;
  }

  /** The anchor may be null. */
  private int chooseHost(OpenRequest request, ScoutedKey anchor) {
    request.sentMillis = timeMillis;
    boolean gathers = request.score != null && request.score.gathering.host() != Gathering.NOWHERE;
    request.firstMoves = gathers ? context.tuning().maxMoves() / 2 : 0;
    request.isGathered = gathers && !HostChoice.hasHost(anchor);
    if (request.isGathered) {
      counters.increment(SchedulerCounter.GATHERED_REQUESTS);
      return request.score.gathering.host();
    }
    return anchor == null ? homeHost : anchor.hint.busy.host();
  }

  /** Ends the scouting. The anchor may be null. */
  private ActorMessage.Join joinOf(
      OpenRequest request, ScoutedKey anchor, int host, List<Loan> luggage) {
    List<ScoutedKey> keys = request.keys.inOrder();
    List<Need> needs = new ArrayList<>(keys.size());
    for (ScoutedKey key : keys) {
      if (key.hint != null && !key.isLuggage()) {
        key.hint.uses++;
        key.hint.writes += key.writes ? 1 : 0;
        if (key == anchor || !HostChoice.isExpectedAt(host, key, request.isGathered)) {
          needs.add(key == anchor ? 0 : needs.size(), new Need(key.type, key.key, key.writes));
        }
      }
    }
    request.keys = null;
    if (anchor == null) { // A skipped guess may have hidden the busy object that it should go to.
      guesses.note(request.guesses, request.skippedClasses, request.skippedClasses);
    }
    request.usefulClasses |=
        HostChoice.isNeededToChoose(anchor, keys) ? KeyTypes.bitOf(anchor.type) : 0;
    boolean isRouted = anchor == null || !anchor.isRemembered || request.isGathered;
    return new ActorMessage.Join(
        request.age,
        request.submission(),
        request.fingerprint,
        isRouted,
        request.firstMoves,
        luggage,
        needs);
  }

  private void noteLoan(ScoutedKey key, Loan loan) {
    key.loan = loan;
    key.load(loan.stored());
    placeholders.offerSample(loan.type(), loan.stored());
  }

  private static ScoutedKey keyOf(OpenRequest request, EntityType type, String key) {
    return request.keys.find(type, key) instanceof ScoutedKey known
        ? known
        : request.keys.add(new ScoutedKey(type, key));
  }

  private final class Trial implements StepExecutor.Scope<ValueSlot> {
    private List<ScoutedKey> unasked;
    private OpenRequest request;

    /** Whether the trial has used a value that may not be the real one. */
    private boolean isGuessing;

    /** The classes whose placeholders it has entered, and that of the last object if it is one. */
    private long placeholderClasses;

    private EntityType lastPlaceholder;

    /** The last object that it entered, or null if that has no key. */
    private ScoutedKey lastKey;

    /** Returns the new keys that their owners must be asked for. */
    List<ScoutedKey> run(OpenRequest tried, Submission.Call call) {
      unasked = new ArrayList<>();
      request = tried;
      counters.increment(SchedulerCounter.TRIALS);
      isGuessing = false;
      placeholderClasses = 0;
      lastKey = null;
      lastPlaceholder = null;
      Outcome outcome =
          executor.runOnce(this, context.provisionalFacts(request.age, timeMillis, budget), call);
      if (lastPlaceholder != null && !(outcome instanceof Outcome.Committed)) {
        guesses.failedIn(lastPlaceholder);
        guesses.note(
            request.guesses, KeyTypes.bitOf(lastPlaceholder), KeyTypes.bitOf(lastPlaceholder));
      }
      if (lastKey != null && lastKey.hint != null && !(outcome instanceof Outcome.Committed)) {
        lastKey.hint.needsStale = true;
      }
      executor.undo().revert(0, executor.undo().savepoint());
      executor.undo().clear();
      placeholders.finish(
          (type, key, writes) -> {
            if (request.keys.find(type, key) instanceof ScoutedKey known) {
              known.writes |= writes && !call.isRead();
            }
          });
      for (ScoutedKey key : request.keys.inOrder()) {
        if (key.value() instanceof ValueSlot value && value.isChanged()) {
          key.writes |= !call.isRead();
          value.setChanged(false);
        }
      }
      if (executor.takeDecodedBytes() > ActorContext.MAX_UNCOUNTED_BYTES) {
        request.keys.inOrder().forEach(this::boundDecoded);
      }
      return unasked;
    }

    @Override
    public ValueSlot enter(EntityType type, String key, boolean creates) {
      ScoutedKey known = request.keys.find(type, key);
      lastPlaceholder = null;
      if (known == null && !RunAhead.isDerivedFromUnknown(key)) {
        if (isGuessing && !isWorthGuessing(type)) {
          lastKey = null;
          return skip(type, key, creates);
        } else if (!takesRoomForKey()) {
          lastKey = null;
          return null;
        }
        known = discover(type, key, creates);
      }
      lastKey = known;
      isGuessing |= known == null || !known.hasValue();
      return known != null && known.value() instanceof ValueSlot value
          ? value
          : placeholders.placeholder(type, key, creates, 0, executor);
    }

    /** A small stored form may be a huge object, which must not stay uncounted. */
    private void boundDecoded(ScoutedKey key) {
      if (key.hasValue()) {
        key.load(key.storedOrNull());
      } else if (key.hint != null) {
        hints.recount(key.hint);
      }
    }

    private boolean takesRoomForKey() {
      if (request.keys.inOrder().size() < ActorContext.MAX_UNCOUNTED_KEYS) {
        return true;
      } else if (keysLeft == 0) {
        request.hasLackedRoom = true;

        return false;
      }
      keysLeft--;
      request.countedKeyCount++;
      return true;
    }

    private boolean isWorthGuessing(EntityType type) {
      if (request.guesses == null) {
        request.guesses = guesses.historyOf(executor.lastWorkflow());
        request.skippedClasses = request.guesses.nextSkipped();
      }
      long bit = KeyTypes.bitOf(type) & ~request.skippedClasses;
      request.guessedClasses |= bit;
      return bit != 0;
    }

    /** A second entry may be for another object, which must not see the writes of the first. */
    private ValueSlot skip(EntityType type, String key, boolean creates) {
      counters.increment(SchedulerCounter.SKIPPED_GUESSES);
      if (!creates
          && (placeholderClasses & KeyTypes.bitOf(type)) == 0
          && guesses.placeholderOf(type) instanceof ValueSlot placeholder) {
        placeholderClasses |= KeyTypes.bitOf(type);
        lastPlaceholder = type;
        return placeholder;
      }
      return placeholders.placeholder(type, key, creates, 0, executor);
    }

    private ScoutedKey discover(EntityType type, String key, boolean creates) {
      ScoutedKey found = request.keys.add(new ScoutedKey(type, key));
      if (!remember(found)) {
        found.isGuessedAbsent = creates;
        unasked.add(found);
      }
      return found;
    }

    @Override
    public void wrote(ValueSlot slot, int fromSavepoint, int toSavepoint) {
      slot.setChanged(true);
    }

    @Override
    public boolean isUnderBudget() {
      return true;
    }

    @Override
    public long position(Facts facts) {
      return 0;
    }
  }
}
