package baton.server.tls;

import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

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

  /** A sentence for the operator if peers that trust the same authorities would refuse these. */
  Optional<String> warningOfSigner() {
    boolean isSigned =
        chain.stream().anyMatch(link -> authorities.stream().anyMatch(top -> signs(top, link)));
    return files
        .authorities()
        .filter(_ -> !isSigned)
        .map(file -> "No authority in %s has signed %s.".formatted(file, files.certificates()));
  }

  private static boolean signs(X509Certificate authority, X509Certificate certificate) {
    try {
      certificate.verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException another) {
      return authority.equals(certificate);
    }
  }

  @Override
  public String toString() {
    return files.toString(); // The key is a secret.
  }
}
