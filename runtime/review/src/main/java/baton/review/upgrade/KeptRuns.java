package baton.review.upgrade;

import baton.abi.CompiledWait;
import baton.abi.codec.CodecTable;
import baton.abi.codec.StoredClasses;
import baton.abi.codec.StoredTypes;
import baton.abi.codec.TypeDictionary;
import baton.abi.jar.JarLoader;
import baton.abi.run.CompiledProgram;
import baton.review.upgrade.CodeGraph.Ref;
import baton.steps.calls.HiddenRun;
import baton.steps.calls.RunVersions;
import baton.steps.calls.WaitName;
import baton.steps.program.Program;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * Decides which earlier versions of {@code run()} the next jar must have, and has them linked in.
 *
 * <p>No run enters a kept version, so one that the state no longer needs can go. The running
 * version gains runs until the switch, so it is kept whether or not any waits in it. Only if that
 * fails are its empty waits left out, and the deploy's search then makes sure that they stay empty.
 */
public final class KeptRuns {
  private final CompiledProgram present;
  private final StoredTypes stored;
  private final BitSet storedKinds;
  private final Supplier<BitSet> kindsInUse;
  private final List<MeaningChange> changes;
  private final AcceptedLosses consent;

  /** The stored classes of the code that waits, which the given jar lacks. */
  private final List<Class<?>> missing;

  private List<Class<?>> needed;
  private RunLinker.Linked linked;
  private JarLoader next;

  /**
   * @param kindsInUse gives those of the stored kinds that any entity holds now. It may read all of
   *     the state, so it is asked only if the answer matters.
   */
  public KeptRuns(
      byte[] presentJar,
      CompiledProgram present,
      byte[] newJar,
      BitSet storedKinds,
      Supplier<BitSet> kindsInUse,
      List<MeaningChange> changes,
      AcceptedLosses consent) {
    this.present = present;
    this.storedKinds = storedKinds;
    this.kindsInUse = kindsInUse;
    this.changes = changes;
    this.consent = consent;
    stored = new StoredTypes(present.codecs(), storedKinds);
    next = new JarLoader(newJar);
    missing =
        stored.classes().stream()
            .filter(type -> isOfWaitingCode(type) && stored.hasInstances(type) && isAbsent(type))
            .filter(type -> !isDroppedByFlag(type))
            .toList();
    link(
        presentJar,
        newJar,
        missing.stream().filter(type -> !isKept(type) || isInUse(type)).toList());
    if (!linked.obstacles().isEmpty() && !needed.stream().allMatch(this::isInUse)) {
      link(presentJar, newJar, needed.stream().filter(this::isInUse).toList());
    }
  }

  /** The kinds for which {@code kindsInUse} is asked. */
  public static BitSet kindsOfWaitingCode(Program program, BitSet storedKinds) {
    StoredTypes stored = new StoredTypes(((CompiledProgram) program).codecs(), storedKinds);
    BitSet kinds = new BitSet();
    stored.classes().stream()
        .filter(KeptRuns::isOfWaitingCode)
        .map(stored::layoutsOf)
        .forEach(kinds::or);
    return kinds;
  }

  /** Before 0.4.0, a lambda's name did not say that it was in a {@code run()} that waits. */
  private static boolean isOfWaitingCode(Class<?> type) {
    return StoredWaits.isWait(type)
        || RunVersions.isMarked(type.getName())
        || (type.getName().contains("$$Lambda$") && HiddenRun.isRun(hostOf(type)));
  }

  private static Class<?> hostOf(Class<?> lambda) {
    try {
      return Class.forName(
          lambda.getName().split("\\$\\$Lambda")[0], false, lambda.getClassLoader());
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException("a jar has the host of each of its lambdas", e);
    }
  }

