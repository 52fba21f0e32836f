package baton.server.http.admin;

import static org.assertj.core.api.Assertions.assertThat;

import baton.Workflow;
import baton.server.http.exchange.CallRights;
import baton.steps.calls.Catalogue;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OpenApiTest {
  static final class Order {
    record View(long cents) {}

    @Workflow
    public static View show() {
      return new View(1);
    }
  }

  static final class Event {
    record View(String city) {}

    @Workflow
    public static View show() {
      return new View("Oslo");
    }
  }

  record OrderView(int rival) {
    @Workflow
    public static OrderView show() {
      return new OrderView(1);
    }
  }

  @Test
  void aNewWorkflowLeavesTheNamesOfOtherSchemas() {
    JsonNode before = schemasOf(Order.class, Order.View.class);
    JsonNode after = schemasOf(Order.class, Order.View.class, Event.class, Event.View.class);

    assertThat(before.at("/OpenApiTestOrderView/properties").has("cents")).isTrue();
    assertThat(after.at("/OpenApiTestEventView/properties").has("city")).isTrue();
    assertThat(after.properties()).containsAll(before.properties());
  }

  @Test
  void aNameThatTwoTypesWantGoesToNeither() {
    JsonNode schemas = schemasOf(Order.class, Order.View.class, OrderView.class);

    assertThat(schemas.has("OpenApiTestOrderView")).isFalse();
    assertThat(schemas.get(Order.View.class.getCanonicalName()).toString()).contains("cents");
    assertThat(schemas.get(OrderView.class.getCanonicalName()).toString()).contains("rival");
  }

  record Totals(Map<Order.View, Long> byOrder) {
    @Workflow
    public static Totals show() {
      return new Totals(Map.of());
    }
  }

  @Test
  void aMapWithRecordsAsKeysIsAnArrayOfEntries() {
    JsonNode map =
        schemasOf(Totals.class, Order.View.class)
            .at("/OpenApiTestTotals/properties/byOrder/anyOf/0");

    assertThat(map.at("/items/required")).hasToString("[\"key\",\"value\"]");
  }

  private static JsonNode schemasOf(Class<?>... classes) {
    return OpenApi.describe(Catalogue.of(List.of(classes), List.of()), CallRights.ALL)
        .at("/components/schemas");
  }
}
