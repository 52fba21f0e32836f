package baton.server.http;

import baton.server.http.exchange.AccessLevel;
import baton.server.http.exchange.Refusal;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.List;

/**
 * The bearer tokens that a worker accepts. A call token cannot inspect or deploy, an admin token
 * cannot call, and a monitor token can only read the metrics. Each kind may have several, so that
 * one can be replaced without a gap.
 */
public final class Tokens {
  public static final Tokens NONE = new Tokens(List.of(), List.of(), List.of());

  private static final String SCHEME = "Bearer ";

  private final List<byte[]> callTokens;
  private final List<byte[]> adminTokens;
  private final List<byte[]> monitorTokens;

  public Tokens(List<String> callTokens, List<String> adminTokens, List<String> monitorTokens) {
    this.callTokens = callTokens.stream().map(Tokens::bytes).toList();
    this.adminTokens = adminTokens.stream().map(Tokens::bytes).toList();
    this.monitorTokens = monitorTokens.stream().map(Tokens::bytes).toList();
  }

  public boolean guardsCalls() {
    return !callTokens.isEmpty();
  }

  /**
   * Throws a 401 or a 403 unless the Authorization header, which may be null, is good enough.
   *
   * @return false if the request is allowed only because this worker asks for no token there
   */
  boolean authenticate(AccessLevel accessLevel, String header) {
    boolean isBearer = header != null && header.regionMatches(true, 0, SCHEME, 0, SCHEME.length());
    byte[] given = bytes(isBearer ? header.substring(SCHEME.length()).strip() : "");
    boolean isCaller = isAmong(given, callTokens);
    boolean isOperator = isAmong(given, adminTokens);
    boolean isMonitor = isAmong(given, monitorTokens);
    boolean hasRight =
        switch (accessLevel) {
          case ANYONE -> true;
          case CALLERS -> isCaller;
          case OPERATORS -> isOperator;
          case CALLERS_AND_OPERATORS -> isCaller || isOperator;
          case MONITORS_AND_OPERATORS -> isMonitor || isOperator;
        };
    if (hasRight || !guards(accessLevel)) {
      return hasRight;
    }
    if (isCaller || isOperator || isMonitor) {
      throw new Refusal(Refusal.Kind.FORBIDDEN, "this needs " + neededBy(accessLevel));
    }
    String problem = isBearer ? "the token is wrong" : "send 'Authorization: Bearer TOKEN'";
    throw new Refusal(Refusal.Kind.UNAUTHORIZED, problem);
  }

  private boolean guards(AccessLevel accessLevel) {
    return switch (accessLevel) {
      case ANYONE -> false;
      case CALLERS, CALLERS_AND_OPERATORS -> guardsCalls();
      case OPERATORS, MONITORS_AND_OPERATORS ->
          guardsCalls() || !adminTokens.isEmpty() || !monitorTokens.isEmpty();
    };
  }

  private static String neededBy(AccessLevel accessLevel) {
    return switch (accessLevel) {
      case OPERATORS -> "an admin token";
      case MONITORS_AND_OPERATORS -> "a monitor token or an admin token";
      case ANYONE, CALLERS, CALLERS_AND_OPERATORS -> "a call token";
    };
  }

  /** The time taken says nothing about how much of a token was right. */
  private static boolean isAmong(byte[] given, List<byte[]> tokens) {
    boolean found = false;
    for (byte[] token : tokens) {
      found |= MessageDigest.isEqual(given, token);
    }
    return found;
  }

  private static byte[] bytes(String token) {
    return token.getBytes(StandardCharsets.UTF_8);
  }
}
