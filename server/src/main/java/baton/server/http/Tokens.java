package baton.server.http;

import baton.server.http.exchange.Audience;
import baton.server.http.exchange.Refusal;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.List;

/**
 * The bearer tokens that a worker accepts. Those for calling give no right to inspect or deploy,
 * nor the other way round. Each kind may have several, so that one can be replaced without a gap.
 */
public final class Tokens {
  public static final Tokens NONE = new Tokens(List.of(), List.of());

  private static final String SCHEME = "Bearer ";

  private final List<byte[]> callTokens;
  private final List<byte[]> adminTokens;

  public Tokens(List<String> callTokens, List<String> adminTokens) {
    this.callTokens = callTokens.stream().map(Tokens::bytes).toList();
    this.adminTokens = adminTokens.stream().map(Tokens::bytes).toList();
  }

  public boolean guardsCalls() {
    return !callTokens.isEmpty();
  }

  boolean isEmpty() {
    return callTokens.isEmpty() && adminTokens.isEmpty();
  }

  /** Throws a 401 or a 403 unless the Authorization header, which may be null, is good enough. */
  void admit(Audience audience, String header) {
    if (audience == Audience.ANYONE || isEmpty()) {
      return;
    }
    boolean isBearer = header != null && header.regionMatches(true, 0, SCHEME, 0, SCHEME.length());
    byte[] given = bytes(isBearer ? header.substring(SCHEME.length()).strip() : "");
    boolean isCaller = isAmong(given, callTokens);
    boolean isOperator = isAmong(given, adminTokens);
    if ((audience != Audience.OPERATORS && (isCaller || !guardsCalls()))
        || (audience != Audience.CALLERS && isOperator)) {
      return;
    }
    if (isCaller || isOperator) {
      String needed = isCaller ? "an admin token" : "a call token";
      throw new Refusal(Refusal.Kind.FORBIDDEN, "this needs " + needed);
    }
    String problem = isBearer ? "the token is wrong" : "send 'Authorization: Bearer TOKEN'";
    throw new Refusal(Refusal.Kind.UNAUTHORIZED, problem);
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
