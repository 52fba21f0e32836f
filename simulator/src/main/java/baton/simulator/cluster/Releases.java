package baton.simulator.cluster;

import baton.engine.cluster.port.Programs;
import baton.steps.Program;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Stands in for jars, so that no seed pays for loading classes. A release's code is its number. */
record Releases(List<Program> programs) implements Programs {
  static final byte[] INCOMPATIBLE = {0, 0};

  static byte[] codeOf(int release) {
    return new byte[] {(byte) release};
  }

  /** Code that can read what any release stored but that one. */
  static byte[] stranding(int release) {
    return new byte[] {0, 1, (byte) release};
  }

  @Override
  public Program load(byte[] code) {
    return programs.get(code[0]);
  }

  @Override
  public Optional<String> refusal(byte[] earlierCode, byte[] nextCode) {
    boolean strands =
        Arrays.equals(nextCode, INCOMPATIBLE) || Arrays.equals(nextCode, stranding(earlierCode[0]));
    return strands ? Optional.of("It would strand stored data.") : Optional.empty();
  }

  /** Every other release is amended, as a jar is once a deploy has removed a field. */
  @Override
  public byte[] successor(byte[] presentCode, byte[] nextCode) {
    return nextCode[0] % 2 == 0 ? nextCode : new byte[] {nextCode[0], presentCode[0]};
  }
}
