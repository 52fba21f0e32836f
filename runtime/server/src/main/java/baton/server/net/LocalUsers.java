package baton.server.net;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.EnumSet;
import java.util.OptionalInt;
import java.util.Set;
import org.slf4j.LoggerFactory;

/**
 * Guards connections on loopback that have no token or certificate. Every user of the host can call
 * such a port, or take it while its node is down. So each end trusts the other only if that belongs
 * to the same user, or to root.
 *
 * <p>A system that {@linkplain #canTell cannot tell} trusts all. A node starts there only with a
 * certificate, or on the operator's word.
 */
public final class LocalUsers {
  private static final int ROOT = 0;
  private static final long WARNING_NANOS = Duration.ofSeconds(10).toNanos();

  /** Null on any other system. */
  private static final SocketOwners OWNERS =
      System.getProperty("os.name").equals("Linux") ? new SocketOwners() : null;

  /** Empty if this system does not name the owners of sockets. */
  private static final OptionalInt SELF = findSelf();

  private static long warnedNanos = System.nanoTime() - WARNING_NANOS;

  /** Whose the other end of a connection is. */
  public enum Owner {
    TRUSTED,
    STRANGER,
    /** It has been closed, or its addresses were translated on the way. */
    UNKNOWN
  }

  private LocalUsers() {}

  /** A server asks this as it starts, so that its first connection need not wait for the linker. */
  public static boolean canTell() {
    return SELF.isPresent();
  }

  /** Of a connection that this process has accepted. */
  public static Owner ownerOfCaller(SocketAddress client, SocketAddress server) {
    return canTell()
            && client instanceof InetSocketAddress from
            && server instanceof InetSocketAddress to
        ? ownerThatIs(OWNERS.userOf(from, to))
        : Owner.UNKNOWN;
  }

  /** Whether a connection that this process has accepted may go on. */
  public static boolean trustsCaller(SocketAddress client, SocketAddress server) {
    return !isGuarded(server) || ownerOfCaller(client, server) == Owner.TRUSTED;
  }

  /**
   * Whether a connection that this process has made may go on. Ask before anything is sent or read.
   * It logs a warning if it finds a stranger.
   */
  public static boolean trustsCallee(SocketAddress client, SocketAddress server) {
    if (!isGuarded(server)
        || !(client instanceof InetSocketAddress from && server instanceof InetSocketAddress to)) {
      return true;
    }
    // A connection has no owner until it is accepted, and its listener may be closed after that.
    Set<Owner> owners = EnumSet.of(ownerThatIs(OWNERS.userOf(to, from)), ownerOfListener(to));
    if (owners.contains(Owner.STRANGER) && isWarningDue()) {
      LoggerFactory.getLogger(LocalUsers.class)
          .warn(
              "Another user listens at {}:{}, so it is not used. Run nodes and commands as one user, or give them --peer-cert. For a Kafka of your own, set security.protocol in --kafka-config.",
              to.getHostString(),
              to.getPort());
    }
    return owners.contains(Owner.TRUSTED) && !owners.contains(Owner.STRANGER);
  }

  private static boolean isGuarded(SocketAddress server) {
    return canTell()
        && server instanceof InetSocketAddress at
        && !at.isUnresolved()
        && at.getAddress().isLoopbackAddress();
  }

  private static Owner ownerOfListener(InetSocketAddress at) {
    return ownerThatIs(userListeningAt(at));
  }

  private static OptionalInt userListeningAt(InetSocketAddress at) {
    return OWNERS.userOf(at, new InetSocketAddress(at.getAddress(), 0));
  }

  private static Owner ownerThatIs(OptionalInt user) {
    if (user.isEmpty()) {
      return Owner.UNKNOWN;
    }
    return user.getAsInt() == ROOT || user.equals(SELF) ? Owner.TRUSTED : Owner.STRANGER;
  }

  private static synchronized boolean isWarningDue() {
    boolean isDue = System.nanoTime() - warnedNanos >= WARNING_NANOS;
    warnedNanos = isDue ? System.nanoTime() : warnedNanos;
    return isDue;
  }

  /** Asks for the owner of a socket of its own, which also shows whether the kernel answers. */
  private static OptionalInt findSelf() {
    if (OWNERS == null) {
      return OptionalInt.empty();
    }
    try (ServerSocket own = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return userListeningAt((InetSocketAddress) own.getLocalSocketAddress());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
