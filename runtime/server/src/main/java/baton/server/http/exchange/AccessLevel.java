package baton.server.http.exchange;

/** Who may use a route. */
public enum AccessLevel {
  ANYONE,
  CALLERS,
  /** Also signed-in users, so the route must name IDs by {@link HttpExchange#storedId}. */
  USERS_AND_CALLERS,
  /** Likewise. */
  USERS_CALLERS_AND_OPERATORS,
  OPERATORS,
  MONITORS_AND_OPERATORS,
  FEED_READERS_AND_OPERATORS
}
