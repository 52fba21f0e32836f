package baton.command;

import baton.server.net.Address;
import java.io.IOException;
import java.io.Reader;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.stream.Collectors;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Checks on flags that the commands which run nodes have in common. */
public final class Flags {
  private Flags() {}

  /** Reads {@code HOST:PORT}. */
  static Address address(String text) {
    try {
      return Address.parse(text);
    } catch (IllegalArgumentException wrong) {
      throw new TypeConversionException(wrong.getMessage());
    }
  }

  /** As {@code --log} and Kafka take them. */
  public static String joined(List<Address> addresses) {
    return addresses.stream().map(Address::toString).collect(Collectors.joining(","));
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

  /** Settings with secrets come from a file, never from a flag. No file means no settings. */
  public static Properties properties(Path file) throws IOException {
    Properties properties = new Properties();
    if (file != null) {
      try (Reader reader = Files.newBufferedReader(file)) {
        properties.load(reader);
      }
    }
    return properties;
  }
}
