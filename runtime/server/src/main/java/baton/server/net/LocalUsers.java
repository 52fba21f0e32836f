package baton.server.net;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketAddress;
import java.util.List;
import java.util.OptionalInt;
import org.slf4j.LoggerFactory;

/**
 * Guards a loopback port that asks for no token or certificate. Every user of the host can reach
 * it, but only the one who runs this process, and root, may have its rights.
 */
public final class LocalUsers {
  private static final int ROOT = 0;

  /** Null on any other system. */
  private static final SocketOwners OWNERS =
      System.getProperty("os.name").equals("Linux") ? new SocketOwners() : null;

  /** Empty if this system does not name the owners of sockets. */
  private static final OptionalInt SELF = findSelf();

  private LocalUsers() {}

  /**
   * Whether the connection that this process has accepted is open, and is its own user's or root's.
   * It is true of all on a system that cannot tell.
   */
  public static boolean trusts(SocketAddress client, SocketAddress server) {
    return trusts(client, server, OptionalInt.empty());
  }

  /** The same, with one more user who may be trusted. */
  static boolean trusts(SocketAddress client, SocketAddress server, OptionalInt other) {
    return SELF.isEmpty()
        || (client instanceof InetSocketAddress from
            && server instanceof InetSocketAddress to
            && OWNERS.userOf(from, to).stream()
                .anyMatch(user -> isTrusted(user) || other.equals(OptionalInt.of(user))));
  }

  /**
   * The user who listens at those loopback addresses, of which some may be vacant. Empty if there
   * are two, since a stranger may have taken the port of a node that is down.
   */
  public static OptionalInt soleListenerAt(List<Address> addresses) {
    if (SELF.isEmpty() || !addresses.stream().allMatch(Address::isLoopback)) {
      return OptionalInt.empty();
    }
    int[] users =
        addresses.stream().flatMapToInt(at -> listenerAt(at).stream()).distinct().toArray();
    return users.length == 1 ? OptionalInt.of(users[0]) : OptionalInt.empty();
  }

  /** Whether this user or root listens there. It is true of all on a system that cannot tell. */
  public static boolean trustsListenerAt(Address loopback) {
    return SELF.isEmpty() || listenerAt(loopback).stream().anyMatch(LocalUsers::isTrusted);
  }

  private static OptionalInt listenerAt(Address loopback) {
    InetSocketAddress at = loopback.resolve();
    return at.isUnresolved()
        ? OptionalInt.empty()
        : OWNERS.userOf(at, new InetSocketAddress(at.getAddress(), 0));
  }

  /** Whether it is known to be another user's, and has not just been closed. */
  public static boolean isOfAnotherUser(SocketAddress client, SocketAddress server) {
    return SELF.isPresent()
        && client instanceof InetSocketAddress from
        && server instanceof InetSocketAddress to
        && !OWNERS.userOf(from, to).stream().allMatch(LocalUsers::isTrusted);
  }

  private static boolean isTrusted(int user) {
    return user == ROOT || user == SELF.getAsInt();
  }

  /** Asks for the owner of a socket of its own, which also shows whether the kernel answers. */
  private static OptionalInt findSelf() {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (ServerSocket own = new ServerSocket(0, 1, loopback)) {
      OptionalInt self =
          OWNERS == null
              ? OptionalInt.empty()
              : OWNERS.userOf(
                  new InetSocketAddress(loopback, own.getLocalPort()),
                  new InetSocketAddress(loopback, 0));
      if (self.isEmpty()) {
        LoggerFactory.getLogger(LocalUsers.class)
            .warn(
                "This system does not say whose a connection is, so only tokens and certificates keep its other users out");
      }
      return self;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * A server calls this as it starts, so that its first connection need not wait for the linker.
   */
  public static void prepare() {
    // Initialising the class does the work.
  }
}
