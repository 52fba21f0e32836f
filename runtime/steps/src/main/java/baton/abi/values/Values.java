package baton.abi.values;

import baton.Abort;
import baton.Entity;
import baton.abi.codec.CodecTable;
import baton.abi.codec.CompiledEntity;
import baton.abi.codec.KindCensus;
import baton.abi.codec.MigrationDue;
import baton.abi.codec.ObjectVisitor;
import baton.abi.codec.Sizes;
import baton.abi.codec.Unencodable;
import baton.abi.codec.ValueReader;
import baton.abi.codec.ValueWriter;
import baton.abi.journal.AddedValues;
import baton.abi.journal.Aliases;
import baton.abi.journal.Journal;
import baton.abi.journal.Leaves;
import baton.abi.journal.MarkWord;
import baton.steps.Facts;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteSlice;
import baton.steps.bytes.ByteWriter;
import baton.steps.release.CompilerRelease;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;

/**
 * Everything that one runner does with values: transferring them between entities, writing them
 * into messages, and storing them. A call between entities transfers its values in the same way
 * whether it is local or remote, so that where the entities live cannot change an answer.
 */
public final class Values {
  /**
   * A value whose size bound is at most this is not charged for, which covers every box, enum
   * constant and entity reference. A result of those types skips the transfer after a local call
   * but not after a remote one, so a charge would depend on where the entities live.
   */
  private static final int LARGEST_UNCHARGED_BOUND = 4 * Entity.MAX_KEY_LENGTH;

  private static final int BOUND_BYTES_PER_TICK = 4;

  /** A worker has dozens of runners, and none may keep a large value in memory. */
  private static final int LARGEST_KEPT_FORM_BYTES = 64 << 10;

  public final Borrows borrows;

  final MovableArguments movable = new MovableArguments();

  /** Null except while {@link CloneSources} tries a method. */
  CloneSources.Trial lastTrial;

  /** The innermost method that is running on an unknown cache, or null. */
  CloneSources.Watch watch;

  private final Context context;
  private final Journal journal;
  private final AddedValues additions;
  private final ByteWriter stateBytes = new ByteWriter(4096);

  /** The values of dependencies' thread-locals. Null unless this visit has used one. */
  private Map<Object, Object> threadLocals;

  private CodecTable codecs;
  private ValueWriter messageWriter;
  private ValueReader messageReader;
  private ValueWriter stateWriter;
  private ValueReader stateReader;
  private SizeAccounting accounting;
  private ValueTransfer transfer;
  private long lastHeapBytes;
  private byte[] lastCanonicalEncoding;
  private KindCensus census;

  /** Whether the state that was last decoded needed a migration. */
  private boolean isMigrated;

  public Values(Context context) {
    this.context = context;
    borrows = new Borrows(context);
    journal = context.journal;
    additions = journal.additions();
  }

  /** Must come before anything else. */
  public void open(CodecTable codecs) {
    this.codecs = codecs;
    messageWriter = new ValueWriter(codecs);
    messageReader = new ValueReader(codecs, context.stubs);
    stateWriter = new ValueWriter(codecs);
    stateReader = new ValueReader(codecs, context.stubs);
    accounting = new SizeAccounting(context, codecs);
    transfer = new ValueTransfer(context, codecs, accounting, movable);
  }

  public Map<Object, Object> threadLocals() {
    if (threadLocals == null) {
      threadLocals = new IdentityHashMap<>();
    }
    return threadLocals;
  }

  public boolean isConstant(Object value) {
    return codecs != null && codecs.isConstant(value);
  }

  public void beginVisit(Facts facts) {
    journal.beginEpoch();
    journal.removals().beginVisit(facts.position());
    movable.clear();
    context.hashing = 0; // Another transaction may be waiting inside a hashCode.
    threadLocals = null;
    watch = null;
    accounting.beginVisit(facts.position());
  }

  /** Writes what the transaction's next visit needs to {@link #restore}. */
  public void save(ByteWriter out) {
    borrows.save(out);
  }

  public void restore(ByteReader in) {
    borrows.restore(in);
  }

  /**
   * What the callee gets for a call's only argument that is a reference. The sender is the instance
   * that has the calling entity's state, or null if the caller has none.
   */
  public Object transferArgument(Object argument, Entity sender) {
    return passesAsValue(argument) ? argument : transfer(new Object[] {argument}, sender, false)[0];
  }

  /** Replaces the arguments by what the callee gets. Sharing among them survives. */
  public void transferArguments(Object[] arguments, Entity sender) {
    for (Object argument : arguments) {
      if (!passesAsValue(argument)) {
        transfer(arguments, sender, false);
        return;
      }
    }
  }

  /**
   * What the caller gets for a result or an exception. Transferring what this returns once more
   * changes nothing.
   */
  public Object transferResult(Object result, Entity sender) {
    return passesAsValue(result) ? result : transfer(new Object[] {result}, sender, true)[0];
  }

