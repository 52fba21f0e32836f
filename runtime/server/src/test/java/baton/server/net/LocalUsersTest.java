package baton.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
@ParameterizedClass
@ValueSource(strings = {"127.0.0.1", "::1"})
class LocalUsersTest {
  private static final String SETPRIV = "/usr/bin/setpriv";

  @Parameter String host;

  private ServerSocket server;

  @BeforeEach
  void listen() throws IOException {
    server = new ServerSocket();
    InetAddress address = InetAddress.getByName(host);
    assumeTrue(NetworkInterface.getByInetAddress(address) != null, "this host lacks the address");
    InetSocketAddress anyPort = new InetSocketAddress(address, 0);
    server.bind(anyPort);
    server.setSoTimeout(60_000);
    assumeTrue(
        new SocketOwners()
            .userOf(new InetSocketAddress(address, server.getLocalPort()), anyPort)
            .isPresent(),
        "this kernel lacks sock_diag");
  }

  @AfterEach
  void stop() throws IOException {
    server.close();
  }

  @Test
  void itsOwnUsersConnectionIsTrustedWhileItIsOpen() throws IOException {
    Socket client = new Socket(host, server.getLocalPort());
    try (Socket accepted = server.accept()) {
      try (client) {
        assertThat(trusts(accepted)).isTrue();
        client.shutdownOutput();
        assertThat(trusts(accepted)).isTrue();
      }
      assertThat(trusts(accepted)).isFalse();
    }
  }

  @Test
  void anotherUsersIsNotTrustedEvenOnceItIsClosed() throws Exception {
    assumeTrue(System.getProperty("user.name").equals("root") && Files.exists(Path.of(SETPRIV)));
    String script = "exec 3<>/dev/tcp/%s/%d; read".formatted(host, server.getLocalPort());
    Process other = new ProcessBuilder(SETPRIV, "--reuid=65534", "bash", "-c", script).start();
    try (Socket accepted = server.accept()) {
      assertThat(trusts(accepted)).isFalse();
      other.destroyForcibly().waitFor();
      assertThat(trusts(accepted)).isFalse();
    } finally {
      other.destroyForcibly();
    }
  }

  @Test
  void itsOwnUsersListenerIsTrustedBeforeAndAfterItAccepts() throws IOException {
    try (Socket client = new Socket(host, server.getLocalPort())) {
      assertThat(trustsCallee(client)).isTrue();
      try (Socket _ = server.accept()) {
        server.close();
        assertThat(trustsCallee(client)).isTrue();
      }
      assertThat(trustsCallee(client)).as("once nobody answers for it").isFalse();
    }
  }

  private static boolean trustsCallee(Socket client) {
    return LocalUsers.trustsCallee(client.getLocalSocketAddress(), client.getRemoteSocketAddress());
  }

  private static boolean trusts(Socket accepted) {
    return LocalUsers.trustsCaller(
        accepted.getRemoteSocketAddress(), accepted.getLocalSocketAddress());
  }
}
