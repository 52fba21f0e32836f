package baton.server.net;

import baton.server.tls.HandshakeGate;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One listening port, and the links through it. Everything happens on one event loop. */
public final class PeerTransport {
  private static final Logger LOG = LoggerFactory.getLogger(PeerTransport.class);
  private static final int SWEEP_SECONDS = 10;
  private static final int MAX_IDLE_SWEEPS = 4;
  private static final long SILENCES_IN_A_WAIT = 4;

  /** What may wait to be sent to all workers together. */
  private static final long BUDGET_BYTES = 2L * Sockets.MAX_UNSENT_BYTES;

  /** Adding up all links for each peer message would cost more than sending it. */
  private static final int CHECKS_IN_A_BUDGET = 256;

  /** Called on the event loop, perhaps from within {@link #send}. */
  public interface Listener {
    void received(String fromAddress, byte[] peerMessage);

    /** Nothing listens at that address. */
    void refused(String address);

    /** A bug or a lack of memory, as opposed to trouble on the network. */
    void failed(Throwable problem);
  }

  private final EventLoop loop;
  private final PeerIdentity identity;
  private final String self;
  private final int portOffset;
  private final int silenceMillis;
  private final Listener listener;
  private final Map<String, PeerLink> links = new HashMap<>();
  private final Set<String> unreachable = ConcurrentHashMap.newKeySet();
  private final UnidentifiedCallers unidentified = new UnidentifiedCallers();
  private boolean warnedSinceSweep;
  private long uncheckedBytes;

  /** Workers are named by their address, and this transport is that many ports above it. */
  public PeerTransport(
      EventLoop loop, PeerIdentity identity, int portOffset, int silenceMillis, Listener listener) {
    this.loop = loop;
    this.identity = identity;
    self = identity.address().toString();
    this.portOffset = portOffset;
    this.silenceMillis = silenceMillis;
    this.listener = listener;
  }

  /** May be called on any thread. */
  public ChannelFuture listen() {
    loop.scheduleWithFixedDelay(this::sweep, SWEEP_SECONDS, SWEEP_SECONDS, TimeUnit.SECONDS);
    var _ = LocalUsers.canTell();
    return Sockets.server(loop)
        .childHandler(pipeline(null))
        .bind(identity.address().plusPorts(portOffset).resolve());
  }

  /** The peer message must not be empty. */
  public void send(String address, byte[] peerMessage) {
    if (address.equals(self)) {
      listener.received(self, peerMessage);
    } else {
      linkTo(address).send(peerMessage);
      uncheckedBytes += peerMessage.length;
      if (uncheckedBytes >= BUDGET_BYTES / CHECKS_IN_A_BUDGET) {
        uncheckedBytes = 0;
        keepWithinBudget();
      }
    }
  }

  /** The link that holds the most is the likeliest to be stalled. */
  private void keepWithinBudget() {
    if (unsentBytes() > BUDGET_BYTES) {
      Collections.max(links.values(), Comparator.comparingLong(PeerLink::unsentBytes)).dropUnsent();
    }
  }

  /**
   * How long a peer message may wait for its connection. A member would be suspected well before.
   */
  long maxWaitNanos() {
    return TimeUnit.MILLISECONDS.toNanos(SILENCES_IN_A_WAIT * silenceMillis);
  }

  /**
   * Whether its attempts to connect to that worker keep failing. The kernel accepts a connection
   * however busy the worker is, so this shows a fault of the path. Any thread may ask.
   */
  public boolean isUnreachable(String address) {
    return unreachable.contains(address);
  }

  long unsentBytes() {
    return links.values().stream().mapToLong(PeerLink::unsentBytes).sum();
  }

  void setUnreachable(String address, boolean isUnreachable) {
    if (isUnreachable) {
      unreachable.add(address);
    } else {
      unreachable.remove(address);
    }
  }

  EventLoop loop() {
    return loop;
  }

  Listener listener() {
    return listener;
  }

  byte[] hello(String peer) {
    return new Hello(self).encode(peer, identity.clusterKey());
  }

  PeerLink linkFor(Channel caller, byte[] hello) {
    String from = Hello.decode(hello, self, identity.clusterKey()).from();
    unidentified.remove(caller);
    return linkTo(from);
  }

  void connect(String peer, PeerLink link, ChannelFutureListener outcome) {
    Runnable lookUp = // A name server can take seconds, which the loop does not have.
        () -> {
          InetSocketAddress target = Address.parse(peer).plusPorts(portOffset).resolve();
          if (loop.isShuttingDown()) {
            return;
          }
          loop.execute(
              () ->
                  Sockets.client(loop)
                      .disableResolver()
                      .handler(pipeline(link))
                      .connect(target)
                      .addListener(outcome));
        };
    Thread.startVirtualThread(lookUp);
  }

  void rejected(SocketAddress from, Throwable problem) {
    if (!warnedSinceSweep) {
      warnedSinceSweep = true;
      String reason = problem.getCause() == null ? problem.getMessage() : "its TLS was refused";
      LOG.warn("Hung up on {}: {}", from, reason);
    }
  }

  private PeerLink linkTo(String peer) {
    return links.computeIfAbsent(peer, _ -> new PeerLink(this, peer, self.compareTo(peer) < 0));
  }

  private void sweep() {
    warnedSinceSweep = false;
    links.values().removeIf(link -> link.sweep(MAX_IDLE_SWEEPS));
  }

  private ChannelInitializer<Channel> pipeline(PeerLink link) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        if (link == null && !admits(channel)) {
          channel.close();
          return;
        }
        Sockets.tune(channel, silenceMillis);
        if (link == null) {
          unidentified.add(channel);
        }
        if (identity.tls().orElse(null) instanceof PeerTls tls) {
          if (link == null) {
            HandshakeGate.addWith(tls.callee().newHandler(channel.alloc()), channel);
          } else {
            channel.pipeline().addLast(tls.caller().newHandler(channel.alloc()));
          }
        }
        channel.pipeline().addLast(new PeerConnection(PeerTransport.this, link));
      }
    };
  }

  private boolean admits(Channel caller) {
    if (identity.tls().isPresent()
        || LocalUsers.trustsCaller(caller.remoteAddress(), caller.parent().localAddress())) {
      return true;
    }
    if (LocalUsers.ownerOfCaller(caller.remoteAddress(), caller.localAddress())
        == LocalUsers.Owner.STRANGER) {
      rejected(caller.remoteAddress(), new SecurityException("another user needs --peer-cert"));
    }
    return false;
  }

  /** Whether a connection that this worker has just made may be used. */
  boolean trustsCallee(Channel callee) {
    return identity.tls().isPresent()
        || LocalUsers.trustsCallee(callee.localAddress(), callee.remoteAddress());
  }
}
