package baton.engine.cluster.port;

import baton.steps.Program;
import java.util.Optional;

/** Turns the bytes of a compiled application into something that runs. Only jobs call it. */
public interface Programs {
  /** Throws, with a message for the operator, if this process cannot run that code. */
  Program load(byte[] code);

  /**
   * Why the next code must not run, if it would strand what the earlier code stored. Throws as
   * {@link #load} does.
   */
  Optional<String> refusal(byte[] earlierCode, byte[] nextCode);

  /** What to log in place of code that was not refused. It may say what deploys have removed. */
  byte[] successor(byte[] presentCode, byte[] nextCode);
}
