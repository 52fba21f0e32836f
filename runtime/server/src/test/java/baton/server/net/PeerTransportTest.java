package baton.server.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import baton.server.tls.Certificates;
import baton.server.tls.HandshakeFlood;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.io.IOException;
import java.net.BindException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

@Tag("processes")
@Timeout(60)
class PeerTransportTest {
  private static final AtomicInteger NEXT_PORT = new AtomicInteger(15_000);

  private final List<Party> parties = new ArrayList<>();
  private int silenceMillis = 800;

  private final class Party implements PeerTransport.Listener {
    final BlockingQueue<String> heard = new LinkedBlockingQueue<>();
    final EventLoop loop = new MultiThreadIoEventLoopGroup(1, Sockets.ioHandler()).next();
    final Address address;
    final PeerTransport transport;

    Party(Address address, String clusterKey, Optional<PeerTls> tls) {
      this.address = address;
      transport =
          new PeerTransport(
              loop, new PeerIdentity(address, clusterKey, tls), 0, silenceMillis, this);
      transport.listen().syncUninterruptibly();
      parties.add(this);
    }

    Party() throws IOException {
      this(freeAddress(), "key", Optional.empty());
    }

    void send(Party to, String text) {
      loop.execute(() -> transport.send(to.address.toString(), text.getBytes(UTF_8)));
    }

    void die() {
      loop.parent().shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Override
    public void received(String fromAddress, byte[] peerMessage) {
      heard.add(fromAddress + " " + new String(peerMessage, UTF_8));
    }

    @Override
    public void refused(String refusing) {
      heard.add(refusing + " refused");
    }

    @Override
    public void failed(Throwable problem) {
      heard.add(problem.toString());
    }
  }

  @AfterEach
  void stop() {
    parties.forEach(Party::die);
  }

  @Test
  void theFramesForAllAbsentPeersShareOneBudget() throws Exception {
    Party caller = new Party();
    byte[] peerMessage = new byte[1 << 20];
    List<Address> absent = List.of(freeAddress(), freeAddress(), freeAddress(), freeAddress());
    Callable<Long> flood =
        () -> {
          for (long bytes = 0; bytes < Sockets.MAX_UNSENT_BYTES; bytes += peerMessage.length) {
            absent.forEach(address -> caller.transport.send(address.toString(), peerMessage));
          }
          return caller.transport.unsentBytes();
        };

    assertThat(caller.loop.submit(flood).get()).isLessThan(3L * Sockets.MAX_UNSENT_BYTES);
  }

  @Test
  void aFrameThatHasWaitedTooLongIsDroppedThoughOthersFollow() throws Exception {
    Party caller = new Party();
    String absent = freeAddress().toString();
    Callable<Long> trickle =
        () -> {
          caller.transport.send(absent, new byte[1 << 20]);
          for (int second = 0; second < 4; second++) {
            Thread.sleep(1_000);
            caller.transport.send(absent, new byte[1]);
          }
          return caller.transport.unsentBytes();
        };

    assertThat(caller.loop.submit(trickle).get()).isLessThan(100);
  }

  /** The kernel drops further attempts to connect to a port whose backlog is full. */
  @Test
  void aPortThatTakesNoConnectionIsUnreachableUntilItDoes() throws Exception {
    Party caller = new Party();
    Address address = freeAddress();
    Runnable call =
        () -> caller.loop.execute(() -> caller.transport.send(address.toString(), new byte[1]));
    try (ServerSocket full = new ServerSocket();
        Socket first = new Socket();
        Socket second = new Socket()) {
      full.bind(address.resolve(), 1);
      first.connect(address.resolve());
      second.connect(address.resolve());
      while (!caller.transport.isUnreachable(address.toString())) {
        call.run();
        Thread.sleep(50);
      }
    }

    new Party(address, "key", Optional.empty());
    while (caller.transport.isUnreachable(address.toString())) {
      call.run();
      Thread.sleep(50);
    }
    call.run();
    assertThat(parties.getLast().heard.take()).startsWith(caller.address.toString());
  }

  @Test
  void twoThatBeginAtOnceLoseAndReorderNothing() throws Exception {
    for (int pair = 0; pair < 10; pair++) {
      Party a = new Party();
      Party b = new Party();
      for (int i = 0; i < 500; i++) {
        a.send(b, "to b " + i);
        b.send(a, "to a " + i);
      }
      for (int i = 0; i < 500; i++) {
        assertThat(b.heard.take()).isEqualTo(a.address + " to b " + i);
        assertThat(a.heard.take()).isEqualTo(b.address + " to a " + i);
      }
    }
  }

  @Test
  void eitherSideMayBeginWithALargeFrame() throws Exception {
    Party a = new Party();
    String large = "x".repeat(20 << 20);
    for (boolean outward : List.of(true, false)) {
      Party b = new Party();
      Party from = outward ? a : b;
      Party to = outward ? b : a;
      from.send(to, large);
      assertThat(to.heard.take().equals(from.address + " " + large)).isTrue();
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "baton.long", matches = "true")
  void aPeerThatReadsNothingForAsLongAsItMayBeSilentLosesNothing() throws Exception {
    silenceMillis = 60_000;
    Party a = new Party();
    Party b = new Party();
    a.send(b, "hello");
    b.heard.take();

    b.loop.execute(() -> LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(9)));
    for (int i = 0; i < 48; i++) {
      a.send(b, i + " " + "x".repeat(1 << 20));
    }

    for (int i = 0; i < 48; i++) {
      String peerMessage = b.heard.poll(30, TimeUnit.SECONDS);
      assertThat(peerMessage != null && peerMessage.startsWith(a.address + " " + i + " "))
          .as("%d", i)
          .isTrue();
    }
  }

