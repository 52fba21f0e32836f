package baton.server.http.exchange;

/** Who may use a route. */
public enum Audience {
  ANYONE,
  CALLERS,
  OPERATORS,
  CALLERS_AND_OPERATORS,
  MONITORS_AND_OPERATORS
}
