package baton.simulator.cluster;

import baton.engine.cluster.port.ProgramLoader;
import baton.review.StoredState;
import baton.review.upgrade.AcceptedLosses;
import baton.review.upgrade.LargeInitialValues;
import baton.review.upgrade.Review;
import baton.review.upgrade.SearchPlan;
import baton.steps.program.Program;
import baton.steps.release.CompilerRelease;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/** Stands in for jars, so that no seed pays for loading classes. A release's code is its number. */
record SimulatedReleases(List<Program> programs, Runnable onComparison, Runnable onLoad)
    implements ProgramLoader {
  static final byte[] INCOMPATIBLE = {0, 0};
  private static final int LONGEST_PLAIN_CODE = 4;

  SimulatedReleases(List<Program> programs) {
    this(programs, () -> {});
  }

  SimulatedReleases(List<Program> programs, Runnable onComparison) {
    this(programs, onComparison, () -> {});
  }

  SimulatedReleases withOnLoad(Runnable observer) {
    return new SimulatedReleases(programs, onComparison, observer);
  }

  static byte[] codeOf(int release) {
    return new byte[] {(byte) release};
  }

  /** Code that can read what any release stored but that one. */
  static byte[] stranding(int release) {
    return new byte[] {0, 1, (byte) release};
  }

  /** Code that can read what any release stored, so long as no kind has been stored at all. */
  static byte[] needingNoKinds(int release) {
    return new byte[] {(byte) release, 2, 2, 2};
  }

  /** Code that is safe only if no entity holds the kind 0 outside its dropped fields. */
  static byte[] droppingAKind(int release) {
    return new byte[] {(byte) release, 3, 3, 3};
  }

  /** Code whose review covers every earlier version. The release must be an even one. */
  static byte[] withASchema(int release) {
    return new byte[] {(byte) release, 4, 4, 4};
  }

  /** Code that is longer than any of those has its {@link SearchPlan} after the first byte. */
  @Override
  public Program load(byte[] code) {
    onLoad.run();
    Program program = programs.get(code[0]);
    if (code.length <= LONGEST_PLAIN_CODE) {
      return program;
    }
    byte[] dropped = Arrays.copyOfRange(code, 1, code.length);
    return (Program)
        Proxy.newProxyInstance(
            Program.class.getClassLoader(),
            new Class<?>[] {Program.class},
            (_, method, arguments) ->
                method.getName().equals("resource") && arguments[0].equals(SearchPlan.RESOURCE)
                    ? Objects.requireNonNullElse(program.resource(SearchPlan.RESOURCE), dropped)
                    : method.invoke(program, arguments));
  }

  /** Simulated programs have no runs. */
  @Override
  public Set<String> waitsDroppedFor(byte[] deployedCode) {
    return Set.of();
  }

  @Override
  public boolean isOfEarlierCompiler(byte[] code) {
    return programs.get(code[0]).compiler() != CompilerRelease.NEWEST;
  }

  @Override
  public int versionsCoveredBy(byte[] nextCode) {
    return Arrays.equals(nextCode, withASchema(nextCode[0])) ? Integer.MAX_VALUE : 1;
  }

  @Override
  public Function<byte[], List<String>> obstaclesTo(byte[] nextCode, BitSet storedKinds) {
    return earlierCode -> obstacles(earlierCode, nextCode, storedKinds);
  }

  private List<String> obstacles(byte[] earlierCode, byte[] nextCode, BitSet storedKinds) {
    onComparison.run();
    boolean strands =
        Arrays.equals(nextCode, INCOMPATIBLE)
            || Arrays.equals(nextCode, stranding(earlierCode[0]))
            || (Arrays.equals(nextCode, needingNoKinds(nextCode[0])) && !storedKinds.isEmpty());
    return strands ? List.of("It would strand stored data.") : List.of();
  }

  /** Every other release is amended, as a jar is that takes over a dictionary. */
  @Override
  public Review review(
      byte[] presentCode,
      byte[] nextCode,
      BitSet storedKinds,
      StoredState state,
      AcceptedLosses consent) {
    if (isOfEarlierCompiler(nextCode)) {
      return new Review(
          List.of(), List.of("An earlier compiler made it."), nextCode, SearchPlan.NONE);
    } else if (Arrays.equals(nextCode, droppingAKind(nextCode[0]))) {
      SearchPlan dropped = new SearchPlan(new TreeMap<>(Map.of(0, "Note")), List.of(), Set.of());
      byte[] bytes = dropped.toBytes();
      byte[] logged = ByteBuffer.allocate(1 + bytes.length).put(nextCode[0]).put(bytes).array();
      return new Review(List.of(), List.of(), logged, dropped);
    }
    byte[] logged = nextCode[0] % 2 == 0 ? nextCode : new byte[] {nextCode[0], presentCode[0]};
    return new Review(
        List.of(), obstacles(presentCode, nextCode, storedKinds), logged, SearchPlan.NONE);
  }

  /** Simulated programs have no collections, and any large initial value is too large. */
  @Override
  public Program.StateCheck newKeyCheck(Program present, Program next) {
    boolean grows = next.resource(LargeInitialValues.RESOURCE) != null;
    return (_, _, _) -> grows ? Optional.of("Too large.") : Optional.empty();
  }
}
