package baton.command;

import baton.server.net.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Checks on flags that the commands which run nodes have in common. */
public final class Flags {
  /** A colon before the first slash ends a scheme or a host, unless it is within a time of day. */
  private static final Pattern NOT_LOCAL =
      Pattern.compile("[^/]*((?<!\\d):|:(?![0-5]\\d(?!\\d)))|~|-$");

  private Flags() {}

  /** Reads {@code HOST:PORT}. */
  static Address address(String text) {
    try {
      return Address.parse(text);
    } catch (IllegalArgumentException wrong) {
      throw new TypeConversionException(wrong.getMessage());
    }
  }

  /**
   * Reads a local path. Whatever other tools take for another place is refused, since it would
   * otherwise become a folder of that name in the working directory.
   */
  public static Path path(String text) {
    if (text.isEmpty()) {
      throw new UsageException("A path is empty; write . for the working directory.");
    } else if (NOT_LOCAL.matcher(text).lookingAt()) {
      throw new UsageException(
          "'%s' is not a path on this host, and Baton takes no URL, remote host, ~ or - for one; write ./%s if you mean a file of that name."
              .formatted(text, text));
    }
    return Path.of(text);
  }

  /** As {@code --log} and Kafka take them. */
  public static String joined(List<Address> addresses) {
    return addresses.stream().map(Address::toString).collect(Collectors.joining(","));
  }

  static Path convertPath(String text) {
    try {
      return path(text);
    } catch (UsageException wrong) {
      throw new TypeConversionException(wrong.getMessage().replaceFirst("\\.$", ""));
    }
  }

  /** Reads an application, whose colons may join the entries of a class path. */
  public static final class ClassPathConverter implements ITypeConverter<Path> {
    @Override
    public Path convert(String text) {
      return text.isEmpty() || text.contains("://") ? convertPath(text) : Path.of(text);
    }
  }

  /** Reads a port number. */
  public static final class PortConverter implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      int port = text.matches("\\d{1,5}") ? Integer.parseInt(text) : 0;
      if (port < 1 || port > Address.LAST_PORT) {
        throw new TypeConversionException("'" + text + "' is not a port from 1 to 65535");
      }
      return port;
    }
  }

  /** Says which port is the trouble, before a library says it with a stack trace. */
  public static void requireFreePorts(Address first, int count) {
    if (first.port() + count - 1 > Address.LAST_PORT) {
      throw new UsageException(
          count + " ports are needed from " + first + " on, which is past 65535.");
    }
    for (int i = 0; i < count; i++) {
      InetSocketAddress address = first.plusPorts(i).resolve();
      if (address.isUnresolved()) {
        throw new UsageException("The host name " + first.host() + " is not known.");
      }
      try (ServerSocket probe = new ServerSocket()) {
        probe.setReuseAddress(true);
        probe.bind(address);
      } catch (IOException refused) {
        throw new UsageException(
            "Cannot listen on " + first.plusPorts(i) + ": " + refused.getMessage() + ".", refused);
      }
    }
  }
}
