package baton.server.http.signin;

import baton.server.http.exchange.SignedInUser;
import com.nimbusds.jose.jwk.JWK;

/** A token whose signature and claims have been checked. Any thread may use this. */
public final class VerifiedToken {
  private final SignedInUser user;
  private final long endMillis;
  private final IssuerKeys keys;
  private final JWK key;

  VerifiedToken(SignedInUser user, long endMillis, IssuerKeys keys, JWK key) {
    this.user = user;
    this.endMillis = endMillis;
    this.keys = keys;
    this.key = key;
  }

  public SignedInUser user() {
    return user;
  }

  /** Whether it has not ended, and the issuer has not withdrawn the key that signed it. */
  public boolean isValid() {
    return System.currentTimeMillis() < endMillis && keys.current().contains(key);
  }
}
