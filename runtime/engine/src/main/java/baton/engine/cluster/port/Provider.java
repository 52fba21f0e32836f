package baton.engine.cluster.port;

import baton.steps.bytes.Tag;

/**
 * What an operator has told the cluster of a party outside it. The roster carries these, and only
 * the worker's process gives them a meaning. They are logged, so they name the files that hold
 * secrets, and hold none themselves.
 */
public sealed interface Provider {
  /** A cluster has at most one provider with each. */
  String key();

  /**
   * Where and how one class of effect is sent. The settings are as the operator wrote them, and are
   * empty where none was given.
   */
  @Tag(1)
  record Receiver(
      @Tag(1) String effectName,
      @Tag(2) String url,
      @Tag(3) String headersFile,
      @Tag(4) String body,
      @Tag(5) String answers,
      @Tag(6) String rate,
      @Tag(7) String inFlight,
      @Tag(8) long setAtMillis)
      implements Provider {
    public static String keyOf(String effectName) {
      return "effect " + effectName;
    }

    @Override
    public String key() {
      return keyOf(effectName);
    }
  }

  /** Who may post webhooks under that name, and which {@code Class.method} takes them. */
  @Tag(2)
  record WebhookSource(
      @Tag(1) String name,
      @Tag(2) String workflow,
      @Tag(3) String signature,
      @Tag(4) String secretFile)
      implements Provider {
    public static String keyOf(String name) {
      return "webhook " + name;
    }

    @Override
    public String key() {
      return keyOf(name);
    }
  }
}
