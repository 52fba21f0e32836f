package baton.server.http.signin;

import baton.Caller;
import baton.server.http.exchange.Refusal;
import baton.server.http.exchange.SignedInUser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKMatcher;
import com.nimbusds.jose.jwk.JWKSelector;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.ImmutableJWKSet;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import java.text.ParseException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Checks a user's token against one issuer and one audience. Any thread may use this. */
public final class TokenVerifier {
  /** Every claim is logged with every call, and goes with it from worker to worker. */
  private static final int MAX_CALLER_BYTES = 4 << 10;

  /** Some 60,000 usual tokens. Beyond it, all are forgotten, and each is verified once more. */
  private static final int MAX_REMEMBERED_BYTES = 64 << 20;

  private static final int BYTES_FOR_AN_ENTRY = 200;
  private static final int SKEW_SECONDS = 30;

  /** These say only that the token is good, and differ from one to the next. */
  private static final Set<String> UNLOGGED_CLAIMS =
      Set.of("iss", "sub", "aud", "exp", "nbf", "iat", "jti", "nonce");

  private static final ObjectMapper JSON = new ObjectMapper();

  private final IssuerKeys keys;
  private final String audience;

  /** A signature costs more than a call, and a client sends one token many times. */
  private final Map<String, VerifiedToken> byToken = new ConcurrentHashMap<>();

  private final AtomicLong rememberedBytes = new AtomicLong();

  public TokenVerifier(IssuerKeys keys, String audience) {
    this.keys = keys;
    this.audience = audience;
  }

  /** Null unless it has been verified lately, and is still valid. */
  public VerifiedToken remembered(String token) {
    return byToken.get(token) instanceof VerifiedToken known && known.isValid() ? known : null;
  }

  /** Throws a 401, or a 503 if the token's key may yet turn out to be the issuer's. */
  public VerifiedToken verify(String token) {
    VerifiedToken verified;
    try {
      verified = verify(SignedJWT.parse(token));
    } catch (ParseException | BadJOSEException | JOSEException problem) {
      throw refusal(problem.getMessage());
    }
    int bytes = BYTES_FOR_AN_ENTRY + token.length() + verified.user().sizeBytes();
    if (rememberedBytes.addAndGet(bytes) > MAX_REMEMBERED_BYTES) {
      rememberedBytes.set(bytes);
      byToken.clear();
    }
    byToken.put(token, verified);
    return verified;
  }

  private VerifiedToken verify(SignedJWT jwt)
      throws ParseException, BadJOSEException, JOSEException {
    if (!keys.issuer().equals(jwt.getJWTClaimsSet().getIssuer())) {
      throw refusal("its issuer is not " + keys.issuer());
    }
    JWK key = keyOf(jwt);
    JWTClaimsSet claims = processorFor(new JWKSet(key)).process(jwt, null);
    if (claims.getSubject() == null
        || claims.getSubject().isEmpty()
        || claims.getExpirationTime() == null) {
      throw refusal("it has no subject, or no end");
    }
    SignedInUser user = new SignedInUser(callerOf(claims));
    if (user.sizeBytes() > MAX_CALLER_BYTES) {
      throw refusal("its claims are over 4 KB");
    }
    long endMillis = claims.getExpirationTime().getTime() + SKEW_SECONDS * 1_000L;
    return new VerifiedToken(user, endMillis, keys, key);
  }

  /** OpenID Connect lets a token name no key only if its issuer has just one. */
  private JWK keyOf(SignedJWT jwt) {
    if (!JWSAlgorithm.Family.SIGNATURE.contains(jwt.getHeader().getAlgorithm())) {
      throw refusal("it is not signed with a public key");
    }
    List<JWK> found =
        new JWKSelector(JWKMatcher.forJWSHeader(jwt.getHeader())).select(keys.current());
    if (found.size() > 1) {
      throw refusal("it does not say which of its issuer's keys signed it");
    } else if (found.isEmpty()) {
      keys.refreshSoon();
      throw Refusal.unavailable(
          "the token's key is not known"
              + (keys.isReachable() ? " yet" : ", and its issuer cannot be read"));
    }
    return found.getFirst();
  }

  private DefaultJWTProcessor<SecurityContext> processorFor(JWKSet key) {
    var processor = new DefaultJWTProcessor<SecurityContext>();
    processor.setJWSTypeVerifier(
        new DefaultJOSEObjectTypeVerifier<>(
            JOSEObjectType.JWT, new JOSEObjectType("at+jwt"), null));
    processor.setJWSKeySelector(
        new JWSVerificationKeySelector<>(
            JWSAlgorithm.Family.SIGNATURE, new ImmutableJWKSet<>(key)));
    var claims =
        new DefaultJWTClaimsVerifier<SecurityContext>(
            audience,
            new JWTClaimsSet.Builder().issuer(keys.issuer()).build(),
            Set.of("sub", "exp"));
    claims.setMaxClockSkew(SKEW_SECONDS);
    processor.setJWTClaimsSetVerifier(claims);
    return processor;
  }

  private static Caller callerOf(JWTClaimsSet claims) {
    Map<String, List<String>> texts = new TreeMap<>();
    claims
        .toJSONObject()
        .forEach(
            (name, value) -> {
              if (!UNLOGGED_CLAIMS.contains(name)) {
                texts.put(name, textsOf(JSON.valueToTree(value)));
              }
            });
    return new Caller(claims.getSubject(), texts);
  }

  private static List<String> textsOf(JsonNode claim) {
    return (claim.isArray() ? claim.valueStream() : Stream.of(claim))
        .map(each -> each.isTextual() ? each.textValue() : each.toString())
        .toList();
  }

  private static Refusal refusal(String reason) {
    return new Refusal(Refusal.Kind.UNAUTHORIZED, "the token is wrong: " + reason);
  }
}
