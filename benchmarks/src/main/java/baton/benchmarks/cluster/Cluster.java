package baton.benchmarks.cluster;

import java.io.IOException;
import java.net.URI;
import java.util.List;

/** Something that serves the HTTP API. Closing it stops only what the driver itself started. */
public interface Cluster extends AutoCloseable {
  List<URI> urls() throws IOException;

  /** Its processes, if they are on this host. */
  List<Node> nodes() throws IOException;

  @Override
  void close() throws IOException;

  /** Somebody else's workers. */
  record Remote(List<URI> urls) implements Cluster {
    @Override
    public List<Node> nodes() {
      return List.of();
    }

    @Override
    public void close() {}
  }
}
