package baton.cli.remote;

import baton.server.http.AdminSecret;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds the {@link AdminSecret} of a worker on this host, whose refusal names its file. Any thread
 * may use this.
 */
final class FoundSecrets {
  private final Map<URI, AdminSecret> byWorker = new ConcurrentHashMap<>();
  private final Set<String> tried = ConcurrentHashMap.newKeySet();

  /** Whether the response leads to a secret that has not been tried, as it does after a restart. */
  boolean learnFrom(URI worker, int status, String body) {
    if ((status != 401 && status != 403) || !isLoopback(addressOf(worker))) {
      return false;
    }
    try {
      JsonNode file = new ObjectMapper().readTree(body).path("tokenFile");
      AdminSecret found = AdminSecret.read(Path.of(file.asText()));
      byWorker.put(worker, found);
      return tried.add(worker + " " + found.token());
    } catch (IOException | InvalidPathException notOurs) {
      return false; // The refusal says what is needed.
    }
  }

  /**
   * The secret itself is never sent, since the listener may be a stranger's, or a tunnel to another
   * host. It gets a token that no worker at another address takes.
   */
  HttpRequest.Builder addTo(HttpRequest.Builder request, URI worker) {
    if (byWorker.get(worker) instanceof AdminSecret secret
        && addressOf(worker) instanceof InetSocketAddress address
        && isLoopback(address)) {
      request.setHeader("Authorization", "Bearer " + secret.tokenFor(address));
    }
    return request;
  }

  private static InetSocketAddress addressOf(URI worker) {
    int usualPort = worker.getScheme().equals("https") ? 443 : 80;
    return new InetSocketAddress(
        worker.getHost(), worker.getPort() < 0 ? usualPort : worker.getPort());
  }

  private static boolean isLoopback(InetSocketAddress address) {
    return !address.isUnresolved() && address.getAddress().isLoopbackAddress();
  }
}