  private void link(byte[] presentJar, byte[] newJar, List<Class<?>> classes) {
    needed = classes;
    SortedMap<String, Integer> names = new TreeMap<>();
    classes.forEach(
        type -> names.put(type.getName(), newestMigrationBefore(type, present.codecs())));
    linked =
        classes.isEmpty()
            ? new RunLinker.Linked(newJar, List.of())
            : RunLinker.find().link(presentJar, newJar, names, changes, consent);
    if (!classes.isEmpty() && linked.jar() != null) {
      next = new JarLoader(linked.jar());
    }
  }

  /**
   * A migration is only for code that was first deployed before it. Otherwise one that is deleted,
   * and comes back with an earlier jar, would be applied to the runs that began after it.
   */
  static int newestMigrationBefore(Class<?> type, CodecTable version) {
    List<String> deployed = version.dictionary().classNames();
    return deployed.subList(0, deployed.indexOf(type.getName()) + 1).stream()
        .flatMap(name -> WaitName.ofClass(name).stream())
        .filter(
            wait -> StoredWaits.isWait(type) && wait.run().equals(StoredWaits.nameOf(type).run()))
        .mapToInt(wait -> RunVersions.migrationIn(wait.version()))
        .max()
        .orElse(0);
  }

  private boolean isAbsent(Class<?> type) {
    return next.entry(type.getName().replace('.', '/') + ".class") == null;
  }

  private boolean isDroppedByFlag(Class<?> type) {
    return WaitName.ofClass(type.getName())
        .filter(wait -> consent.droppedWaits().contains(wait.toString()))
        .isPresent();
  }

  private boolean isKept(Class<?> type) {
    return type.getAnnotation(CompiledWait.class) instanceof CompiledWait wait
        ? wait.isKept()
        : present.resource(RunVersions.resourceOf(RunVersions.of(type.getName()))) != null;
  }

  private boolean isInUse(Class<?> type) {
    return stored.layoutsOf(type).intersects(kindsInUse.get());
  }

  /** Why no jar could be linked. Nothing else may be asked unless it is empty. */
  public List<String> obstaclesToLinking() {
    return linked.obstacles();
  }

  public boolean hasLinked() {
    return !needed.isEmpty();
  }

  /** The given jar with the kept code. */
  public JarLoader jar() {
    return next;
  }

  /** The stored classes that no entity holds any more, and that the next version is without. */
  private List<Class<?>> ended() {
    return missing.stream().filter(type -> !needed.contains(type) && isAbsent(type)).toList();
  }

  /**
   * The stored kinds, as the rest of the review is to see them. A wait that has ended stays among
   * them, since it explains how the classes of its variables came to be stored.
   */
  public BitSet storedKinds() {
    BitSet kinds = (BitSet) storedKinds.clone();
    ended().stream()
        .filter(type -> !StoredWaits.isWait(type))
        .map(stored::layoutsOf)
        .forEach(kinds::andNot);
    return kinds;
  }

  /**
   * The dictionary for the next version to start from. In it, whatever was stored at a dropped wait
   * reads as a wait without a name, which makes its run a cancelled one. So a deploy need not find
   * those runs, and a later wait of that name starts afresh. A wait that has ended reads so too,
   * since the log may still have forms that were overwritten.
   */
  public TypeDictionary dictionary() {
    TypeDictionary dictionary = present.codecs().dictionary();
    List<Class<?>> ended = ended();
    for (Class<?> type : present.codecs().classes()) {
      if (StoredWaits.isWait(type)) {
        // Before 0.4.0 a wait could be renamed, and so have several names.
        dictionary =
            dictionary.withLayoutsReadAs(
                isDroppedByFlag(type) || ended.contains(type)
                    ? HiddenRun.WAIT_CLASS
                    : type.getName(),
                StoredClasses.namesOf(type)::contains);
      }
    }
    return dictionary;
  }

  /** Whether the linked code has a migration for a wait at which runs may be stored. */
  public boolean movesAny(CodecTable linkedCode) {
    return missing.stream().anyMatch(type -> isMovedBy(linkedCode, type));
  }

