package baton.server.http.exchange;

/** Who may use a route. */
public enum AccessLevel {
  ANYONE,
  CALLERS,
  OPERATORS,
  CALLERS_AND_OPERATORS,
  MONITORS_AND_OPERATORS,
  FEED_READERS_AND_OPERATORS
}
