package baton.server.worker;

import baton.abi.jar.CompilerVersion;
import baton.abi.jar.JarLoader;
import baton.engine.cluster.port.ProgramLoader;
import baton.review.Compatibility;
import baton.review.StoredState;
import baton.review.upgrade.AcceptedLosses;
import baton.review.upgrade.LastDeploy;
import baton.review.upgrade.Review;
import baton.review.upgrade.StoredFormCheck;
import baton.steps.Limits;
import baton.steps.program.Program;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Loads compiled applications into this process. */
class LoadedPrograms implements ProgramLoader {
  private final Limits limits;

  LoadedPrograms(Limits limits) {
    this.limits = limits;
  }

  /** Gives that program for any code. */
  static ProgramLoader always(Program program) {
    return new LoadedPrograms(Limits.DEFAULT) {
      @Override
      public Program load(byte[] code) {
        return program;
      }
    };
  }

  @Override
  public Program load(byte[] code) {
    return Boolean.getBoolean("baton.trace")
        ? baton.steps.run.Programs.loadTracing(code)
        : baton.steps.run.Programs.load(code);
  }

  @Override
  public boolean isOfEarlierCompiler(byte[] code) {
    return CompilerVersion.isEarlier(new JarLoader(code));
  }

  @Override
  public boolean isMigrating(byte[] deployedCode, BitSet storedKinds) {
    return Compatibility.isMigrating(new JarLoader(deployedCode), storedKinds);
  }

  @Override
  public Set<String> waitsDroppedFor(byte[] deployedCode) {
    return LastDeploy.fromBytes(new JarLoader(deployedCode).entry(LastDeploy.RESOURCE))
        .droppedWaits();
  }

  @Override
  public int versionsCoveredBy(byte[] nextCode) {
    return Compatibility.versionsCoveredBy(nextCode);
  }

  @Override
  public Function<byte[], List<String>> obstaclesTo(byte[] nextCode, BitSet storedKinds) {
    Program next = load(nextCode);
    return earlierCode -> Compatibility.checkEarlier(load(earlierCode), next);
  }

  @Override
  public Review review(
      byte[] presentCode,
      byte[] nextCode,
      BitSet storedKinds,
      StoredState state,
      AcceptedLosses consent) {
    JarLoader.requireRoomToDeploy(nextCode);
    return Compatibility.review(presentCode, nextCode, storedKinds, state, limits, consent);
  }

  @Override
  public Program.StateCheck newKeyCheck(Program present, Program next) {
    return new StoredFormCheck(present, next, limits);
  }
}
