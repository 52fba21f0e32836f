package baton.compiler.route;

/** What becomes of a frame when its call turns out to be remote. */
public sealed interface Route {
  /** Nothing is left to do, so there is no frame, and the answer goes to the caller's caller. */
  record Tail() implements Route {}

  /**
   * It goes along in the message, provided that its live objects are small values, and that it does
   * not belong to an entity of one of the classes in the mask, which it may still call.
   */
  record Travels(long reentryMask) implements Route {}

  /** It stays in the heap of its worker, and only a return address travels. */
  record Parks(String reason) implements Route {}

  /** It cannot be split, so it waits on a fiber along with the Java frames beneath it. */
  record Blocks() implements Route {}
}
