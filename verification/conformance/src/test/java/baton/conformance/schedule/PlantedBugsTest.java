package baton.conformance.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.MethodModel;
import java.util.function.IntUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shows that the campaign can fail, by running it on an engine with one method emptied. */
@Tag("campaign")
class PlantedBugsTest {
  private static final int FEW_SEEDS = 20;
  private static final int MANY_SEEDS = 200;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "LoanCache.sendRevocation",
        "Reconnaissance.undoAllThatDoNotStand",
        "Huddle.undoRunning",
        "WriteBacks.verify",
        "WriteBacks.verifyAgainstThoseThatStand",
        "RequestDeduplicator.commit",
        "RequestDeduplicator.report",
        "Lender.logForReplay",
        "Replay.dropStruckCalls",
        "Lender.report"
      })
  void isCaught(String emptiedMethod) throws ReflectiveOperationException {
    assertThat(countFailures(emptiedMethod, FEW_SEEDS)).isPositive();
  }

  /** Few seeds reach these methods, so the campaign is less sensitive to them. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "Huddle.strikeFromFirstOf",
        "WriteBacks.forgetFrom",
        "WriteBacks.applyCorrections"
      })
  void aBugOnARarePathIsCaught(String emptiedMethod) throws ReflectiveOperationException {
    assertThat(countFailures(emptiedMethod, MANY_SEEDS)).isPositive();
  }

  @Test
  void theSameSeedsPassWithNothingPlanted() throws ReflectiveOperationException {
    assertThat(countFailures("Nothing.atAll", MANY_SEEDS)).isZero();
  }

  private static int countFailures(String emptiedMethod, int seedCount)
      throws ReflectiveOperationException {
    String className = "baton.engine.schedule." + emptiedMethod.split("\\.")[0];
    String methodName = emptiedMethod.split("\\.")[1];
    ReplacingLoader loader =
        new ReplacingLoader(
            (name, bytes) -> name.equals(className) ? plant(methodName, bytes) : bytes);
    return ((IntUnaryOperator) loader.newInstanceOf(Seeds.class)).applyAsInt(seedCount);
  }

  static final class Seeds implements IntUnaryOperator {
    @Override
    public int applyAsInt(int seedCount) {
      return (int) LongStream.range(0, seedCount).filter(n -> fails(4 * n)).limit(1).count();
    }

    private static boolean fails(long seed) {
      try {
        SeededRun.run(Scenarios.of(seed), seed, null);
        return false;
      } catch (AssertionError | IllegalStateException caught) {
        return true;
      }
    }
  }

  private static byte[] plant(String methodName, byte[] original) {
    ClassTransform emptying =
        (type, element) -> {
          if (element instanceof MethodModel method
              && method.methodName().equalsString(methodName)) {
            int flags = method.flags().flagsMask();
            type.withMethodBody(
                method.methodName(), method.methodType(), flags, CodeBuilder::return_);
          } else {
            type.with(element);
          }
        };
    return ClassFile.of().transformClass(ClassFile.of().parse(original), emptying);
  }
}