  /**
   * A wait that is empty now may gain a run until the switch. Only one that the running code moves
   * cannot, since a run leaves that as it arrives.
   */
  private boolean isMovedBy(CodecTable linkedCode, Class<?> type) {
    return HiddenRun.isMovedWait(linkedCode.classNamed(type.getName()))
        && (needed.contains(type) || !HiddenRun.isMovedWait(type));
  }

  /**
   * That plan, which also tries the migrations, and finds a run that has reached an empty wait of
   * the running version.
   */
  public SearchPlan guarding(SearchPlan plan, CodecTable linkedCode) {
    SortedMap<Integer, String> kinds = new TreeMap<>(plan.droppedKinds());
    for (Class<?> type : ended()) {
      if (!isKept(type) || !StoredWaits.isWait(type)) {
        stored.layoutsOf(type).stream().forEach(kind -> kinds.put(kind, type.getName()));
      }
    }
    List<Ref> searched = new ArrayList<>(plan.changedCallbacks());
    if (movesAny(linkedCode)) {
      searched.add(new Ref(CodeGraph.Kind.CODE, HiddenRun.WAIT_CLASS));
    }
    return plan.with(kinds, searched);
  }

  /** The last deploy may be repeated, so a wait that it has dropped counts as known. */
  public List<String> obstacles(LastDeploy last) {
    List<String> obstacles = new ArrayList<>();
    Set<String> unknown = new TreeSet<>(consent.droppedWaits());
    unknown.removeAll(last.droppedWaits());
    present
        .codecs()
        .classes()
        .forEach(
            type ->
                WaitName.ofClass(type.getName())
                    .ifPresent(wait -> unknown.remove(wait.toString())));
    for (String name : unknown) {
      obstacles.add(
          "--drop-wait names %s, but the running code has no such wait. Correct the name, or leave the flag out if that wait has been dropped already."
              .formatted(name));
    }
    for (Class<?> type : stored.classes()) {
      if (StoredWaits.isOfWaitingCode(type)
          && stored.hasInstances(type)
          && isAbsent(type)
          && !isDroppedByFlag(type)
          && !ended().contains(type)) {
        obstacles.add(
            "%s is stored, and its code cannot be kept. Keep the class of its run where it was, with its name and its superclasses."
                .formatted(
                    WaitName.ofClass(type.getName())
                        .map(wait -> "The wait " + wait)
                        .orElse(type.getName())));
      }
    }
    return obstacles;
  }

  /** A sentence for each stored wait whose runs do not simply go on in the present code. */
  public List<String> sentences(CodecTable reviewed) {
    Set<String> sentences = new TreeSet<>();
    for (Class<?> type : stored.classes()) {
      if (StoredWaits.isWait(type)) {
        WaitName wait = StoredWaits.nameOf(type);
        String version = RunVersions.display(wait.version());
        if (isDroppedByFlag(type)) {
          sentences.add(
              "Drops the wait %s, and cancels every run that is stored there.".formatted(wait));
        } else if (isMovedBy(reviewed, type) && !HiddenRun.isMovedWait(type)) {
          sentences.add(
              "Moves the runs at %s from version %s to the new code.".formatted(wait, version));
        } else if (missing.contains(type) && !isAbsent(type)) {
          sentences.add(
              "Keeps version %s of %s.run() if any run waits in it."
                  .formatted(version, wait.run()));
        }
      }
    }
    return List.copyOf(sentences);
  }

  /** A sentence for each version that goes. A preview reads no state, so it cannot know these. */
  public List<String> endedVersions() {
    return ended().stream()
        .filter(StoredWaits::isWait)
        .map(StoredWaits::nameOf)
        .filter(
            wait ->
                needed.stream()
                    .noneMatch(type -> RunVersions.of(type.getName()).equals(wait.version())))
        .map(
            wait ->
                "Drops version %s of %s.run(), in which no run waits."
                    .formatted(RunVersions.display(wait.version()), wait.run()))
        .distinct()
        .toList();
  }
}
