package baton.server.kafka.status;

import baton.server.net.Address;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A small read-only server that gives a log node's {@link NodeStatus} to whoever connects, and its
 * client. It answers whether or not Kafka runs, since starting nodes need each other's status
 * before they may start Kafka.
 */
public final class StatusServer {
  private static final Logger LOG = LoggerFactory.getLogger(StatusServer.class);
  private static final int TIMEOUT_MILLIS = 2_000;

  public interface Source {
    NodeStatus status() throws IOException;
  }

  private StatusServer() {}

  /** Serves until the process ends. */
  public static void serve(Address address, Source source) throws IOException {
    ServerSocket server = new ServerSocket();
    server.setReuseAddress(true);
    server.bind(address.resolve());
    Thread.ofPlatform().name("status-server").daemon().start(() -> answerAll(server, source));
  }

  /** Whether the log node that workers know by this address is ready for them. */
  public static boolean isServing(Address node) {
    return ask(LogNodePorts.status(node)).filter(NodeStatus::serving).isPresent();
  }

  /** Empty if the node is down or cannot be reached. */
  public static Optional<NodeStatus> ask(Address address) {
    return ask(address, TIMEOUT_MILLIS);
  }

  public static Optional<NodeStatus> ask(Address address, int timeoutMillis) {
    try (Socket socket = new Socket()) {
      socket.connect(address.resolve(), timeoutMillis);
      socket.setSoTimeout(timeoutMillis);
      return Optional.of(StatusCodec.read(new BufferedInputStream(socket.getInputStream())));
    } catch (IOException unreachable) {
      return Optional.empty();
    }
  }

  private static void answerAll(ServerSocket server, Source source) {
    while (!server.isClosed()) {
      try (Socket socket = server.accept()) {
        socket.getOutputStream().write(StatusCodec.encode(source.status()));
      } catch (IOException | RuntimeException failure) {
        LOG.debug("No status given; the other node will ask again", failure);
      }
    }
  }
}
