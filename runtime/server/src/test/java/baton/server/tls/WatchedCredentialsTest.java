package baton.server.tls;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WatchedCredentialsTest {
  private static Certificates first;
  private static Certificates second;

  @TempDir Path folder;

  @BeforeAll
  static void certify(@TempDir Path shared) throws Exception {
    first = Certificates.selfSigned(shared, "first");
    second = Certificates.selfSigned(shared, "second", "-keyalg EC -startdate -1H");
  }

  @ParameterizedTest
  @ValueSource(strings = {"EC", "RSA", "Ed25519"})
  void theKeyMustBeTheCertificates(String algorithm) throws Exception {
    Certificates own = Certificates.selfSigned(folder, "own", "-keyalg " + algorithm);
    Certificates other = Certificates.selfSigned(folder, "other", "-keyalg " + algorithm);

    assertThat(read(own.certificate(), own.key(), own.certificate()).chain()).hasSize(1);
    for (Path key : new Path[] {other.key(), first.key()}) {
      assertThatThrownBy(() -> read(own.certificate(), key, own.certificate()))
          .hasMessage(
              key + " is not the key of the first certificate in " + own.certificate() + ".");
    }
  }

  @Test
  void aFileThatIsEmptyCutOrDamagedIsNamedWhateverItsRole() throws IOException {
    Path[] good = {first.certificate(), first.key(), first.certificate()};
    for (int role = 0; role < good.length; role++) {
      String text = Files.readString(good[role]);
      String[] slips = {"", text + text.substring(0, 60), text.replaceFirst("-\nM", "-\nA")};
      for (String slip : slips) {
        Path[] files = good.clone();
        files[role] = Files.writeString(folder.resolve("slip.pem"), slip);
        assertThatThrownBy(() -> read(files[0], files[1], files[2]))
            .isInstanceOf(IOException.class)
            .hasMessageStartingWith(files[role].toString());
      }
    }
  }

  @Test
  void aRenewalCountsOnceItIsWholeAndValid() throws Exception {
    TlsFiles files = new TlsFiles(folder.resolve("cert"), folder.resolve("key"), Optional.empty());
    Files.copy(first.certificate(), files.certificates());
    Files.copy(first.key(), files.key());
    WatchedCredentials watched = new WatchedCredentials(files.read());
    Supplier<X509Certificate> used = watched.follow(own -> own.chain().getFirst());
    X509Certificate before = used.get();
    Instant now = Instant.now();

    Files.copy(second.certificate(), files.certificates(), REPLACE_EXISTING);
    settle(watched, now);
    assertThat(used.get()).as("with the old key").isSameAs(before);
    Files.copy(second.key(), files.key(), REPLACE_EXISTING);
    settle(watched, now.minus(Duration.ofDays(1)));
    assertThat(used.get()).as("before the new one is valid").isSameAs(before);
    settle(watched, now);
    assertThat(used.get()).isEqualTo(PemFiles.certificates(second.certificate()).getFirst());
  }

  @Test
  void aRenewalWaitsForItsAuthority() throws Exception {
    Path authorities = Files.copy(first.certificate(), folder.resolve("ca"));
    var files =
        new TlsFiles(folder.resolve("cert"), folder.resolve("key"), Optional.of(authorities));
    Files.copy(first.certificate(), files.certificates());
    Files.copy(first.key(), files.key());
    WatchedCredentials watched = new WatchedCredentials(files.read());
    Supplier<List<X509Certificate>> used = watched.follow(Credentials::chain);

    Files.copy(second.certificate(), files.certificates(), REPLACE_EXISTING);
    Files.copy(second.key(), files.key(), REPLACE_EXISTING);
    settle(watched, Instant.now());
    assertThat(used.get()).isEqualTo(PemFiles.certificates(first.certificate()));
    Files.write(authorities, Files.readAllBytes(second.certificate()), StandardOpenOption.APPEND);
    settle(watched, Instant.now());
    assertThat(used.get()).isEqualTo(PemFiles.certificates(second.certificate()));
  }

  @Test
  void noticeIsAQuarterOfALifeAndAtMostThirtyDays() {
    Validity brief = new Validity(Path.of("peer.pem"), day(0), day(8));
    Validity lasting = new Validity(Path.of("ca.pem"), day(0), day(400));

    assertThat(brief.warningAt(day(-1)).orElseThrow()).contains("peer.pem", "not valid before");
    assertThat(brief.warningAt(day(5))).isEmpty();
    assertThat(brief.warningAt(day(7)).orElseThrow()).contains("peer.pem", "expires at");
    assertThat(brief.warningAt(day(9)).orElseThrow()).contains("peer.pem", "expired at");
    assertThat(lasting.warningAt(day(369))).isEmpty();
    assertThat(lasting.warningAt(day(371))).isPresent();
  }

  @Test
  void eachFileHasItsDatesAmongTheMetrics() throws IOException {
    WatchedCredentials.load(
        new TlsFiles(first.certificate(), first.key(), Optional.of(second.certificate())));
    var registry = new SimpleMeterRegistry();
    WatchedCredentials.addMetricsTo(registry);

    for (Path file : new Path[] {first.certificate(), second.certificate()}) {
      double days = Duration.ofDays(1).toSeconds();
      var expiry = registry.get("baton.certificate.expiry").tag("file", file.toString()).gauge();
      var renewal = registry.get("baton.certificate.renewal").tag("file", file.toString()).gauge();
      assertThat(expiry.value() / days).isBetween(89.0, 91.0); // keytool's default is 90.
      assertThat(renewal.value() / days).isBetween(66.0, 69.0);
    }
  }

  private static void settle(WatchedCredentials watched, Instant now) {
    watched.poll(now);
    watched.poll(now);
  }

  private static Instant day(int number) {
    return Instant.EPOCH.plus(Duration.ofDays(number));
  }

  private static Credentials read(Path certificate, Path key, Path authority) throws IOException {
    return new TlsFiles(certificate, key, Optional.of(authority)).read();
  }
}
