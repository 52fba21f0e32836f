package baton.server.http.exchange;

/** Who may use a route. */
public enum AccessLevel {
  ANYONE,
  CALLERS,
  OPERATORS,
  CALLERS_AND_OPERATORS,
  MONITORS_AND_OPERATORS
}
