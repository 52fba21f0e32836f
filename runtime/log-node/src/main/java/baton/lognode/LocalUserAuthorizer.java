package baton.lognode;

import baton.server.net.LocalUsers;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.kafka.common.Endpoint;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.errors.SecurityDisabledException;
import org.apache.kafka.common.network.ServerConnectionId;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.server.authorizer.AclCreateResult;
import org.apache.kafka.server.authorizer.AclDeleteResult;
import org.apache.kafka.server.authorizer.Action;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;
import org.apache.kafka.server.authorizer.AuthorizationResult;
import org.apache.kafka.server.authorizer.Authorizer;
import org.apache.kafka.server.authorizer.AuthorizerServerInfo;

/**
 * Keeps the host's other users out of a loopback listener that asks for no certificate or password,
 * since whoever writes to the log can run code on the workers. Kafka makes it by reflection.
 */
public final class LocalUserAuthorizer implements Authorizer {
  private static final int MAX_REMEMBERED = 10_000;
  private static final String NO_ACLS = "ACLs need an authorizer in --kafka-config.";

  /** Kafka numbers its connections, so a later one from the same port has another ID. */
  private final Set<String> trustedConnections = ConcurrentHashMap.newKeySet();

  @Override
  public List<AuthorizationResult> authorize(
      AuthorizableRequestContext request, List<Action> actions) {
    boolean isAllowed =
        request.securityProtocol() != SecurityProtocol.PLAINTEXT
            || trusts(((RequestContext) request).connectionId());
    return Collections.nCopies(
        actions.size(), isAllowed ? AuthorizationResult.ALLOWED : AuthorizationResult.DENIED);
  }

  private boolean trusts(String connectionId) {
    if (trustedConnections.contains(connectionId)) {
      return true;
    }
    ServerConnectionId ends = ServerConnectionId.fromString(connectionId).orElseThrow();
    var server = new InetSocketAddress(ends.localHost(), ends.localPort());
    var client = new InetSocketAddress(ends.remoteHost(), ends.remotePort());
    if (!LocalUsers.trustsCaller(client, server)) {
      return false;
    }
    if (trustedConnections.size() >= MAX_REMEMBERED) {
      trustedConnections.clear();
    }
    trustedConnections.add(connectionId);
    return true;
  }

  @Override
  public Map<Endpoint, CompletableFuture<Void>> start(AuthorizerServerInfo server) {
    return server.endpoints().stream()
        .collect(
            Collectors.toMap(endpoint -> endpoint, _ -> CompletableFuture.completedFuture(null)));
  }

  @Override
  public List<CompletableFuture<AclCreateResult>> createAcls(
      AuthorizableRequestContext request, List<AclBinding> bindings) {
    throw new SecurityDisabledException(NO_ACLS);
  }

  @Override
  public List<CompletableFuture<AclDeleteResult>> deleteAcls(
      AuthorizableRequestContext request, List<AclBindingFilter> filters) {
    throw new SecurityDisabledException(NO_ACLS);
  }

  @Override
  public Iterable<AclBinding> acls(AclBindingFilter filter) {
    return List.of();
  }

  @Override
  public void configure(Map<String, ?> settings) {}

  @Override
  public void close() {}
}