  /**
   * Permanently freezes whatever the value holds that is not frozen yet, which must be new. Each
   * object's frozen mark is derived from that name and its place in the walk, so equal calls give
   * equal marks.
   */
  public void freezeNew(Object value, long name) {
    freezeNew(value, name, name);
  }

  /** The same, with {@link Aliases} that are derived likewise if the two names differ. */
  void freezeNew(Object value, long name, long alias) {
    borrows.noteFrozenForGood();
    int[] count = {0};
    ObjectVisitor freezing =
        (part, _) -> {
          long mark = MarkWord.of(part);
          if (MarkWord.isFrozen(mark)) {
            return false;
          } else if (MarkWord.isInState(mark)) {
            throw new Unencodable("changeable part of an entity", false);
          } else if (SizeAccounting.canStore(part)) {
            if (alias != name) {
              Aliases.set(part, MarkWord.name(alias, count[0]));
            }
            journal.freeze(part, MarkWord.name(name, count[0]++));
          } else if (context.isLegacy()) {
            borrows.borrow(part);
          } else {
            return false; // A map's entry is borrowed only once it is passed.
          }
          return true;
        };
    walkCached(value, freezing);
  }

  /**
   * In the order of a walk, the objects in a value that was just computed from a borrowed object.
   * All that was there before is frozen, or has been revoked, or is the entry of a map.
   */
  List<Object> newPartsOf(Object value) {
    if (Leaves.isLeaf(value)) {
      return List.of();
    }
    Set<Object> seen = Borrows.newIdentitySet();
    List<Object> parts = new ArrayList<>();
    walkCached(
        value,
        (part, _) -> {
          long mark = MarkWord.of(part);
          if (MarkWord.isFrozen(mark) || borrows.wasRevoked(part)) {
            return false;
          } else if (MarkWord.isInState(mark)) {
            throw new Unencodable("changeable part of an entity", false);
          }
          return SizeAccounting.canStore(part) && seen.add(part) && parts.add(part);
        });
    return parts;
  }

  /** Whether two values differ only in their identities. Each visitor sees the parts of one. */
  boolean areAlike(Object first, ObjectVisitor ofFirst, Object second, ObjectVisitor ofSecond) {
    return contentsOf(first, ofFirst).equals(contentsOf(second, ofSecond));
  }

  /** Whether the value reaches an object, such as a Random, whose changes no journal records. */
  boolean reachesUntracked(Object value) {
    boolean[] found = {false};
    var _ =
        contentsOf(
            value,
            new ObjectVisitor() {
              @Override
              public boolean meet(Object part, Object holder) {
                return !MarkWord.isFrozen(MarkWord.of(part));
              }

              @Override
              public boolean tolerate(Object part) {
                found[0] |=
                    !Leaves.isLeaf(part)
                        && !isConstant(part)
                        && !MarkWord.isFrozen(MarkWord.of(part));
                return true;
              }
            });
    return found[0];
  }

  /** The value's bytes without any names, and then the objects in it that have no encoding. */
  private List<Object> contentsOf(Object value, ObjectVisitor visitor) {
    List<Object> contents = new ArrayList<>();
    ObjectVisitor tolerant =
        new ObjectVisitor() {
          @Override
          public boolean meet(Object part, Object holder) {
            return visitor.meet(part, holder);
          }

          @Override
          public boolean tolerate(Object part) {
            var _ = visitor.tolerate(part);
            return contents.add(new MarkWord.Key(part, null));
          }
        };
    ByteWriter bytes = new ByteWriter();
    ValueWriter writer = new ValueWriter(codecs).begin(bytes, tolerant, Long.MAX_VALUE);
    try {
      writer.withoutNames().writeValue(value);
    } catch (Unencodable problem) {
      throw abort(problem, "a clone would cache");
    }
    context.meter.spendTicks(writer.sizeBytes() / BOUND_BYTES_PER_TICK);
    contents.addFirst(ByteBuffer.wrap(bytes.toByteArray()));
    return contents;
  }

  private void walkCached(Object value, ObjectVisitor visitor) {
    try {
      new ValueWriter(codecs).begin(new ByteWriter(), visitor, Long.MAX_VALUE).writeValue(value);
    } catch (Unencodable problem) {
      throw abort(problem, "a shared object would cache");
    }
  }

