package chains;

import static org.assertj.core.api.Assertions.assertThat;

import baton.Entity;
import baton.World;
import java.util.List;
import org.junit.jupiter.api.Test;

class DepotTest {
  @Test
  void eachDepotEarnsItsFeeAndATenthOfWhatLiesBeyond() {
    World.reset();
    Network.open("d", 0, 2);
    Depot first = Entity.get(Depot.class, "d0");

    assertThat(first.carry(10, List.of("d1", "d0"))).isEqualTo(200 + 230 + 243);
    assertThat(Network.books(List.of(first, Entity.get(Depot.class, "d1"))))
        .containsExactly(new Depot.Books(2, 443), new Depot.Books(1, 230));
  }
}
