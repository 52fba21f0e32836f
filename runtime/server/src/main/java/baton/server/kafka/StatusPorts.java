package baton.server.kafka;

import baton.server.kafka.status.LogNodePorts;
import baton.server.net.Address;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Puts one question to the status ports of all log nodes, side by side. */
final class StatusPorts {
  private StatusPorts() {}

  /** Blocks. The answers go by the address at which workers know each node. */
  static <T> Map<String, T> askAll(KafkaSettings settings, Function<Address, T> question) {
    Map<String, CompletableFuture<T>> asked = new LinkedHashMap<>();
    for (String listed :
        settings.addresses().current().orElse(List.of(settings.bootstrapServers().split(",")))) {
      Address node = Address.parse(listed);
      if (node.port() + LogNodePorts.COUNT - 1 <= Address.LAST_PORT) {
        asked.put(
            listed,
            CompletableFuture.supplyAsync(
                () -> question.apply(LogNodePorts.status(node)), Thread::startVirtualThread));
      }
    }
    Map<String, T> answers = new LinkedHashMap<>();
    asked.forEach((node, answer) -> answers.put(node, answer.join()));
    return answers;
  }
}
