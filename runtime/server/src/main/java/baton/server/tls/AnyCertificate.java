package baton.server.tls;

import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.net.HttpURLConnection;
import java.security.GeneralSecurityException;
import javax.net.ssl.HostnameVerifier;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;

/**
 * Turns off the check of a TLS certificate, for readiness probes and rehearsals alone. They go to a
 * server that we started on this host, with nothing that plain HTTP would not carry there. Its
 * certificate names the address that clients use, which need not be ours.
 */
public final class AnyCertificate {
  /** The JDK keeps a connection alive only for requests that have the same factory. */
  private static final class Trust {
    static final SSLSocketFactory SOCKETS = newFactory();
    static final HostnameVerifier ANY_NAME = (_, _) -> true;
  }

  private AnyCertificate() {}

  public static void accept(HttpURLConnection request) {
    if (request instanceof HttpsURLConnection secure) {
      secure.setSSLSocketFactory(Trust.SOCKETS);
      secure.setHostnameVerifier(Trust.ANY_NAME);
    }
  }

  private static SSLSocketFactory newFactory() {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
      return context.getSocketFactory();
    } catch (GeneralSecurityException impossible) {
      throw new IllegalStateException("Every JDK has TLS", impossible);
    }
  }
}