  @Test
  void aDeathIsReportedUnaskedAndASuccessorIsReached() throws Exception {
    Address one = freeAddress();
    Address other = freeAddress();
    for (List<Address> order : List.of(List.of(one, other), List.of(other, one))) {
      Party survivor = new Party(order.getFirst(), "key", Optional.empty());
      Party victim = new Party(order.getLast(), "key", Optional.empty());
      victim.send(survivor, "hello");
      assertThat(survivor.heard.take()).endsWith("hello");
      victim.die();
      assertThat(survivor.heard.take()).isEqualTo(victim.address + " refused");

      Party successor = new Party(victim.address, "key", Optional.empty());
      survivor.send(successor, "welcome");
      assertThat(successor.heard.take()).endsWith("welcome");
      survivor.die();
      successor.die();
    }
  }

  @Test
  void strangersAreHungUpOn() throws Exception {
    Party worker = new Party();
    try (Socket browser = new Socket(worker.address.host(), worker.address.port())) {
      browser.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8));
      assertThat(browser.getInputStream().read()).isEqualTo(-1);
    }
    assertOnlyFriendIsHeard(
        worker, new Party(), new Party(freeAddress(), "another key", Optional.empty()));
  }

  @Test
  void silentStrangersAreBoundedAndCostNoFriendItsConnection() throws Exception {
    Party worker = new Party();
    Party friend = new Party();
    friend.send(worker, "before");
    assertThat(worker.heard.take()).endsWith("before");

    List<Socket> strangers = new ArrayList<>();
    try {
      while (strangers.size() <= UnidentifiedCallers.MAX_COUNT) {
        strangers.add(new Socket(worker.address.host(), worker.address.port()));
      }
      strangers.getFirst().setSoTimeout(10_000); // Half of the time that each has to say hello.
      assertThat(strangers.getFirst().getInputStream().read()).isEqualTo(-1);
      friend.send(worker, "after");
      assertThat(worker.heard.take()).endsWith("after");
    } finally {
      for (Socket stranger : strangers) {
        stranger.close();
      }
    }
  }

  @Test
  void tlsAdmitsOnlyCertificatesFromTheAuthority(@TempDir Path folder) throws Exception {
    Certificates ours = Certificates.selfSigned(folder, "ours");
    Certificates theirs = Certificates.selfSigned(folder, "theirs");
    var friendly = Optional.of(PeerTls.load(ours.certificate(), ours.key(), ours.certificate()));
    var forged = Optional.of(PeerTls.load(theirs.certificate(), theirs.key(), ours.certificate()));
    assertOnlyFriendIsHeard(
        new Party(freeAddress(), "key", friendly),
        new Party(freeAddress(), "key", friendly),
        new Party(freeAddress(), "key", forged),
        new Party());
  }

  /** One of the two callers can only ask the flooded worker to call back. */
  @Test
  void aFloodOfHandshakesKeepsNoWorkerOut(@TempDir Path folder) throws Exception {
    Certificates ours = Certificates.selfSigned(folder, "ours");
    var tls = Optional.of(PeerTls.load(ours.certificate(), ours.key(), ours.certificate()));
    List<Party> three =
        Stream.of(freeAddress(), freeAddress(), freeAddress())
            .sorted(Comparator.comparing(Address::toString))
            .map(address -> new Party(address, "key", tls))
            .toList();
    Party flooded = three.get(1);

    try (var flood = new HandshakeFlood(flooded.address.port())) {
      assertThat(flood.isPartlyRefused()).isTrue();
      for (Party caller : List.of(three.getFirst(), three.getLast())) {
        caller.send(flooded, "it is me");
        assertThat(flooded.heard.take()).isEqualTo(caller.address + " it is me");
      }
    }
  }

  private static void assertOnlyFriendIsHeard(Party worker, Party friend, Party... strangers)
      throws InterruptedException {
    for (Party stranger : strangers) {
      stranger.send(worker, "let me in");
      worker.send(stranger, "a secret");
    }
    friend.send(worker, "it is me");
    assertThat(worker.heard.take()).isEqualTo(friend.address + " it is me");
    assertThat(worker.heard.poll(500, TimeUnit.MILLISECONDS)).isNull();
    assertThat(strangers).allMatch(stranger -> stranger.heard.isEmpty());
  }

  /**
   * A port is probed before it is bound. So none is given out twice, and all lie below those that
   * the system hands to outgoing connections.
   */
  private static Address freeAddress() throws IOException {
    while (true) {
      try (ServerSocket probe = new ServerSocket(NEXT_PORT.getAndIncrement())) {
        return Address.loopback(probe.getLocalPort());
      } catch (BindException taken) {
        // The next may be free.
      }
    }
  }
}
