package baton.server.kafka.status;

import baton.server.net.Address;
import baton.server.net.LocalUsers;
import baton.server.net.PeerTls;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.OptionalLong;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A small server that gives a log node's {@link NodeStatus}, and its client. It answers whether or
 * not Kafka runs, since starting nodes need each other's status before they may start Kafka.
 *
 * <p>It is guarded like Kafka's ports. Without the peers' certificates, both ends of a connection
 * on loopback must pass {@link LocalUsers}. With them, a caller first gets only what is {@linkplain
 * NodeStatus#forAnyone for anyone}. It may then begin a TLS handshake, and gets the whole status.
 * That one comes from a log node, and not from whoever has taken its port.
 *
 * <p>A caller that sends a {@link PeerRequest} as it connects gets its answer after the first
 * status, and with certificates both go only over TLS. A batch does not name its stream, so whoever
 * could change the request could have another stream's records put into a file.
 *
 * <p>A caller that sends {@code TIME_REQUEST} as it connects gets the node's time of day after the
 * status, and one that sends {@code SET_ASIDE_REQUEST} the number of files that it has set aside.
 * {@code FOLDER_REQUEST} gets a hash of its host and folder.
 */
public final class StatusServer {
  private static final Logger LOG = LoggerFactory.getLogger(StatusServer.class);
  private static final int TIMEOUT_MILLIS = 2_000;
  private static final int HANDSHAKE_MILLIS = 1_000;
  private static final int MAX_HANDSHAKES = 128;
  private static final int TIME_REQUEST = 'T';
  private static final int SET_ASIDE_REQUEST = 'D';
  private static final int FOLDER_REQUEST = 'F';
  private static final int NUMBER_ATTEMPTS = 5;

  public interface Source {
    NodeStatus status() throws IOException;
  }

  public interface Requests {
    Requests NONE = _ -> new byte[0];

    /** Empty if this node has nothing to give. */
    byte[] answer(PeerRequest request) throws IOException;

    default int folderId() throws IOException {
      return 0;
    }

    default long setAsideCount() throws IOException {
      return 0;
    }
  }

  private StatusServer() {}

  /** Serves until the process ends. */
  public static void serve(Address address, Optional<PeerTls> tls, Source source)
      throws IOException {
    serve(address, tls, source, Requests.NONE);
  }

  public static void serve(Address address, Optional<PeerTls> tls, Source source, Requests requests)
      throws IOException {
    var _ = LocalUsers.canTell();
    ServerSocket server = new ServerSocket();
    server.setReuseAddress(true);
    server.bind(address.resolve());
    Thread.ofPlatform()
        .name("status-server")
        .daemon()
        .start(() -> answerAll(server, tls, source, requests));
  }

  /** Whether the log node that workers know by this address is ready for them. */
  public static boolean isServing(Address node) {
    return ask(
            LogNodePorts.status(node), /* checksListener= */ false, TIMEOUT_MILLIS, TIMEOUT_MILLIS)
        .filter(NodeStatus::serving)
        .isPresent();
  }

  /** Empty if the node is down or cannot be reached. */
  public static Optional<NodeStatus> ask(Address address) {
    return ask(address, TIMEOUT_MILLIS);
  }

  public static Optional<NodeStatus> ask(Address address, int timeoutMillis) {
    return ask(address, timeoutMillis, timeoutMillis);
  }

  public static Optional<NodeStatus> ask(Address address, int connectMillis, int readMillis) {
    return ask(address, /* checksListener= */ true, connectMillis, readMillis);
  }

  /**
   * Without a handshake.
   *
   * @param checksListener false among nodes with certificates, which may run as different users
   */
  public static Optional<NodeStatus> ask(
      Address address, boolean checksListener, int connectMillis, int readMillis) {
    try (Socket socket = new Socket()) {
      socket.connect(address.resolve(), connectMillis);
      checkListener(socket, checksListener);
      socket.setSoTimeout(readMillis);
      return Optional.of(StatusCodec.read(new BufferedInputStream(socket.getInputStream())));
    } catch (IOException unreachable) {
      return Optional.empty();
    }
  }

  /** Empty if the node is down or cannot be reached, or is no log node of Baton's. */
  public static OptionalLong askForTime(Address address, boolean checksListener) {
    return askForNumber(address, TIME_REQUEST, checksListener);
  }

  /** The number of a node's {@code damaged-*} files. Empty also if it runs 0.3.0. */
  public static OptionalLong askForSetAsideCount(Address address, boolean checksListener) {
    return askForInt(address, SET_ASIDE_REQUEST, checksListener);
  }

  /** Stands for the node's host and folder. Empty also if it runs a release before 0.4.1. */
  public static OptionalLong askForFolderId(Address address, boolean checksListener) {
    return askForInt(address, FOLDER_REQUEST, checksListener);
  }

  /** With certificates, an older node takes the request for a handshake. Its alert is no answer. */
  private static OptionalLong askForInt(Address address, int request, boolean checksListener) {
    return askForNumber(address, request, checksListener).stream()
        .filter(number -> number == (int) number)
        .findFirst();
  }

  /** Whether the node has {@linkplain CloseClients closed them}, or is not running. */
  public static boolean closeClients(Address address, Optional<PeerTls> tls) {
    for (int attempt = 0; attempt < NUMBER_ATTEMPTS; attempt++) {
      try {
        var _ = request(address, tls, new CloseClients(), TIMEOUT_MILLIS);
        return true;
      } catch (ConnectException _) {
        return true;
      } catch (SocketTimeoutException _) {
        break;
      } catch (IOException failure) {
        LOG.trace("The request may have come after the status was sent", failure);
      }
    }
    return false;
  }

  private static OptionalLong askForNumber(Address address, int request, boolean checksListener) {
    for (int attempt = 0; attempt < NUMBER_ATTEMPTS; attempt++) {
      try (Socket socket = new Socket()) {
        socket.setTcpNoDelay(true);
        socket.connect(address.resolve(), TIMEOUT_MILLIS);
        socket.getOutputStream().write(request);
        checkListener(socket, checksListener);
        socket.setSoTimeout(TIMEOUT_MILLIS);
        DataInputStream in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        var _ = StatusCodec.read(in);
        return OptionalLong.of(in.readLong());
      } catch (SocketTimeoutException silent) {
        break;
      } catch (IOException failure) {
        LOG.trace("No time given; the request may have come after the status was sent", failure);
      }
    }
    return OptionalLong.empty();
  }

  /** Whether the node's host says that nothing listens there, as when the process has died. */
  public static boolean refuses(Address address, int timeoutMillis) {
    try (Socket socket = new Socket()) {
      socket.connect(address.resolve(), timeoutMillis);
      return false;
    } catch (IOException failure) {
      return failure instanceof ConnectException;
    }
  }

  /** Empty also if whoever answers has no certificate of the peers' authority. */
  public static Optional<NodeStatus> askCertified(Address address, PeerTls tls, int timeoutMillis) {
    try (Socket socket = new Socket()) {
      socket.connect(address.resolve(), timeoutMillis);
      socket.setSoTimeout(timeoutMillis);
      socket.setTcpNoDelay(true);
      var _ = StatusCodec.read(new BufferedInputStream(socket.getInputStream()));
      try (Socket secure =
          sockets(tls.caller()).createSocket(socket, address.host(), address.port(), true)) {
        return Optional.of(StatusCodec.read(new BufferedInputStream(secure.getInputStream())));
      }
    } catch (IOException unreachable) {
      return Optional.empty();
    }
  }

  /**
   * Try again if it fails: without certificates the server hangs up on a caller whose request has
   * not arrived by the time the status is sent.
   */
  public static byte[] request(
      Address address, Optional<PeerTls> tls, PeerRequest request, int timeoutMillis)
      throws IOException {
    byte[] encoded = request.encode();
    try (Socket socket = new Socket()) {
      socket.setTcpNoDelay(true);
      socket.connect(address.resolve(), timeoutMillis);
      socket.getOutputStream().write(encoded, 0, tls.isEmpty() ? encoded.length : 1);
      checkListener(socket, tls.isEmpty()); // The request cannot wait for it, and is no secret.
      socket.setSoTimeout(timeoutMillis);
      InputStream plain = new BufferedInputStream(socket.getInputStream());
      var _ = StatusCodec.read(plain);
      if (tls.isEmpty()) {
        return BatchRequest.readAnswer(plain);
      }
      try (Socket secure =
          sockets(tls.get().caller()).createSocket(socket, address.host(), address.port(), true)) {
        secure.getOutputStream().write(encoded, 1, encoded.length - 1);
        return BatchRequest.readAnswer(secure.getInputStream());
      }
    }
  }

  private static void checkListener(Socket socket, boolean isWanted) throws IOException {
    if (isWanted
        && !LocalUsers.trustsCallee(
            socket.getLocalSocketAddress(), socket.getRemoteSocketAddress())) {
      throw new IOException("the port is another user's, or has been closed");
    }
  }

  private static void answerAll(
      ServerSocket server, Optional<PeerTls> tls, Source source, Requests requests) {
    // The oldest makes way, so that strangers who only hold connections keep no peer out.
    Deque<Socket> handshakes = new ArrayDeque<>();
    while (!server.isClosed()) {
      try {
        Socket socket = server.accept();
        Optional<byte[]> status = answer(socket, tls, source);
        if (status.isEmpty() || (tls.isEmpty() && socket.getInputStream().available() == 0)) {
          socket.close();
          continue;
        }
        Thread.ofVirtual().start(() -> goOn(socket, tls, status.get(), requests));
        handshakes.removeIf(Socket::isClosed);
        handshakes.add(socket);
        if (handshakes.size() > MAX_HANDSHAKES) {
          handshakes.remove().close();
        }
      } catch (IOException failure) {
        LOG.debug("No status given; the other node will ask again", failure);
      }
    }
  }

  /** Sends the first status, and returns the whole one. Empty if the caller gets nothing. */
  private static Optional<byte[]> answer(Socket socket, Optional<PeerTls> tls, Source source) {
    if (tls.isEmpty()
        && !LocalUsers.trustsCaller(
            socket.getRemoteSocketAddress(), socket.getLocalSocketAddress())) {
      return Optional.empty();
    }
    try {
      NodeStatus status = source.status();
      byte[] whole = StatusCodec.encode(status);
      socket
          .getOutputStream()
          .write(tls.isEmpty() ? whole : StatusCodec.encode(status.forAnyone()));
      return Optional.of(whole);
    } catch (IOException | RuntimeException failure) {
      LOG.debug("No status given; the other node will ask again", failure);
      return Optional.empty();
    }
  }

  private static void goOn(Socket socket, Optional<PeerTls> tls, byte[] status, Requests requests) {
    try (socket) {
      socket.setSoTimeout(HANDSHAKE_MILLIS);
      socket.setTcpNoDelay(true);
      int first = socket.getInputStream().read();
      if (first == BatchRequest.FIRST_BYTE
          || first == SpoolRequest.FIRST_BYTE
          || first == AddressChange.FIRST_BYTE
          || first == CloseClients.FIRST_BYTE) {
        try (Socket peer = tls.isEmpty() ? socket : certify(socket, tls.get(), new byte[0])) {
          PeerRequest request =
              switch (first) {
                case BatchRequest.FIRST_BYTE -> BatchRequest.read(peer.getInputStream());
                case SpoolRequest.FIRST_BYTE -> SpoolRequest.read(peer.getInputStream());
                case AddressChange.FIRST_BYTE -> AddressChange.read(peer.getInputStream());
                default -> new CloseClients();
              };
          BatchRequest.writeAnswer(requests.answer(request), peer.getOutputStream());
        }
      } else if (first == TIME_REQUEST) {
        new DataOutputStream(socket.getOutputStream()).writeLong(System.currentTimeMillis());
      } else if (first == FOLDER_REQUEST) {
        new DataOutputStream(socket.getOutputStream()).writeLong(requests.folderId());
      } else if (first == SET_ASIDE_REQUEST) {
        new DataOutputStream(socket.getOutputStream()).writeLong(requests.setAsideCount());
      } else if (first >= 0 && tls.isPresent()) {
        try (Socket peer = certify(socket, tls.get(), new byte[] {(byte) first})) {
          peer.getOutputStream().write(status);
        }
      }
    } catch (IOException stranger) {
      LOG.debug("Nothing more was given", stranger);
    }
  }

  /** Returns only if the caller has a certificate of the peers' authority. */
  private static Socket certify(Socket socket, PeerTls tls, byte[] alreadyRead) throws IOException {
    SSLSocket secure =
        (SSLSocket)
            sockets(tls.callee()).createSocket(socket, new ByteArrayInputStream(alreadyRead), true);
    secure.setNeedClientAuth(true);
    secure.startHandshake();
    return secure;
  }

  private static SSLSocketFactory sockets(SslContext context) {
    return ((JdkSslContext) context).context().getSocketFactory();
  }
}
