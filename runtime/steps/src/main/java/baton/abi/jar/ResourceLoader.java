package baton.abi.jar;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.stream.Stream;

/** A class loader whose resources are in memory, and do not include its parent's. */
public abstract class ResourceLoader extends ClassLoader {
  protected ResourceLoader(String name, ClassLoader parent) {
    super(name, parent);
  }

  /** The contents of every resource that has this name. */
  protected abstract List<byte[]> contentsOf(String name);

  @Override
  public final URL getResource(String name) {
    return resources(name).findFirst().orElse(null);
  }

  @Override
  public final Enumeration<URL> getResources(String name) {
    return Collections.enumeration(resources(name).toList());
  }

  @Override
  public final Stream<URL> resources(String name) {
    return contentsOf(name).stream().map(content -> urlOf(name, content));
  }

  private static URL urlOf(String name, byte[] content) {
    URLStreamHandler handler =
        new URLStreamHandler() {
          @Override
          protected URLConnection openConnection(URL url) {
            return new URLConnection(url) {
              @Override
              public void connect() {}

              @Override
              public InputStream getInputStream() {
                return new ByteArrayInputStream(content);
              }
            };
          }
        };
    try {
      return URL.of(new URI("memory", null, "/" + name, null), handler);
    } catch (MalformedURLException | URISyntaxException e) {
      throw new IllegalArgumentException(name, e);
    }
  }
}
