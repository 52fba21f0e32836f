package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.abi.jar.JarLoader;
import baton.steps.run.Programs;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.attribute.RuntimeVisibleAnnotationsAttribute;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A jar of 0.2.0 lacks the marks that say how an argument is made from JSON. */
class UnmarkedJarsTest {
  /** Expected to fail: this part of compiler-4 is in the README's known issues. */
  @Test
  void knownIssueAnArgumentSkipsItsConstructor() {
    byte[] jar =
        OneWorker.jarOf(
            """
            public class Main {
              static class Money {
                final long cents;
                Money(long cents) {
                  if (cents < 0) throw new IllegalArgumentException("negative");
                  this.cents = cents;
                }
              }
              @Workflow public static long pay(Money money) { return money.cents; }
            }
            """);
    assertThat(payLessThanNothing(jar)).contains("negative");

    String reply = payLessThanNothing(unmarked(jar));

    assertThatThrownBy(() -> assertThat(reply).contains("negative"))
        .isInstanceOf(AssertionError.class);
  }

  private static String payLessThanNothing(byte[] jar) {
    return new OneWorker(Programs.load(jar), Map.of()).run("pay", "[{\"cents\": -5}]");
  }

  static byte[] unmarked(byte[] jar) {
    String name = "shop/Main.class";
    JarLoader entries = new JarLoader(jar);
    ClassFile files = ClassFile.of();
    byte[] main =
        files.transformClass(
            files.parse(entries.entry(name)),
            ClassTransform.dropping(RuntimeVisibleAnnotationsAttribute.class::isInstance));
    return entries.with(Map.of(name, main));
  }
}
