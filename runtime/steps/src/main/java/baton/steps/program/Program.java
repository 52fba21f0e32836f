package baton.steps.program;

import baton.abi.EntityType;
import baton.steps.Host;
import baton.steps.Runner;
import baton.steps.calls.Catalogue;
import baton.steps.calls.HiddenIndex;
import baton.steps.release.CompilerRelease;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** A compiled application, loaded and ready to run. Safe to share between threads. */
public interface Program {
  /** Turns stored forms into JSON, for one thread. Making one costs as much as several entities. */
  interface StateWriter {
    String json(EntityType type, String key, byte[] state);
  }

  /** Looks into stored forms, for one thread. */
  interface StateTest {
    boolean test(String typeName, String key, byte[] state);
  }

  /** The concrete entity classes, each at the index of its number. */
  List<EntityType> entityTypes();

  /** Those of the {@link #entityTypes} that the application declares, which users may see. */
  default List<EntityType> declaredTypes() {
    return entityTypes().stream().filter(type -> !HiddenIndex.isNode(type.name())).toList();
  }

  /** The application's classes, initialised. A program written by hand for a test has none. */
  default List<Class<?>> classes() {
    return List.of();
  }

  /** The class of one of the {@link #entityTypes} of a compiled application. */
  default Class<?> classOf(EntityType type) {
    throw new UnsupportedOperationException("this program has no classes");
  }

  Runner newRunner(Host host);

  /** Whether the reply to an abort has a stack trace, as under {@code baton dev}. */
  default boolean isTracing() {
    return false;
  }

  /** Whether it must be compiled again before it is deployed. */
  default boolean isOfEarlierCompiler() {
    return false;
  }

  /**
   * Whether the compiler of 0.2 made it. It may then replay and decode, but must run no new call.
   */
  default boolean isOutdated() {
    return compiler() == CompilerRelease.V0_2;
  }

  default CompilerRelease compiler() {
    return CompilerRelease.NEWEST;
  }

  /** The workflows that clients may call. A program written by hand for a test has none. */
  default Catalogue catalogue() {
    return Catalogue.of(List.of(), List.of());
  }

  /** The class and method of a logged call, for metrics. */
  default String workflowOf(byte[] call) {
    return "unknown";
  }

  /**
   * Whether an earlier version logged the calls of this read's workflow, and kept their replies.
   */
  default boolean wasOnceLogged(byte[] read) {
    return false;
  }

  /** An entity's stored form as JSON, for people to read. Any thread may call it. */
  default String stateJson(EntityType type, String key, byte[] state) {
    return "{}";
  }

  /** Like {@link #stateJson}, but for programs to read, so long collections are not cut short. */
  default StateWriter newStateWriter() {
    return this::stateJson;
  }

  /** Whether any deploy up to this version has dropped a wait. */
  default boolean hasDroppedWaits() {
    return false;
  }

  /** Finds the runs at a wait that this version no longer has, which it shows as cancelled. */
  default StateTest newDroppedWaitTest() {
    return (_, _, _) -> false;
  }

  /**
   * Whether a deploy has left entities to be stored anew, in a cluster that has stored those kinds.
   * They are among those that {@link #newDroppedValueTest} finds.
   */
  default boolean awaitsSweep(BitSet storedKinds) {
    return false;
  }

  /** Says that a committed snapshot has them all. The {@link #storedKinds} then record that. */
  default void noteSwept() {}

  /**
   * Finds the stored forms that hold a dropped field or wait, or await a migration. Empty if none
   * can.
   */
  default Optional<StateTest> newDroppedValueTest() {
    return Optional.empty();
  }

  /**
   * Finds the stored forms with a pending effect whose body holds a dropped field. A body never
   * changes, so only the effect's answer removes that.
   */
  default StateTest newDroppedComponentTest() {
    return (_, _, _) -> false;
  }

  /** Finds the nodes of indexes that have children, and so fences. */
  default StateTest newInnerNodeTest() {
    return (_, _, _) -> false;
  }

  /**
   * Where a run waits.
   *
   * @param version of its {@code run()}: that of kept code, or {@link #CURRENT}
   */
  record Place(String at, String version) {
    public static final String CURRENT = "current";
  }

  /** For one thread. It gives the place of a stored run, or nothing if it is not waiting. */
  interface WaitReader {
    Optional<Place> waitOf(String typeName, String key, byte[] state);
  }

  default WaitReader newWaitReader() {
    return (_, _, _) -> Optional.empty();
  }

  /** For one thread. It throws if it cannot decode the state. */
  interface KindReader {
    BitSet kindsIn(String typeName, String key, byte[] state);
  }

  /** Finds which of the {@link #storedKinds} a stored form holds outside its dropped fields. */
  default KindReader newLiveKindReader() {
    return (_, _, _) -> new BitSet();
  }

  /** Gives the obstacle to a deploy that a stored form holds, if any. For one thread. */
  interface StateCheck {
    Optional<String> obstacleIn(String typeName, String key, byte[] state);
  }

  /**
   * The classes and constants that this program's runners have encoded into stored forms so far,
   * and the hash codes that have escaped, by numbers that later versions keep. Any thread may call
   * it.
   */
  default BitSet storedKinds() {
    return new BitSet();
  }

  /**
   * The same classes, and so the same machine code, for state that will be thrown away. What its
   * runners store does not show in this program's {@link #storedKinds}.
   */
  default Program forScratchState() {
    return this;
  }

  /** The bytes of an entry of the compiled jar, or null if there is none. */
  default byte[] resource(String name) {
    return null;
  }

  /**
   * For tests that look into decoded entities, which may call the application's metered methods.
   */
  default <T> T inspect(Supplier<T> work) {
    return work.get();
  }
}
