package baton.server.tls;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.interfaces.RSAKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.List;
import java.util.Optional;

/**
 * The PEM files of one end of a TLS connection.
 *
 * @param authorities whom it trusts, if it asks the other end for a certificate
 */
public record TlsFiles(Path certificates, Path key, Optional<Path> authorities) {
  /** Fails with a message that names the file at fault. */
  Credentials read() throws IOException {
    List<X509Certificate> chain = PemFiles.certificates(certificates);
    return new Credentials(
        this,
        chain,
        keyOf(chain.getFirst().getPublicKey()),
        authorities.isPresent() ? PemFiles.certificates(authorities.get()) : List.of());
  }

  /** A pipe can be read only once. */
  boolean canBeReadAgain() {
    return Files.isRegularFile(certificates)
        && Files.isRegularFile(key)
        && authorities.map(Files::isRegularFile).orElse(true);
  }

  private PrivateKey keyOf(PublicKey certified) throws IOException {
    String mismatch =
        "%s is not the key of the first certificate in %s.".formatted(key, certificates);
    try {
      PrivateKey found =
          KeyFactory.getInstance(certified.getAlgorithm())
              .generatePrivate(new PKCS8EncodedKeySpec(PemFiles.key(key)));
      if (!arePair(found, certified)) {
        throw new IOException(mismatch);
      }
      return found;
    } catch (GeneralSecurityException damagedOrOfAnotherKind) {
      throw new IOException(mismatch, damagedOrOfAnotherKind);
    }
  }

  private static boolean arePair(PrivateKey own, PublicKey certified)
      throws GeneralSecurityException {
    if (own instanceof RSAKey first && certified instanceof RSAKey second) {
      return first.getModulus().equals(second.getModulus());
    }
    Signature signature =
        Signature.getInstance(
            switch (own.getAlgorithm()) {
              case "EC" -> "SHA256withECDSA";
              case "DSA" -> "SHA256withDSA";
              default -> own.getAlgorithm();
            });
    signature.initSign(own);
    byte[] signed = signature.sign();
    signature.initVerify(certified);
    return signature.verify(signed);
  }
}
