package baton.server.effects;

import baton.engine.cluster.port.Provider;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A worker's receivers: those in the log, and for other classes those of its flags. Any thread may
 * use this.
 */
public final class ReceiverTable {
  /** The file is empty if the destination has its headers already. */
  record Entry(Destination destination, String headersFile) {}

  private final Map<String, Entry> ofFlags = new HashMap<>();
  private final Redactor redactor;
  private final SecretFiles<Map<String, String>> headerFiles;
  private volatile long copiedAtMillis;
  private volatile List<Provider> providers = List.of();
  private volatile Map<String, Entry> entries;

  /** The keys are the simple names of the effects' classes. */
  public ReceiverTable(Map<String, Destination> ofFlags) {
    ofFlags.forEach((name, destination) -> this.ofFlags.put(name, new Entry(destination, "")));
    entries = this.ofFlags;
    redactor = new Redactor(ofFlags.values());
    headerFiles =
        new SecretFiles<>(
            (text, file) -> {
              Map<String, String> headers = HeaderLines.parse(text, file);
              redactor.addHeaders(headers);
              return headers;
            });
  }

  /**
   * The log was copied at that time, so what was set before is another cluster's. A copy may be for
   * staging, and must not charge real cards unasked. Call it before the worker starts.
   */
  public void ignoreThoseSetBefore(long millis) {
    copiedAtMillis = millis;
  }

  public boolean isIgnored(Provider.Receiver receiver) {
    return receiver.setAtMillis() < copiedAtMillis;
  }

  /** Those of this worker's latest generation. */
  public List<Provider> providers() {
    return providers;
  }

  public boolean has(String effectName) {
    return entries.containsKey(effectName);
  }

  /**
   * Throws {@link IllegalArgumentException} unless this worker could use the receiver, and it is
   * fit for the log.
   */
  public void check(Provider.Receiver receiver) {
    Entry entry = entryOf(receiver);
    if (entry.destination.url().getRawQuery() != null) {
      throw new IllegalArgumentException(
          "The URL has a query, which may hold a secret and would be logged. Use --headers-file, or Http.query.");
    }
    var _ = destinationOf(entry);
  }

  public boolean isEmpty() {
    return entries.isEmpty();
  }

  public void adopt(List<Provider> next) {
    Map<String, Entry> all = new HashMap<>(ofFlags);
    for (Provider provider : next) {
      if (provider instanceof Provider.Receiver receiver && !isIgnored(receiver)) {
        all.put(receiver.effectName(), entryOf(receiver));
      }
    }
    entries = all;
    providers = next;
  }

  /** Null if there is none. */
  Entry entryOf(String effectName) {
    return entries.get(effectName);
  }

  /** It may read a file, and throws {@link IllegalArgumentException} if that is wrong. */
  Destination destinationOf(Entry entry) {
    return entry.headersFile.isEmpty()
        ? entry.destination
        : entry.destination.withHeaders(headerFiles.read(entry.headersFile));
  }

  String redact(String text) {
    return redactor.redact(text);
  }

  private static Entry entryOf(Provider.Receiver receiver) {
    return new Entry(ReceiverSettings.destinationOf(receiver, "--"), receiver.headersFile());
  }
}
