package baton.server.net;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.net.Inet4Address;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.OptionalInt;

/**
 * Asks Linux which user owns a TCP socket of this host, by sock_diag(7). That is one look-up in a
 * hash table, where /proc/net/tcp takes many milliseconds and may skip a line while sockets close.
 */
final class SocketOwners {
  private static final int AF_INET = 2;
  private static final int AF_INET6 = 10;
  private static final int AF_NETLINK = 16;
  private static final int IPPROTO_TCP = 6;
  private static final int SOCK_DGRAM = 2;
  private static final int SOCK_CLOEXEC = 0x80000;
  private static final int MSG_DONTWAIT = 0x40;
  private static final int NETLINK_SOCK_DIAG = 4;
  private static final short SOCK_DIAG_BY_FAMILY = 20;
  private static final short NLM_F_REQUEST = 1;
  private static final int ALL_STATES = -1;
  private static final long NO_COOKIE = -1;

  /** A look-up by this interface finds a socket that is bound to it, or to none. */
  private static final int LOOPBACK_INTERFACE = 1;

  // A request is an nlmsghdr and an inet_diag_req_v2, and an answer an nlmsghdr and an
  // inet_diag_msg.
  private static final int REQUEST_BYTES = 72;
  private static final int ANSWER_BYTES = 88;
  private static final int ADDRESS_BYTES = 16;
  private static final int OFFSET_OF_TYPE = 4;
  private static final int OFFSET_OF_REMOTE_PORT = 22;
  private static final int OFFSET_OF_USER = 80;
  private static final int OFFSET_OF_INODE = 84;

  private final MethodHandle send =
      function("send", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT);
  private final MethodHandle recv =
      function("recv", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT);
  private final MemorySegment request = Arena.ofAuto().allocate(REQUEST_BYTES, Long.BYTES);
  private final MemorySegment answer = Arena.ofAuto().allocate(ANSWER_BYTES, Long.BYTES);

  /** It stays open, so that a process at its limit of open files can still ask. */
  private final int netlink =
      (int)
          call(
              function("socket", JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
              AF_NETLINK,
              SOCK_DGRAM | SOCK_CLOEXEC,
              NETLINK_SOCK_DIAG);

  /**
   * The user ID of the socket with these two ends. Empty if no process has it open, or the kernel
   * does not say. A listener's remote port is zero.
   */
  synchronized OptionalInt userOf(InetSocketAddress local, InetSocketAddress remote) {
    writeRequest(local, remote);
    // The kernel answers within the call of send, so there is nothing to wait for.
    boolean isFound =
        (long) call(send, netlink, request, request.byteSize(), 0) == REQUEST_BYTES
            && (long) call(recv, netlink, answer, answer.byteSize(), MSG_DONTWAIT) == ANSWER_BYTES
            && answer.get(JAVA_SHORT, OFFSET_OF_TYPE) == SOCK_DIAG_BY_FAMILY
            // If there is no such connection, the kernel gives any listener on its local port.
            && answer.asByteBuffer().getChar(OFFSET_OF_REMOTE_PORT) == remote.getPort()
            // A closed socket lingers without an inode, and would pass for root's.
            && answer.get(JAVA_INT, OFFSET_OF_INODE) != 0;
    return isFound ? OptionalInt.of(answer.get(JAVA_INT, OFFSET_OF_USER)) : OptionalInt.empty();
  }

  private void writeRequest(InetSocketAddress local, InetSocketAddress remote) {
    int family = local.getAddress() instanceof Inet4Address ? AF_INET : AF_INET6;
    ByteBuffer out = request.asByteBuffer().order(ByteOrder.nativeOrder());
    out.putInt(REQUEST_BYTES).putShort(SOCK_DIAG_BY_FAMILY).putShort(NLM_F_REQUEST).putLong(0);
    out.put((byte) family).put((byte) IPPROTO_TCP).putShort((short) 0).putInt(ALL_STATES);
    out.order(ByteOrder.BIG_ENDIAN)
        .putChar((char) local.getPort())
        .putChar((char) remote.getPort());
    out.put(Arrays.copyOf(local.getAddress().getAddress(), ADDRESS_BYTES));
    out.put(Arrays.copyOf(remote.getAddress().getAddress(), ADDRESS_BYTES));
    out.order(ByteOrder.nativeOrder()).putInt(LOOPBACK_INTERFACE).putLong(NO_COOKIE);
  }

  @SuppressWarnings("restricted")
  private static MethodHandle function(
      String name, MemoryLayout result, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, parameters));
  }

  private static Object call(MethodHandle function, Object... arguments) {
    try {
      return function.invokeWithArguments(arguments);
    } catch (Error fatal) {
      throw fatal;
    } catch (Throwable impossible) {
      throw new AssertionError("a native function is declared wrongly", impossible);
    }
  }
}
