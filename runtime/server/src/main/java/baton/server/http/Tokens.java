package baton.server.http;

import baton.server.http.exchange.AccessLevel;
import baton.server.http.exchange.CallRights;
import baton.server.http.exchange.Refusal;
import baton.server.http.signin.TokenVerifier;
import baton.server.http.signin.VerifiedToken;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The bearer tokens that a worker accepts. A call token cannot inspect or deploy, an admin token
 * cannot call, a monitor token can only read the metrics, and a feed token only the feed. Each kind
 * may have several, so that one can be replaced without a gap. Any thread may use this.
 */
public final class Tokens {
  public static final Tokens NONE = new Tokens(Map.of());

  private static final String SCHEME = "Bearer ";

  public enum Kind {
    CALL,
    ADMIN,
    MONITOR,
    FEED
  }

  /** One token. It is no record, so that nothing prints the secret by accident. */
  public static final class Grant {
    private final byte[] secret;
    private final CallRights rights;

    public Grant(String token, CallRights rights) {
      secret = bytes(token);
      this.rights = rights;
    }
  }

  /** The kinds are fixed at the start, so no later change can leave a route unguarded. */
  private final Map<Kind, AtomicReference<List<Grant>>> grants = new EnumMap<>(Kind.class);

  private volatile TokenVerifier users;

  /** A kind that has no token here is not asked for. */
  public Tokens(Map<Kind, List<Grant>> first) {
    first.forEach(
        (kind, tokens) -> {
          if (!tokens.isEmpty()) {
            grants.put(kind, new AtomicReference<>(List.copyOf(tokens)));
          }
        });
  }

  /** Replaces all tokens of a kind that it had at the start. With none, that kind admits nobody. */
  public void replace(Kind kind, List<Grant> tokens) {
    grants.get(kind).set(List.copyOf(tokens));
  }

  /** Also admits signed-in users, from now on. */
  public void admitUsers(TokenVerifier verifier) {
    users = verifier;
  }

  /** Null unless the route takes users, and the header has a user's token. It may throw. */
  VerifiedToken userIn(AccessLevel accessLevel, String header) {
    if (users == null
        || (accessLevel != AccessLevel.USERS_AND_CALLERS
            && accessLevel != AccessLevel.USERS_CALLERS_AND_OPERATORS)) {
      return null;
    }
    String token = textOfBearerIn(header);
    if (users.remembered(token) instanceof VerifiedToken known) {
      return known;
    }
    boolean mayBeAUsers =
        token.contains(".")
            && grants.keySet().stream().allMatch(kind -> find(bytes(token), kind) == null);
    return mayBeAUsers ? users.verify(token) : null;
  }

  public boolean guardsCalls() {
    return grants.containsKey(Kind.CALL);
  }

  /**
   * Throws a 401 or a 403 unless the Authorization header, which may be null, is good enough.
   *
   * @return empty if the request is allowed only because this worker asks for no token there
   */
  Optional<CallRights> authenticate(AccessLevel accessLevel, String header) {
    if (accessLevel == AccessLevel.ANYONE) {
      return Optional.of(CallRights.ALL);
    } else if (grants.isEmpty()) {
      return Optional.empty();
    }
    byte[] given = bearerIn(header);
    for (Kind kind : admittedTo(accessLevel)) {
      if (find(given, kind) instanceof Grant grant) {
        return Optional.of(grant.rights);
      }
    }
    if (admittedTo(accessLevel).contains(Kind.CALL) && !guardsCalls()) {
      return Optional.empty();
    } else if (grants.keySet().stream().anyMatch(kind -> find(given, kind) != null)) {
      throw new Refusal(Refusal.Kind.FORBIDDEN, "this needs " + neededBy(accessLevel));
    }
    String problem = given.length > 0 ? "the token is wrong" : "send 'Authorization: Bearer TOKEN'";
    throw new Refusal(Refusal.Kind.UNAUTHORIZED, problem);
  }

  /** Whether {@link #authenticate} would let that header in now, with at least those rights. */
  boolean admits(AccessLevel accessLevel, String header, CallRights rights) {
    try {
      return authenticate(accessLevel, header).orElse(CallRights.ALL).includes(rights);
    } catch (Refusal revoked) {
      return false;
    }
  }

  /** Empty if the Authorization header is null, or of another scheme. */
  static byte[] bearerIn(String header) {
    return bytes(textOfBearerIn(header));
  }

  private static String textOfBearerIn(String header) {
    boolean isBearer = header != null && header.regionMatches(true, 0, SCHEME, 0, SCHEME.length());
    return isBearer ? header.substring(SCHEME.length()).strip() : "";
  }

  private static List<Kind> admittedTo(AccessLevel accessLevel) {
    return switch (accessLevel) {
      case ANYONE -> List.of(Kind.values());
      case CALLERS, USERS_AND_CALLERS -> List.of(Kind.CALL);
      case OPERATORS -> List.of(Kind.ADMIN);
      case USERS_CALLERS_AND_OPERATORS -> List.of(Kind.ADMIN, Kind.CALL);
      case MONITORS_AND_OPERATORS -> List.of(Kind.ADMIN, Kind.MONITOR);
      case FEED_READERS_AND_OPERATORS -> List.of(Kind.ADMIN, Kind.FEED);
    };
  }

  private static String neededBy(AccessLevel accessLevel) {
    return switch (accessLevel) {
      case OPERATORS -> "an admin token";
      case MONITORS_AND_OPERATORS -> "a monitor token or an admin token";
      case FEED_READERS_AND_OPERATORS -> "a feed token or an admin token";
      case ANYONE, CALLERS, USERS_AND_CALLERS, USERS_CALLERS_AND_OPERATORS -> "a call token";
    };
  }

  /** Null if there is none. The time taken says nothing about how much of a token was right. */
  private Grant find(byte[] given, Kind kind) {
    Grant found = null;
    for (Grant grant : grants.containsKey(kind) ? grants.get(kind).get() : List.<Grant>of()) {
      found = MessageDigest.isEqual(given, grant.secret) ? grant : found;
    }
    return found;
  }

  private static byte[] bytes(String token) {
    return token.getBytes(StandardCharsets.UTF_8);
  }
}
