package baton.cli.cluster;

import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.net.HttpURLConnection;
import java.security.GeneralSecurityException;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;

/**
 * Turns off the check of a TLS certificate, for readiness probes alone. They go to a process that
 * we started on this host and carry no secret, and its certificate names the address that clients
 * use, which need not be ours.
 */
final class AnyCertificate {
  private AnyCertificate() {}

  static void accept(HttpURLConnection probe) {
    if (probe instanceof HttpsURLConnection secure) {
      try {
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
        secure.setSSLSocketFactory(context.getSocketFactory());
        secure.setHostnameVerifier((host, session) -> true);
      } catch (GeneralSecurityException impossible) {
        throw new IllegalStateException("Every JDK has TLS", impossible);
      }
    }
  }
}
