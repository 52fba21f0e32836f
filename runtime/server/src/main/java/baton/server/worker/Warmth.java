package baton.server.worker;

/** How far a worker has rehearsed the code that it runs. */
public enum Warmth {
  /** It does not rehearse, or has not yet had a quiet moment. Real calls may have warmed it. */
  UNREHEARSED,
  REHEARSING,
  WARM
}
