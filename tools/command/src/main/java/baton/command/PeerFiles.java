package baton.command;

import baton.server.net.PeerTls;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Properties;
import picocli.CommandLine.Option;

/** The certificate by which workers and log nodes know each other. */
public final class PeerFiles {
  @Option(
      names = "--peer-cert",
      required = true,
      paramLabel = "FILE",
      description = "Use mutual TLS among workers and log nodes, with this PEM certificate chain.")
  Path certificate;

  @Option(
      names = "--peer-key",
      required = true,
      paramLabel = "FILE",
      description = "Its PEM key, in PKCS #8.")
  Path key;

  @Option(
      names = "--peer-ca",
      required = true,
      paramLabel = "FILE",
      description = "The PEM certificate of an authority that signs only this cluster's nodes.")
  Path authority;

  public PeerTls load() throws IOException {
    return PeerTls.load(certificate, key, authority);
  }

  Properties forClient() throws IOException {
    Properties kafka = credentials();
    kafka.put("security.protocol", "SSL");
    return kafka;
  }

  /** Kafka takes one key and one set of authorities, so the operator's replace these whole. */
  public Properties forLogNode(Properties operators) throws IOException {
    Properties kafka = credentials();
    if (operators.containsKey("ssl.keystore.location")) {
      kafka.keySet().removeIf(name -> name.toString().startsWith("ssl.keystore."));
    }
    if (operators.containsKey("ssl.truststore.location")) {
      kafka.keySet().removeIf(name -> name.toString().startsWith("ssl.truststore."));
      kafka.remove("ssl.endpoint.identification.algorithm");
    }
    kafka.put("listener.security.protocol.map", "BROKER:SSL,CONTROLLER:SSL");
    kafka.put("ssl.client.auth", "required");
    return kafka;
  }

  private Properties credentials() throws IOException {
    var _ = load(); // Its complaint about a bad file is plainer than Kafka's.
    Properties kafka = new Properties();
    kafka.put("ssl.keystore.type", "PEM");
    kafka.put("ssl.keystore.certificate.chain", TextFiles.read(certificate));
    kafka.put("ssl.keystore.key", TextFiles.read(key));
    kafka.put("ssl.truststore.type", "PEM");
    kafka.put("ssl.truststore.certificates", TextFiles.read(authority));
    // As between workers, the authority's signature is what counts, and not a host's name.
    kafka.put("ssl.endpoint.identification.algorithm", "");
    return kafka;
  }
}
