package baton.server.worker;

import baton.engine.cluster.port.Programs;
import baton.steps.Program;
import baton.steps.run.Compatibility;
import java.util.Optional;

/** Loads compiled applications into this process. */
final class LoadedPrograms implements Programs {
  @Override
  public Program load(byte[] code) {
    return Boolean.getBoolean("baton.trace")
        ? baton.steps.run.Programs.loadTracing(code)
        : baton.steps.run.Programs.load(code);
  }

  @Override
  public Optional<String> refusal(byte[] earlierCode, byte[] nextCode) {
    var reasons = Compatibility.check(earlierCode, nextCode);
    return reasons.isEmpty() ? Optional.empty() : Optional.of(String.join("\n", reasons));
  }

  @Override
  public byte[] successor(byte[] presentCode, byte[] nextCode) {
    return Compatibility.successor(presentCode, nextCode);
  }
}
