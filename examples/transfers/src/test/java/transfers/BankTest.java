package transfers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.World;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BankTest {
  private Account ann;
  private Account bob;

  @BeforeEach
  void open() {
    World.reset();
    ann = new Account("ann", 100);
    bob = new Account("bob", 0);
  }

  @Test
  void bothStylesMoveMoney() {
    Bank.transfer(ann, bob, 30);
    Bank.transferWithSetters(ann, bob, 20);
    Bank.transferWithSetters(ann, ann, 5);
    assertThat(Bank.balances(List.of(ann, bob))).containsExactly(50L, 50L);
  }

  @Test
  void neitherStyleOverdraws() {
    assertThatThrownBy(() -> Bank.transfer(bob, ann, 1)).isInstanceOf(InsufficientFunds.class);
    assertThatThrownBy(() -> Bank.transferWithSetters(bob, ann, 1))
        .isInstanceOf(InsufficientFunds.class);
  }
}
