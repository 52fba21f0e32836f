package baton.server.tls;

import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;

/**
 * What some {@link TlsFiles} held at one time. The key is that of the chain's first certificate.
 */
public record Credentials(
    TlsFiles files,
    List<X509Certificate> chain,
    PrivateKey key,
    List<X509Certificate> authorities) {

  /** That of the chain, and then that of the authorities, if there are any. */
  List<Validity> validities() {
    List<Validity> validities = new ArrayList<>();
    validities.add(Validity.ofChain(files.certificates(), chain));
    files
        .authorities()
        .ifPresent(file -> validities.add(Validity.ofAuthorities(file, authorities)));
    return validities;
  }

  @Override
  public String toString() {
    return files.toString(); // The key is a secret.
  }
}
