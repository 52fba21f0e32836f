package baton.abi.run;

import baton.abi.codec.StubFactory;
import baton.abi.jar.ProgramIndex;

/** The generated class through which the runtime reaches a program without reflection. */
public interface Steps extends StubFactory {
  String CLASS_NAME = "baton.generated.ProgramSteps";

  /** An empty {@link Frame} of that site. */
  Object newFrame(int site);

  /**
   * Calls a method from {@link ProgramIndex#workflows}. The target, if any, is the first argument.
   */
  Object invoke(int workflow, Object[] arguments);
}
