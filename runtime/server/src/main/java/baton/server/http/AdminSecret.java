package baton.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * The admin token that a worker makes for itself if it was given no token at all. Whoever can read
 * the worker's folder has it, and no proxy can lend it. It is new at each start, so it is worthless
 * to somebody who takes the port of a worker that is down, and is sent it there.
 */
public final class AdminSecret {
  public static final String FILE_NAME = "baton-admin-token";

  private static final int BYTES = 32;
  private static final String ALGORITHM = "HmacSHA256";

  private final Path file;
  private final String token;

  private AdminSecret(Path file, String token) {
    this.file = file;
    this.token = token;
  }

  /** It is not yet {@linkplain #save saved}. */
  public static AdminSecret newIn(Path folder) {
    byte[] random = new byte[BYTES];
    new SecureRandom().nextBytes(random);
    return new AdminSecret(
        folder.toAbsolutePath().resolve(FILE_NAME), HexFormat.of().formatHex(random));
  }

  /** Anybody may have named the file, so no other kind of file is read, and no link. */
  public static AdminSecret read(Path file) throws IOException {
    if (file.endsWith(FILE_NAME) && Files.isRegularFile(file)) {
      try (InputStream in = Files.newInputStream(file, LinkOption.NOFOLLOW_LINKS)) {
        String text = new String(in.readNBytes(2 * BYTES + 2), US_ASCII);
        if (text.matches("\\p{XDigit}{" + 2 * BYTES + "}\n")) {
          return new AdminSecret(file, text.strip());
        }
      }
    }
    throw new IOException(file + " is not a worker's admin token.");
  }

  /** The caller holds the folder's lock. It need not be synced, since it ends with the process. */
  public void save() throws IOException {
    Files.deleteIfExists(file);
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(file, token + "\n", US_ASCII);
  }

  public Path file() {
    return file;
  }

  public String token() {
    return token;
  }

  /** Opens the console of the worker at that URL. A browser sends the fragment to no server. */
  public String consoleLink(String url) {
    return url + "/console#token=" + token;
  }

  /**
   * A token that is good only at that address. It is safe to send to a listener that nobody vouches
   * for, which may have named the file of another worker.
   */
  public String tokenFor(InetSocketAddress worker) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(token.getBytes(US_ASCII), ALGORITHM));
      mac.update(worker.getAddress().getAddress());
      return HexFormat.of().formatHex(mac.doFinal((":" + worker.getPort()).getBytes(US_ASCII)));
    } catch (GeneralSecurityException impossible) {
      throw new IllegalStateException("Every JDK has " + ALGORITHM, impossible);
    }
  }

  /** The header may be null. The time taken says nothing about how much of it was right. */
  boolean isIn(String authorization, SocketAddress server) {
    byte[] given = Tokens.bearerIn(authorization);
    return given.length > 0
        && (MessageDigest.isEqual(given, token.getBytes(US_ASCII))
            || (server instanceof InetSocketAddress at
                && MessageDigest.isEqual(given, tokenFor(at).getBytes(US_ASCII))));
  }
}