  /** Whether this is a borrowed original, and its entity has since changed something in it. */
  public boolean hasThawedPart(Object value) {
    if (!borrows.hasOutdatedCopies() || !borrows.isOriginal(value)) {
      return false;
    }
    boolean[] found = {false};
    ObjectVisitor search =
        (part, _) -> {
          found[0] |= !MarkWord.isFrozen(MarkWord.of(part));
          return !found[0];
        };
    stateWriter.begin(stateBytes.clear(), search, Long.MAX_VALUE);
    try {
      borrows.allowingOutdatedReads(() -> stateWriter.writeValue(value));
    } catch (Unencodable problem) {
      throw abort(problem, "a shared object holds");
    }
    context.meter.spendTicks(stateWriter.sizeBytes() / BOUND_BYTES_PER_TICK);
    return found[0];
  }

  /**
   * Whether the value is immutable and has no identity, so that a copy of it in a message is as
   * good as the original.
   */
  public boolean canTravel(Object value) {
    return Sizes.ofPlainValue(value, 0) < Sizes.UNKNOWN;
  }

  /** What keeps these values out of a message, or null if nothing does. */
  public String obstacleToSending(Object[] values) {
    try {
      ValueWriter writer =
          stateWriter.begin(stateBytes.clear(), ObjectVisitor.PLAIN, Long.MAX_VALUE);
      for (Object value : values) {
        if (!canTravel(value)) {
          writer.writeValue(value);
        }
      }
      return null;
    } catch (Unencodable problem) {
      return problem.getMessage();
    }
  }

  /** Whether an exception that only one frame refers to may be copied along with that frame. */
  public boolean canTravelAlone(Throwable exception) {
    return transfer.holdsOnlyValues(exception);
  }

  /**
   * Aborts if the entity (null for none) now holds too much, or what cannot be stored. It must be
   * called wherever control may leave an entity, while its cell is still current.
   */
  public void leave(Entity current) {
    if (threadLocals != null && !threadLocals.isEmpty()) {
      throw context.meter.unsupported(
          "a library's ThreadLocal still has a value as control leaves an entity or a workflow");
    }
    if (additions.bytes() != 0) {
      try {
        accounting.leave((CompiledEntity) current);
      } catch (Unencodable problem) {
        throw abort(problem, current + " would hold");
      }
    }
    borrows.freezes.leave();
  }

  /**
   * Begins a message. Its values must have been transferred already, or be ones that {@link
   * #canTravel}.
   */
  public ValueWriter writer(ByteWriter out) {
    return messageWriter.begin(out, ObjectVisitor.PLAIN, Long.MAX_VALUE);
  }

  public ValueReader reader(ByteReader in) {
    return messageReader.begin(in, journal.epoch());
  }

  public byte[] encode(Entity entity) {
    stateWriter
        .begin(stateBytes.clear(), ObjectVisitor.PLAIN, Long.MAX_VALUE)
        .forStorage()
        .writeState(entity);
    lastHeapBytes = stateWriter.heapBytes();
    byte[] stored = stateBytes.toByteArray();
    boolean isKept = stateWriter.isAlsoCanonical() && stored.length <= LARGEST_KEPT_FORM_BYTES;
    lastCanonicalEncoding = isKept ? stored : null;
    stateWriter.end();
    return stored;
  }

  /** False unless {@link #encode} has just returned that very array, and it is canonical too. */
  public boolean isKnownCanonical(byte[] stored) {
    return stored == lastCanonicalEncoding;
  }

  /** See {@link ValueWriter#canonically}. The bytes last until the next state is written. */
  public ByteSlice canonicalForm(Entity entity) {
    stateWriter
        .begin(stateBytes.clear(), ObjectVisitor.PLAIN, Long.MAX_VALUE)
        .canonically()
        .writeState(entity);
    return ByteSlice.of(stateBytes);
  }

  /** Unlike the measurements that enforce the limit on size, it changes no mark and no bound. */
  public long measure(Entity entity) {
    stateWriter.begin(stateBytes.clear(), ObjectVisitor.PLAIN, Long.MAX_VALUE);
    try {
      borrows.allowingOutdatedReads(() -> stateWriter.writeState(entity));
    } catch (Unencodable _) {
      // It is in the middle of a change, and will be checked when control leaves it.
    }
    stateWriter.end();
    context.traversals.add(stateWriter.sizeBytes());
    return stateWriter.sizeBytes();
  }

  /** Roughly what this visit has added to entities, which need not be what it has allocated. */
  public long grownBytes() {
    return accounting.grownBytes();
  }

  /** Of the entity that was last encoded or decoded. */
  public long lastHeapBytes() {
    return lastHeapBytes;
  }

  /** By identity, every object and array that the entity's state holds. It walks all of that. */
  public Set<Object> partsOf(Entity entity) {
    return newSearch().ofState(entity);
  }

  Parts newSearch() {
    return new Parts(context, stateWriter, stateBytes);
  }

