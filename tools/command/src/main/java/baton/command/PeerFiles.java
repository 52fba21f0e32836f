package baton.command;

import baton.server.kafka.PeerSslEngines;
import baton.server.net.LocalUsers;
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

  /** For a node that has no certificate, and no word from the operator that it may be open. */
  public static void requireNoneNeededOnLoopback() {
    if (!LocalUsers.canTell()) {
      throw new UsageException(
          "This system does not say whose a connection is, so any of its users could act as a node;"
              + " give --peer-cert, or --open to go without. `baton cluster up` makes a certificate.");
    }
  }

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
    if (operators.containsKey("ssl.truststore.location")) {
      kafka.remove("ssl.endpoint.identification.algorithm");
    }
    kafka.put("listener.security.protocol.map", "BROKER:SSL,CONTROLLER:SSL");
    kafka.put("ssl.client.auth", "required");
    return kafka;
  }

  private Properties credentials() throws IOException {
    var _ = load(); // Its complaint about a bad file is plainer than Kafka's.
    Properties kafka = PeerSslEngines.settingsFor(certificate, key, authority);
    // As between workers, the authority's signature is what counts, and not a host's name.
    kafka.put("ssl.endpoint.identification.algorithm", "");
    return kafka;
  }
}
