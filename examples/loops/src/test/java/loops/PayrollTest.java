package loops;

import static org.assertj.core.api.Assertions.assertThat;

import baton.World;
import org.junit.jupiter.api.Test;

class PayrollTest {
  @Test
  void paysEachMemberOfTheTeamOnce() {
    World.reset();
    Payroll.hire("e", 0, 4);

    assertThat(Payroll.run("e", 1, 3, 2))
        .containsExactly(new Payslip("e1", 4_200), new Payslip("e2", 4_400));
    assertThat(Payroll.paid("e", 0, 4)).containsExactly(0L, 4_200L, 4_400L, 0L);
  }
}
