package baton.server.worker;

import baton.engine.cluster.port.Programs;
import baton.steps.Program;
import java.util.Optional;

/** Loads compiled applications into this process. */
final class LoadedPrograms implements Programs {
  @Override
  public Program load(byte[] code) {
    throw new UnsupportedOperationException("The program loader has not been written yet.");
  }

  @Override
  public Optional<String> refusal(byte[] presentCode, byte[] nextCode) {
    return Optional.empty();
  }
}