  /**
   * Replaces the entity's state by an equal one, in which the objects that share one of those names
   * are a single object that is not frozen. No frame may be left that refers to the old state.
   *
   * <p>It aborts if the state does not read back. That happens in a speculative run, which sees
   * what others have stored before they aborted, or under the same names because they have the same
   * ID.
   */
  void rebuild(CompiledEntity entity, LongPredicate thaws) {
    byte[] earlierForm = entity.batonEarlierForm;
    try {
      stateWriter.begin(stateBytes.clear(), ObjectVisitor.PLAIN, Long.MAX_VALUE).writeState(entity);
      context.traversals.add(stateWriter.sizeBytes());
      entity.saveFields(journal);
      entity.lowerSizeBound(journal, stateWriter.sizeBytes());
      new ValueReader(codecs, context.stubs)
          .thawing(thaws)
          .readState(entity, stateBytes.toByteArray());
    } catch (RuntimeException problem) {
      throw context.meter.unsupported(entity + " would hold a state that cannot be read back");
    } finally {
      entity.batonEarlierForm = earlierForm; // It has no journal entry.
    }
  }

  /**
   * Gives a stub its stored state. It journals nothing, and charges nothing for the migrations that
   * it may have run.
   */
  public void decode(Entity stub, byte[] state) {
    isMigrated = false;
    try {
      read(stub, state);
    } catch (MigrationDue _) {
      decodeMigrated((CompiledEntity) stub, state);
      return;
    }
    if (context.awaitsMove(stub)) {
      decodeMigrated((CompiledEntity) stub, state);
    }
  }

  private void decodeMigrated(CompiledEntity stub, byte[] state) {
    byte[] migrated = context.migrate(stub, state, census);
    stateReader.countIn(null);
    try {
      read(stub, migrated);
    } finally {
      stateReader.countIn(census);
    }
    stub.batonEarlierForm = state;
    isMigrated = true;
  }

  private void read(Entity stub, byte[] state) {
    try {
      stateReader.readState(stub, state);
    } catch (RuntimeException problem) {
      // Or else the reader would keep all that it has made, which may be most of the heap.
      var _ = stateReader.begin(new ByteReader(state), MarkWord.IN_STATE);
      throw problem;
    }
    if (!context.isLegacy()) {
      stateReader.identifyLocks(stub, state);
    }
    lastHeapBytes = stateReader.heapBytes();
    if (stub instanceof CompiledEntity entity
        && entity.batonSizeBound == CompiledEntity.UNKNOWN_SIZE) {
      measureMigrated(entity);
    }
  }

  /** Or else it would pass for too large until its next addition, which may never come. */
  private void measureMigrated(CompiledEntity entity) {
    try {
      stateWriter.begin(stateBytes.clear(), ObjectVisitor.PLAIN, Long.MAX_VALUE).writeState(entity);
      entity.batonSizeBound = stateWriter.sizeBytes();
      lastHeapBytes = Math.max(lastHeapBytes, stateWriter.heapBytes());
    } catch (Unencodable _) {
      // Its size stays unknown, and so no request may use it.
    }
  }

  /** See {@link ValueReader#checkGrowthWith}. */
  public void checkDecodedGrowthWith(Runnable before, Runnable after) {
    stateReader.checkGrowthWith(before, after);
  }

  /** Has that census count the states that are decoded from now on. */
  public void countDecodedIn(KindCensus census) {
    this.census = census;
    stateReader.countIn(census);
  }

  /** Whether the state that was last decoded held a field that is gone, or needed a migration. */
  public boolean hasDecodedDroppedValues() {
    return isMigrated || stateReader.hasDropped();
  }

  /**
   * Whether the value is immutable and has no identity, so that the receiver can have it without a
   * copy. A large one is charged for all the same, since it must be written into a message if the
   * call is remote.
   */
  private boolean passesAsValue(Object value) {
    boolean copiesViews = context.compiler().isAtLeast(CompilerRelease.V0_3_1);
    long sizeBound = Sizes.ofPlainValue(value, copiesViews ? Sizes.WITHOUT_VIEWS : 0);
    if (sizeBound > LARGEST_UNCHARGED_BOUND && sizeBound < Sizes.UNKNOWN) {
      context.meter.spendTicks(sizeBound / BOUND_BYTES_PER_TICK);
    }
    // A reference passes whatever the limit, since a local call does not transfer it at all.
    return value instanceof Entity
        || (sizeBound < Sizes.UNKNOWN && sizeBound <= context.meter.limits().valueBytes());
  }

  private Object[] transfer(Object[] values, Entity sender, boolean isResult) {
    try {
      transfer.replaceByCopies(values, (CompiledEntity) sender, isResult);
      return values;
    } catch (Unencodable problem) {
      throw abort(problem, "a value passed between entities holds");
    }
  }

  private Abort abort(Unencodable problem, String what) {
    return problem.isTooLarge()
        ? context.meter.limitExceeded(what + " too much: " + problem.getMessage())
        : context.meter.unsupported(
            what + " a " + problem.getMessage() + ", which cannot be stored or sent");
  }
}
