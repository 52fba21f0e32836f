package tpcc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.Entity;
import baton.NotFound;
import baton.World;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SalesTest {
  @BeforeEach
  void fill() {
    World.reset();
    Company.warehouse("w");
    Company.customers("w.d1", 0, 1);
    Company.items("i", 0, 2);
    Company.stock("w", "i", 0, 2);
  }

  @Test
  void anOrderIsNumberedTaxedAndTakenFromStock() {
    var wishes = List.of(new Sales.Wish("i0", "w", 5), new Sales.Wish("i1", "w", 1));

    assertThat(Sales.newOrder("w", 1, 0, wishes))
        .isEqualTo(new Sales.Confirmation(0, 631 * 110 / 100, List.of(96, 10)));
    assertThat(Company.quantitySold("w", "i", 0, 2)).isEqualTo(6);
    assertThat(Company.orderLines("w.d1", new int[] {0})).isEqualTo(2);
  }

  @Test
  void anUnknownItemFailsTheOrder() {
    assertThatThrownBy(() -> Sales.newOrder("w", 1, 0, List.of(new Sales.Wish("i9", "w", 1))))
        .isInstanceOf(NotFound.class);
  }

  @Test
  void aPaymentReachesWarehouseDistrictAndCustomer() {
    assertThat(Sales.payment("w", 1, "w.d1.c0", 250)).isEqualTo(-250);
    assertThat(Entity.get(Warehouse.class, "w").yearCents()).isEqualTo(250);
    assertThat(Entity.get(District.class, "w.d1").books()).isEqualTo(new District.Books(250, 0));
    assertThat(Company.centsPaid("w.d1", 0, 1)).isEqualTo(250);
  }
}
