package baton.server.http.signin;

import baton.Caller;
import baton.server.http.exchange.Refusal;
import baton.server.http.exchange.SignedInUser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import java.io.IOException;
import java.text.ParseException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Checks a user's token against one issuer and one audience. Any thread may use this. */
public final class TokenVerifier {
  /** As JSON. Every claim is logged with every call, and goes with it from worker to worker. */
  private static final int MAX_CLAIM_BYTES = 4 << 10;

  /** The log has a claim's name once for each of its values. */
  private static final int MAX_LOGGED_BYTES = 64 << 10;

  /** Up to 60,000 usual tokens. Beyond it, all are forgotten, and each is verified once more. */
  private static final long MAX_REMEMBERED_BYTES =
      Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 32);

  private static final int BYTES_FOR_AN_ENTRY = 200;
  private static final int SKEW_SECONDS = 30;

  /** RFC 7515 lets an issuer leave the prefix out. */
  private static final Pattern TYPES = Pattern.compile("(?i)(application/)?(at\\+)?jwt");

  /** These say only that the token is good, and differ from one to the next. */
  private static final Set<String> UNLOGGED_CLAIMS =
      Set.of("iss", "sub", "aud", "exp", "nbf", "iat", "jti", "nonce");

  /** It keeps every digit, where Nimbus would round two subjects to one double. */
  private static final ObjectMapper JSON =
      JsonMapper.builder()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  private final IssuerKeys keys;
  private final DefaultJWTClaimsVerifier<SecurityContext> claimsVerifier;

  /** A signature costs more than a call, and a client sends one token many times. */
  private final Map<String, VerifiedToken> byToken = new ConcurrentHashMap<>();

  private final AtomicLong rememberedBytes = new AtomicLong();

  public TokenVerifier(IssuerKeys keys, String audience) {
    this.keys = keys;
    claimsVerifier =
        new DefaultJWTClaimsVerifier<>(
            audience,
            new JWTClaimsSet.Builder().issuer(keys.issuer()).build(),
            Set.of("sub", "exp"));
    claimsVerifier.setMaxClockSkew(SKEW_SECONDS);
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
    } catch (Refusal refusal) {
      throw refusal;
    } catch (ParseException | BadJOSEException problem) {
      throw refusal(problem.getMessage());
    } catch (IOException | RuntimeException malformed) {
      throw refusal("it is malformed"); // Nimbus has no one exception for a stranger's text.
    }
    int bytes = BYTES_FOR_AN_ENTRY + token.length() + verified.user().sizeBytes();
    if (rememberedBytes.addAndGet(bytes) > MAX_REMEMBERED_BYTES) {
      rememberedBytes.set(bytes);
      byToken.clear();
    }
    byToken.put(token, verified);
    return verified;
  }

  private VerifiedToken verify(SignedJWT jwt) throws ParseException, BadJOSEException, IOException {
    JWTClaimsSet claims = jwt.getJWTClaimsSet();
    JWSHeader header = jwt.getHeader();
    if (!keys.issuer().equals(claims.getIssuer())) {
      throw refusal("its issuer is not " + keys.issuer());
    } else if (header.getType() != null && !TYPES.matcher(header.getType().getType()).matches()) {
      throw refusal("its type is neither JWT nor at+jwt");
    } else if (!SigningKeys.canCheck(header.getAlgorithm())) {
      throw refusal("it is not signed with a public key of RSA, a NIST curve or EdDSA");
    }
    JWK key = signerOf(jwt);
    claimsVerifier.verify(claims, null);
    ObjectNode exact = (ObjectNode) JSON.readTree(jwt.getPayload().toBytes());
    String subject = exact.path("sub").isNull() ? "" : exact.path("sub").asText();
    if (subject.isEmpty() || claims.getExpirationTime() == null) {
      throw refusal("it has no subject, or no end");
    }
    long endMillis = claims.getExpirationTime().getTime() + SKEW_SECONDS * 1_000L;
    return new VerifiedToken(userOf(subject, exact.remove(UNLOGGED_CLAIMS)), endMillis, keys, key);
  }

  /** An issuer may list two keys under one name, or replace a key and keep its name. */
  private JWK signerOf(SignedJWT jwt) {
    List<JWK> allowed =
        keys.current().stream()
            .filter(key -> SigningKeys.mayHaveSigned(key, jwt.getHeader()))
            .toList();
    for (JWK key : allowed) {
      if (SigningKeys.hasSigned(key, jwt)) {
        return key;
      }
    }
    keys.refreshSoon();
    throw allowed.isEmpty()
        ? Refusal.unavailable(
            "the token's key is not known"
                + (keys.isReachable() ? " yet" : ", and its issuer cannot be read"))
        : refusal("its signature is not its issuer's");
  }

  private static SignedInUser userOf(String subject, ObjectNode claims) throws IOException {
    Map<String, List<String>> texts = new TreeMap<>();
    claims.forEachEntry(
        (name, value) -> {
          if (!value.isNull()) {
            texts.put(name, textsOf(value));
          }
        });
    SignedInUser user = new SignedInUser(new Caller(subject, texts));
    int sentBytes = subject.length() + JSON.writeValueAsBytes(claims).length;
    if (Math.min(sentBytes, user.sizeBytes()) > MAX_CLAIM_BYTES) {
      throw refusal("its claims are over 4 KB");
    } else if (user.sizeBytes() > MAX_LOGGED_BYTES) {
      throw refusal("its claims are over 64 KB, with a claim's name counted for each value");
    }
    return user;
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
