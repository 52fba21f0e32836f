package kestrel;

import static org.assertj.core.api.Assertions.assertThat;

import baton.Entity;
import baton.Page;
import baton.World;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class OrdersTest {
  private final World world = World.reset();

  @Test
  void eachBuyerSeesTheirOwnOrdersWithTheNewestFirst() {
    Setup.event("gig", 1);
    Setup.sections("gig", 0, 1);
    Setup.buyer("ann", List.of(1_000_000L), 99);
    Setup.buyer("bo", List.of(1_000_000L), 99);
    Buyer ann = Entity.get(Buyer.class, "ann");
    Buyer bo = Entity.get(Buyer.class, "bo");
    for (int number = 0; number <= 21; number++) {
      world.advanceTo(Instant.ofEpochSecond(number));
      world.beginRequest("r" + number);
      Orders.buy(number == 5 ? bo : ann, Entity.get(Event.class, "gig"), 1);
    }

    Page<Order> first = Orders.newestFirst(ann, null);

    assertThat(first.values()).hasSize(20).map(Order::key).startsWith("r21", "r20").endsWith("r1");
    assertThat(Orders.newestFirst(ann, first.next()).values())
        .map(Order::key)
        .containsExactly("r0");
    assertThat(Orders.newestFirst(bo, null).values()).map(Order::key).containsExactly("r5");
  }
}
