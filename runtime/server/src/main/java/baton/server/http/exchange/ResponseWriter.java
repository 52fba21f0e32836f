package baton.server.http.exchange;

/** Where a request's response goes. It is called only on the connection's thread. */
public interface ResponseWriter {
  /** The exchange has its response, which is the last part of the body if any went before. */
  void responded(HttpExchange exchange);

  /** Whether a part would leave now. It would not while anything earlier waits to be written. */
  boolean takesPart(HttpExchange exchange);

  /** Writes a part of the body, after the headers if the exchange has sent no part yet. */
  void writePart(HttpExchange exchange, Response part);
}
