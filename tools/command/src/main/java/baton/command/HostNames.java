package baton.command;

import baton.server.names.ProcessResolver;
import baton.server.net.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks the address that a node gives the others. Its name may move, as that of a pod does. */
public final class HostNames {
  private static final Logger LOG = LoggerFactory.getLogger(HostNames.class);

  /** Kubernetes' name servers keep an answer or a failure for 30 s by default. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(45);

  private HostNames() {}

  /**
   * Waits a while for a node's own name to give an address of this host. It may be published only
   * after the node has started, and until then be unknown, or give a predecessor's address.
   *
   * @throws UsageException if no other node could ever call it there
   */
  public static void await(Address own, List<Address> logNodes) throws InterruptedException {
    Optional<String> obstacle = obstacleTo(own);
    if (obstacle.isPresent()) {
      LOG.warn(
          "The host name {} {}; waiting up to {} s for it",
          own.host(),
          obstacle.get(),
          LONGEST_WAIT.toSeconds());
      long startNanos = System.nanoTime();
      do {
        Thread.sleep(ProcessResolver.CACHE_TIME);
      } while (obstacleTo(own).isPresent()
          && System.nanoTime() - startNanos < LONGEST_WAIT.toNanos());
    }
    if (own.resolve().getAddress() instanceof InetAddress address
        && (address.isAnyLocalAddress() || address.isMulticastAddress())) {
      throw new UsageException(
          "--address %s names no single host; give the address at which the others reach this one."
              .formatted(own));
    } else if (own.isLoopback() && logNodes.stream().anyMatch(HostNames::isElsewhere)) {
      LOG.warn("The log is on other hosts, from which no node can reach --address {}", own);
    }
  }

  /** Empty also for an IP address, which waiting would not change. */
  private static Optional<String> obstacleTo(Address own) {
    if (!(own.resolve().getAddress() instanceof InetAddress address)) {
      return Optional.of("is not known");
    }
    boolean isName = address.toString().charAt(0) != '/';
    return isName && !isOfThisHost(address)
        ? Optional.of("gives " + address.getHostAddress() + ", which is not this host's address")
        : Optional.empty();
  }

  private static boolean isElsewhere(Address node) {
    return node.resolve().getAddress() instanceof InetAddress address && !isOfThisHost(address);
  }

  private static boolean isOfThisHost(InetAddress address) {
    try (ServerSocket probe = new ServerSocket()) {
      probe.bind(new InetSocketAddress(address, 0));
      return true;
    } catch (IOException cannotBind) {
      return false;
    }
  }
}
