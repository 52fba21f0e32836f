package baton.cli.remote;

import baton.client.Call;
import baton.engine.state.DatedIds;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.UUID;

/**
 * The calls that one {@code baton each} makes, with request IDs that are the same every time.
 *
 * @param classes the concrete ones that it covers, whether or not they have entities now
 */
record BulkJob(
    String name, String className, String method, List<Item> items, List<String> classes) {
  /** So a job can be resumed for a week, however soon the cluster expires IDs. */
  private static final Duration DATED_AHEAD = Duration.ofDays(7);

  private static final int ID_BYTES = 16;

  /**
   * One call.
   *
   * @param line in the file, counted from 1, or zero if the key was listed
   * @param key null for a static workflow
   * @param subclass the entity's class, or null if that is the job's own
   */
  record Item(int line, String key, String argumentsJson, String subclass) {
    Item(int line, String key, String argumentsJson) {
      this(line, key, argumentsJson, null);
    }

    int characters() {
      return argumentsJson.length() + (key == null ? 0 : key.length());
    }

    @Override
    public String toString() {
      return line > 0 ? "line " + line : "the key " + PrintedText.ofKey(key);
    }
  }

  BulkJob(String name, String className, String method, List<Item> items) {
    this(name, className, method, items, List.of(className));
  }

  /** Whether its calls are known by their places, as those of a static workflow are. */
  boolean isNumbered() {
    return !items.isEmpty() && items.getFirst().key() == null;
  }

  String classOf(Item item) {
    return item.subclass() == null ? className : item.subclass();
  }

  /** Of the calls and not of their spelling, so an editor may change the blanks within a line. */
  String digestOfFirst(int count) {
    String digest = className + "." + method;
    for (Item item : items.subList(0, count)) {
      digest =
          HexFormat.of()
              .formatHex(digestOf(digest + ArgumentText.read(item.argumentsJson())).array());
    }
    return digest;
  }

  Call<JsonNode> callAt(int index) {
    return callOn(classOf(items.get(index)), index);
  }

  /** The calls that have the same usual ID: those of that key in the job's other classes. */
  List<Call<JsonNode>> namesakesAt(int index) {
    return classes.stream()
        .filter(each -> !each.equals(classOf(items.get(index))))
        .map(each -> callOn(each, index))
        .toList();
  }

  private Call<JsonNode> callOn(String owner, int index) {
    Item item = items.get(index);
    return Call.named(owner, item.key(), method, ArgumentText.readArguments(item.argumentsJson()))
        .withId(idAt(index));
  }

  /**
   * Later versions must give the same IDs, or they would run a resumed job again. A numbered job
   * has IDs beyond its end too. Blank lines have none, since editors add and remove those.
   */
  String idAt(int index) {
    return idOf(isNumbered() ? "line " + (index + 1) : "key " + items.get(index).key());
  }

  /** For an entity whose usual ID has gone to one of another class with the same key. */
  String secondIdAt(int index) {
    return idOf("entity " + classOf(items.get(index)) + "/" + items.get(index).key());
  }

  String idOf(String subject) {
    String lowerCase = name.toLowerCase(Locale.ROOT);
    long millis = DatedIds.millisOf(lowerCase);
    boolean isDated = millis != DatedIds.UNDATED;
    ByteBuffer digest = digestOf(name.length() + " " + (isDated ? lowerCase : name) + subject);
    return isDated
        ? DatedIds.of(millis + DATED_AHEAD.toMillis(), withVariant(digest))
        : "each-" + HexFormat.of().formatHex(digest.array(), 0, ID_BYTES);
  }

  private static UUID withVariant(ByteBuffer bits) {
    return new UUID(bits.getLong(), bits.getLong() >>> 2 | Long.MIN_VALUE);
  }

  /** Of its characters, since an encoder would make all lone surrogates the same. */
  private static ByteBuffer digestOf(String text) {
    ByteBuffer characters = ByteBuffer.allocate(Character.BYTES * text.length());
    characters.asCharBuffer().put(text);
    try {
      return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(characters.array()));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
