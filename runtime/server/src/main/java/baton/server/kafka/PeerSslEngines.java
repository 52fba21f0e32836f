package baton.server.kafka;

import static org.apache.kafka.common.config.SslConfigs.SSL_ENGINE_FACTORY_CLASS_CONFIG;
import static org.apache.kafka.common.config.SslConfigs.SSL_KEYSTORE_CERTIFICATE_CHAIN_CONFIG;
import static org.apache.kafka.common.config.SslConfigs.SSL_KEYSTORE_KEY_CONFIG;
import static org.apache.kafka.common.config.SslConfigs.SSL_KEYSTORE_LOCATION_CONFIG;
import static org.apache.kafka.common.config.SslConfigs.SSL_KEYSTORE_TYPE_CONFIG;
import static org.apache.kafka.common.config.SslConfigs.SSL_TRUSTSTORE_CERTIFICATES_CONFIG;
import static org.apache.kafka.common.config.SslConfigs.SSL_TRUSTSTORE_LOCATION_CONFIG;
import static org.apache.kafka.common.config.SslConfigs.SSL_TRUSTSTORE_TYPE_CONFIG;

import baton.server.tls.Credentials;
import baton.server.tls.PemFiles;
import baton.server.tls.TlsFiles;
import baton.server.tls.WatchedCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateEncodingException;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.types.Password;
import org.apache.kafka.common.security.auth.SslEngineFactory;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;

/**
 * Kafka's own TLS, with the peers' certificate as it is when each connection opens. A key store or
 * trust store that the operator has named serves instead. Kafka makes this by reflection.
 */
public final class PeerSslEngines implements SslEngineFactory {
  private static final String CERTIFICATE = "baton.peer.cert";
  private static final String KEY = "baton.peer.key";
  private static final String AUTHORITY = "baton.peer.ca";

  private Supplier<SslEngineFactory> current;

  /** The settings that make a client or a broker use these files. */
  public static Properties settingsFor(Path certificate, Path key, Path authority) {
    Properties kafka = new Properties();
    kafka.put(SSL_ENGINE_FACTORY_CLASS_CONFIG, PeerSslEngines.class.getName());
    kafka.put(CERTIFICATE, certificate.toString());
    kafka.put(KEY, key.toString());
    kafka.put(AUTHORITY, authority.toString());
    return kafka;
  }

  @Override
  public void configure(Map<String, ?> settings) {
    TlsFiles files =
        new TlsFiles(
            Path.of((String) settings.get(CERTIFICATE)),
            Path.of((String) settings.get(KEY)),
            Optional.of(Path.of((String) settings.get(AUTHORITY))));
    try {
      current = WatchedCredentials.loaded(files).follow(own -> kafkasWith(own, settings));
    } catch (IOException unusable) {
      throw new KafkaException(unusable.getMessage(), unusable);
    }
  }

  private static SslEngineFactory kafkasWith(Credentials own, Map<String, ?> operators)
      throws IOException {
    Map<String, Object> settings = new HashMap<>(operators);
    if (settings.get(SSL_KEYSTORE_LOCATION_CONFIG) == null
        && settings.get(SSL_KEYSTORE_KEY_CONFIG) == null) {
      settings.put(SSL_KEYSTORE_TYPE_CONFIG, DefaultSslEngineFactory.PEM_TYPE);
      settings.put(SSL_KEYSTORE_CERTIFICATE_CHAIN_CONFIG, pemOf(own.chain()));
      settings.put(
          SSL_KEYSTORE_KEY_CONFIG,
          new Password(PemFiles.text(PemFiles.PRIVATE_KEY, own.key().getEncoded())));
    }
    if (settings.get(SSL_TRUSTSTORE_LOCATION_CONFIG) == null
        && settings.get(SSL_TRUSTSTORE_CERTIFICATES_CONFIG) == null) {
      settings.put(SSL_TRUSTSTORE_TYPE_CONFIG, DefaultSslEngineFactory.PEM_TYPE);
      settings.put(SSL_TRUSTSTORE_CERTIFICATES_CONFIG, pemOf(own.authorities()));
    }
    SslEngineFactory kafkas = new DefaultSslEngineFactory();
    kafkas.configure(settings);
    return kafkas;
  }

  private static Password pemOf(List<X509Certificate> certificates) throws IOException {
    StringBuilder text = new StringBuilder();
    try {
      for (X509Certificate certificate : certificates) {
        text.append(PemFiles.text(PemFiles.CERTIFICATE, certificate.getEncoded()));
      }
    } catch (CertificateEncodingException failure) {
      throw new IOException(failure);
    }
    return new Password(text.toString());
  }

  @Override
  public SSLEngine createClientSslEngine(String host, int port, String identification) {
    return current.get().createClientSslEngine(host, port, identification);
  }

  @Override
  public SSLEngine createServerSslEngine(String host, int port) {
    return current.get().createServerSslEngine(host, port);
  }

  /** Kafka asks this when an operator changes a running broker's settings. */
  @Override
  public boolean shouldBeRebuilt(Map<String, Object> next) {
    return true;
  }

  @Override
  public Set<String> reconfigurableConfigs() {
    return current.get().reconfigurableConfigs();
  }

  @Override
  public KeyStore keystore() {
    return current.get().keystore();
  }

  @Override
  public KeyStore truststore() {
    return current.get().truststore();
  }

  /** Kafka's factories hold only memory. */
  @Override
  public void close() {}
}
