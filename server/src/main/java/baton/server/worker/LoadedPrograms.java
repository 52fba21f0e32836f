package baton.server.worker;

import baton.engine.cluster.port.Programs;
import baton.steps.Program;
import baton.steps.run.Compatibility;
import baton.steps.upgrade.Consent;
import baton.steps.upgrade.Review;
import java.util.BitSet;
import java.util.List;

/** Loads compiled applications into this process. */
final class LoadedPrograms implements Programs {
  @Override
  public Program load(byte[] code) {
    return Boolean.getBoolean("baton.trace")
        ? baton.steps.run.Programs.loadTracing(code)
        : baton.steps.run.Programs.load(code);
  }

  @Override
  public List<String> obstacles(byte[] earlierCode, byte[] nextCode, BitSet storedKinds) {
    return Compatibility.check(load(earlierCode), load(nextCode), storedKinds);
  }

  @Override
  public Review review(byte[] presentCode, byte[] nextCode, BitSet storedKinds, Consent consent) {
    return Compatibility.review(presentCode, nextCode, storedKinds, consent);
  }
}
