package baton.server.http.signin;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jose.crypto.RSASSAVerifier;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.OctetKeyPair;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.util.JSONObjectUtils;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Reads an issuer's public keys, and checks signatures with them. */
final class SigningKeys {
  /** Certificates and the like add nothing to a key that came from its issuer over TLS. */
  private static final Set<String> NEEDED_MEMBERS =
      Set.of("kty", "kid", "use", "alg", "n", "e", "crv", "x", "y");

  /** What precedes such a key's bytes in the form that the JDK reads, by RFC 8410. */
  private static final Map<Curve, String> X509_PREFIXES =
      Map.of(Curve.Ed25519, "302a300506032b6570032100", Curve.Ed448, "3043300506032b6571033a00");

  private SigningKeys() {}

  /**
   * Reads each key by itself, as RFC 7517 asks, so that an odd one keeps no withdrawn key alive.
   *
   * @param skipped hears why each key for signatures is of no use
   * @throws ParseException only if that is no set of keys at all
   */
  static List<JWK> in(Map<String, Object> set, Consumer<String> skipped) throws ParseException {
    List<Object> entries = JSONObjectUtils.getJSONArray(set, "keys");
    if (entries == null) {
      throw new ParseException("it lists no keys", 0);
    }
    List<JWK> keys = new ArrayList<>();
    for (Object entry : entries) {
      Map<String, Object> members = neededMembersOf(entry);
      try {
        if (members.getOrDefault("use", "sig").equals("sig")) {
          keys.add(JWK.parse(members));
        }
      } catch (ParseException | RuntimeException odd) {
        skipped.accept(members.getOrDefault("kid", "with no name") + ": " + odd.getMessage());
      }
    }
    return List.copyOf(keys);
  }

  static boolean canCheck(JWSAlgorithm algorithm) {
    return JWSAlgorithm.Family.SIGNATURE.contains(algorithm)
        && !algorithm.equals(JWSAlgorithm.ES256K);
  }

  /** Whether the header allows that key. Its other hints are optional, and may name anything. */
  static boolean mayHaveSigned(JWK key, JWSHeader header) {
    JWSAlgorithm algorithm = header.getAlgorithm();
    boolean isNamed = header.getKeyID() == null || header.getKeyID().equals(key.getKeyID());
    boolean isForIt = key.getAlgorithm() == null || key.getAlgorithm().equals(algorithm);
    return isNamed
        && switch (key) {
          case RSAKey _ -> isForIt && JWSAlgorithm.Family.RSA.contains(algorithm);
          case ECKey own -> isForIt && isOfCurve(algorithm, own.getCurve());
          // EdDSA and the curve's own name are one algorithm.
          case OctetKeyPair own ->
              X509_PREFIXES.containsKey(own.getCurve())
                  && (algorithm.equals(JWSAlgorithm.EdDSA)
                      || algorithm.getName().equals(own.getCurve().getName()));
          default -> false;
        };
  }

  /** For a key that {@link #mayHaveSigned} it. */
  static boolean hasSigned(JWK key, JWSObject token) {
    try {
      return switch (key) {
        case RSAKey own -> token.verify(new RSASSAVerifier(own));
        case ECKey own -> token.verify(new ECDSAVerifier(own));
        default -> hasSignedByEdDsa(key.toOctetKeyPair(), token);
      };
    } catch (JOSEException | GeneralSecurityException unfit) {
      return false;
    }
  }

  /** Nimbus would need another library for what the JDK has. */
  private static boolean hasSignedByEdDsa(OctetKeyPair key, JWSObject token)
      throws GeneralSecurityException {
    String hex = X509_PREFIXES.get(key.getCurve()) + HexFormat.of().formatHex(key.getDecodedX());
    Signature check = Signature.getInstance("EdDSA");
    check.initVerify(
        KeyFactory.getInstance("EdDSA")
            .generatePublic(new X509EncodedKeySpec(HexFormat.of().parseHex(hex))));
    check.update(token.getSigningInput());
    return token.getHeader().getCriticalParams() == null
        && check.verify(token.getSignature().decode());
  }

  private static boolean isOfCurve(JWSAlgorithm algorithm, Curve curve) {
    Set<Curve> curves = Curve.forJWSAlgorithm(algorithm);
    return curves != null && curves.contains(curve);
  }

  private static Map<String, Object> neededMembersOf(Object entry) {
    Map<String, Object> needed = new HashMap<>();
    if (entry instanceof Map<?, ?> members) {
      for (String name : NEEDED_MEMBERS) {
        if (members.get(name) instanceof Object value && !value.equals("")) {
          needed.put(name, value.toString());
        }
      }
    }
    return needed;
  }
}
