package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A deploy treats an inherited field alike, whether or not the stored subclass has a name. */
class InheritedFieldsTest {
  private static final String SOURCE =
      """
      public class Main {
        @Workflow public static void open() { new Customer("ann"); }
        @Workflow public static String show() { return Entity.get(Customer.class, "ann").show(); }
      }
      abstract class Voucher { %s }
      class ForBooks extends Voucher { ForBooks(long amount) { super(amount); } }
      class Customer extends Entity {
        final Voucher voucher = make();
        Customer(String key) { super(key); }
        static Voucher make() { %s }
        String show() { return "" + %s; }
      }
      """;
  private static final String CENTS = "long cents; Voucher(long amount) { cents = amount; }";

  enum Subclass {
    NAMED("return new ForBooks(5000);", "ForBooks"),
    LOCAL(
        "class Gift extends Voucher { Gift() { super(5000); } } return new Gift();",
        "Customer.1Gift"),
    ANONYMOUS("return new Voucher(5000) {};", "Customer.1"),
    ANONYMOUS_GRANDCHILD("return new ForBooks(5000) {};", "Customer.1");

    private final String making;
    private final String centsField;

    Subclass(String making, String name) {
      this.making = making;
      centsField = name + ".cents";
    }

    String source(String members, String shown) {
      return SOURCE.formatted(members, making, shown);
    }

    Deploys stored() {
      Deploys deploys = new Deploys(source(CENTS, "voucher.cents"));
      deploys.write("open", "[]");
      return deploys;
    }
  }

  @ParameterizedTest
  @EnumSource
  void aRenamedFieldNeedsItsAnnotation(Subclass subclass) {
    Deploys deploys = subclass.stored();
    String renamed = CENTS.replace("cents", "left");

    assertThat(deploys.deploy(subclass.source(renamed, "voucher.left")))
        .first()
        .asString()
        .contains("--drop " + subclass.centsField);
    assertThat(deploys.deploy(subclass.source("@Renamed(\"cents\") " + renamed, "voucher.left")))
        .isEmpty();
    assertThat(deploys.read("show", "[]")).isEqualTo("5000");
  }

  @ParameterizedTest
  @EnumSource
  void anAddedFieldHasItsInitialValue(Subclass subclass) {
    Deploys deploys = subclass.stored();

    assertThat(deploys.deploy(subclass.source(CENTS + "int uses = 3;", "voucher.uses"))).isEmpty();
    assertThat(deploys.read("show", "[]")).isEqualTo("3");
  }

  @ParameterizedTest
  @EnumSource
  void aDroppedValueIsPurgedAndNeverComesBack(Subclass subclass) {
    Deploys deploys = subclass.stored();

    assertThat(deploys.deploy(subclass.source("Voucher(long amount) {}", "0"), subclass.centsField))
        .isEmpty();
    assertThat(deploys.lastReview().warnings()).contains("  " + subclass.centsField);
    assertThat(deploys.holdsDroppedValues("Customer", "ann")).isTrue();
    assertThat(
            deploys.deploy(subclass.source("long cents; Voucher(long amount) {}", "voucher.cents")))
        .isEmpty();
    assertThat(deploys.read("show", "[]")).isEqualTo("0");
  }
}
