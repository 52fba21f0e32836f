package baton.abi.util;

import static org.assertj.core.api.Assertions.assertThat;

import baton.abi.values.Context;
import baton.steps.release.CompilerRelease;
import java.math.MathContext;
import java.time.chrono.IsoChronology;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;

class HashesTest {
  /** One JVM cannot show that two would differ, so the answers are spelled out. */
  @Test
  void valuesThatTheJdkHashesByAnAddressHashByTheirText() {
    assertThat(Hashes.of(List.of(MathContext.DECIMAL32, IsoChronology.INSTANCE)))
        .isEqualTo(List.of("precision=7 roundingMode=HALF_EVEN", "ISO").hashCode());
    assertThat(Hashes.of(Character.UnicodeBlock.GREEK)).isEqualTo("GREEK".hashCode());
  }

  @Test
  void aNumberThatIsEqualOnlyToItselfHashesToZero() {
    assertThat(Hashes.of(new LongAdder())).isZero();
  }

  /** Collisions are charged for, so a large set of them would abort. */
  @Test
  void aTableStillSpreadsSuchNumbers() {
    LongAdder adder = new LongAdder();
    assertThat(TableKeys.hashOf(adder)).isEqualTo(adder.hashCode());
  }

  @Test
  void theLastReleasesJarsHashThemAsTheyDid() {
    Context outer =
        Context.install(
            new Context(List.of(), null) {
              @Override
              public CompilerRelease compiler() {
                return CompilerRelease.V0_3_0;
              }
            });
    try {
      LongAdder adder = new LongAdder();
      assertThat(Hashes.of(adder)).isEqualTo(adder.hashCode());
    } finally {
      Context.install(outer);
    }
  }
}
