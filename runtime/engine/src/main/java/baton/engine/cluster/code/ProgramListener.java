package baton.engine.cluster.code;

import baton.engine.cluster.control.DeployedCode;
import baton.steps.program.Program;

/** Tells a worker's process which code new calls will run, so that it can parse them for it. */
public interface ProgramListener {
  /** Called before each generation serves, mostly with the same program. It must not block. */
  void programChanged(Program program, DeployedCode code);
}
