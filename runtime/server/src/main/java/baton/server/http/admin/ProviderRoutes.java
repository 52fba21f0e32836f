package baton.server.http.admin;

import baton.engine.cluster.port.Provider;
import baton.server.effects.ReceiverTable;
import baton.server.http.backend.Backend;
import baton.server.http.calls.CallRoutes;
import baton.server.http.exchange.HttpExchange;
import baton.server.http.exchange.Refusal;
import baton.server.http.exchange.Response;
import baton.server.http.webhooks.WebhookRoute;
import baton.steps.calls.BadCall;
import baton.steps.calls.JsonInput;
import baton.steps.program.Program;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/** Lists, sets and removes the receivers of effects and the sources of webhooks. */
public final class ProviderRoutes {
  public static final int MAX_BYTES = 2 << 10;

  private static final String JAVA_NAME =
      "\\p{javaJavaIdentifierStart}\\p{javaJavaIdentifierPart}{0,199}";

  private final Backend backend;
  private final CallRoutes calls;
  private final WebhookRoute webhooks;

  public ProviderRoutes(Backend backend, CallRoutes calls, WebhookRoute webhooks) {
    this.backend = backend;
    this.calls = calls;
    this.webhooks = webhooks;
  }

  public void list(HttpExchange exchange) {
    Program program = calls.program();
    // Only an answer from a batch shows that this worker's roster is the cluster's.
    calls.afterALookUp(exchange, () -> listing(program));
  }

  private Response listing(Program program) {
    ReceiverTable table = backend.admin().receivers();
    List<Provider> receivers = new ArrayList<>();
    List<Provider> ignored = new ArrayList<>();
    List<Provider> sources = new ArrayList<>();
    TreeSet<String> others = new TreeSet<>(program.catalogue().effectNames());
    for (Provider provider : table.providers()) {
      if (!(provider instanceof Provider.Receiver receiver)) {
        sources.add(provider);
      } else if (table.isIgnored(receiver)) {
        ignored.add(receiver);
      } else {
        receivers.add(receiver);
        others.remove(receiver.effectName());
      }
    }
    return AdminRoutes.json(
        Map.of(
            "receivers", receivers,
            "receiversOfTheOriginal", ignored,
            "effectsWithFlags", others.stream().filter(table::has).toList(),
            "effectsWithNoReceiver", others.stream().filter(name -> !table.has(name)).toList(),
            "webhooks", sources));
  }

  public void setReceiver(HttpExchange exchange, String effectName) {
    if (!effectName.matches(JAVA_NAME)) {
      throw Refusal.malformed(BadCall.quote(effectName) + " is not the simple name of a class");
    }
    Map<String, String> given =
        settingsIn(exchange, "url", "headersFile", "body", "answers", "rate", "inFlight");
    var receiver =
        new Provider.Receiver(
            effectName,
            given.get("url"),
            given.get("headersFile"),
            given.get("body"),
            given.get("answers"),
            given.get("rate"),
            given.get("inFlight"),
            System.currentTimeMillis());
    check(() -> backend.admin().receivers().check(receiver));
    boolean isKnown = calls.program().catalogue().effectNames().contains(effectName);
    change(
        exchange,
        receiver.key(),
        List.of(receiver),
        "Every worker sends %s to %s.%s"
            .formatted(effectName, receiver.url(), remarkUnless(isKnown, "effect")));
  }

  public void setWebhook(HttpExchange exchange, String name) {
    Map<String, String> given = settingsIn(exchange, "workflow", "signature", "secretFile");
    var source =
        new Provider.WebhookSource(
            name, given.get("workflow"), given.get("signature"), given.get("secretFile"));
    if (!name.matches("[\\w-]{1,100}")) {
      throw Refusal.malformed(
          "a webhook's name is 1 to 100 letters, digits, hyphens or underscores");
    } else if (!source.workflow().matches(JAVA_NAME + "\\." + JAVA_NAME)) {
      throw Refusal.malformed("name the workflow as Class.method");
    }
    check(() -> webhooks.check(source));
    change(
        exchange,
        source.key(),
        List.of(source),
        "Every worker takes /v1/webhooks/%s, for %s.%s"
            .formatted(
                name,
                source.workflow(),
                remarkUnless(exists(source.workflow()), "static workflow")));
  }

  public void removeReceiver(HttpExchange exchange, String effectName) {
    remove(exchange, Provider.Receiver.keyOf(effectName));
  }

  public void removeWebhook(HttpExchange exchange, String name) {
    remove(exchange, Provider.WebhookSource.keyOf(name));
  }

  /** One that is not there is no error, since this may be the retry of a removal. */
  private void remove(HttpExchange exchange, String key) {
    boolean isThere =
        backend.admin().receivers().providers().stream().anyMatch(each -> each.key().equals(key));
    change(
        exchange, key, List.of(), (isThere ? "Removed the %s." : "There is no %s.").formatted(key));
  }

  /** A workflow that is missing may come with the next deploy, but one that is unfit is refused. */
  private boolean exists(String workflow) {
    String[] names = workflow.split("\\.", 2);
    try {
      var _ = calls.program().catalogue().takerOfWebhooks(names[0], names[1]);
      return true;
    } catch (BadCall problem) {
      if (problem.isUnknownWorkflow()) {
        return false;
      }
      throw Refusal.of(problem);
    }
  }

  private static String remarkUnless(boolean isKnown, String kind) {
    return isKnown ? "" : " The code that runs now has no such " + kind + ", so check the name.";
  }

  private void change(HttpExchange exchange, String key, List<Provider> next, String message) {
    AdminRoutes.await(exchange, backend.admin().changeProvider(key, next).thenApply(_ -> message));
  }

  private static void check(Runnable test) {
    try {
      test.run();
    } catch (IllegalArgumentException wrong) {
      throw Refusal.malformed(wrong.getMessage());
    }
  }

  /** Each of those names, with an empty value if it is not given. */
  private static Map<String, String> settingsIn(HttpExchange exchange, String... names) {
    Map<String, String> settings = new HashMap<>();
    List.of(names).forEach(name -> settings.put(name, ""));
    try {
      return JsonInput.read(
          exchange.body(), 0, exchange.bodyLength(), "the settings", json -> fill(settings, json));
    } catch (BadCall wrong) {
      throw Refusal.of(wrong);
    }
  }

  private static Map<String, String> fill(Map<String, String> settings, JsonParser json)
      throws IOException {
    boolean isRight = json.nextToken() == JsonToken.START_OBJECT;
    for (String name; isRight && (name = json.nextFieldName()) != null; ) {
      isRight = json.nextToken() == JsonToken.VALUE_STRING && settings.containsKey(name);
      settings.replace(name, json.getText());
    }
    if (!isRight) {
      throw Refusal.malformed(
          "the body must be a JSON object of strings, out of " + new TreeSet<>(settings.keySet()));
    }
    return settings;
  }
}
