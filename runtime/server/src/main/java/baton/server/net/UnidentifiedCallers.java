package baton.server.net;

import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Bounds the accepted connections that have not yet said {@link Hello}, so that strangers cannot
 * use up the process's files. The address with the most loses its oldest, so a flood from elsewhere
 * does not cut a worker's handshake short.
 */
final class UnidentifiedCallers {
  /** Above the handshakes that may wait for their turn, which have a bound of their own. */
  static final int MAX_COUNT = 1_200;

  private final Map<InetAddress, SequencedSet<Channel>> byAddress = new HashMap<>();
  private final Map<Channel, InetAddress> addresses = new HashMap<>();

  void add(Channel channel) {
    if (!(channel.remoteAddress() instanceof InetSocketAddress remote)) {
      return; // It has closed already.
    }
    addresses.put(channel, remote.getAddress());
    byAddress.computeIfAbsent(remote.getAddress(), _ -> new LinkedHashSet<>()).add(channel);
    channel.closeFuture().addListener(_ -> remove(channel));
    if (addresses.size() > MAX_COUNT) {
      Channel oldest =
          Collections.max(byAddress.values(), Comparator.comparingInt(SequencedSet::size))
              .getFirst();
      remove(oldest);
      oldest.close();
    }
  }

  void remove(Channel channel) {
    if (addresses.remove(channel) instanceof InetAddress address) {
      byAddress.get(address).remove(channel);
      byAddress.computeIfPresent(address, (_, left) -> left.isEmpty() ? null : left);
    }
  }
}
