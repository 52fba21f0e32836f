package baton.abi.run;

import baton.abi.jar.ProgramIndex;

/**
 * What is left to do of one method after a remote call: the values that it needs, and its next
 * step. The compiler makes a subclass for each site, which is a call that may be remote. A
 * continuation is a chain of frames. At a remote call, each frame either <em>travels</em> in the
 * message, or <em>parks</em> on this worker until the answer comes back.
 */
public abstract class Frame {
  static final int ENCODED = 0;
  static final int BOUNDARY = 1;
  static final int GET = 2;
  static final int FIND = 3;
  static final int ENTRY = 4;
  static final int WORKFLOW_CALL = 5;
  static final int TAIL = 6;
  static final int NEVER_SENT = 7;
  public static final int FIRST_COMPILED_SITE = 8;

  /**
   * What {@link #resume} returns if the answer in the {@link Execution} is to be passed on
   * unchanged.
   */
  static final Object SAME_ANSWER = new Object();

  final int site;

  /** The frame that waits for this one's result. */
  Frame caller;

  /** The call depth at which its step runs. */
  int depth;

  protected Frame(int site) {
    this.site = site;
  }

  /** Runs the next step, and returns the method's boxed result unless it suspends again. */
  public abstract Object resume();

  /**
   * Whether a copy of this frame on another worker would behave exactly as this one. If not, it
   * parks, and {@link #write} is never called.
   */
  public boolean canTravel(FrameMobility mobility) {
    return false;
  }

  public void write(FrameWriter out) {}

  public void read(FrameReader in) {}

  /** The key of its source line in {@link ProgramIndex#places}. */
  int place() {
    return site;
  }
}
