/** An argument's constructor fails in the JVM's or the JDK's own words. */
public class Main extends Boxes {
  sealed interface Payment permits Card, Voucher {}

  record Card(String number) implements Payment {}

  record Voucher(String code) implements Payment {}

  record Refund(Payment payment) {
    Refund {
      if (((Card) payment).number().isBlank()) {
        throw new IllegalArgumentException("no card number");
      }
    }
  }

  record Ranking(List<Card> cards) {
    Ranking {
      cards = cards.stream().sorted().toList();
    }
  }

  // > Main.refund [{"payment": {"@type": "Card", "number": "4242"}}]
  // > aborts Main.refund [{"payment": {"@type": "Voucher", "code": "spring"}}]
  @Workflow
  public static int refund(Refund refund) {
    return 1;
  }

  // > aborts Main.rank [{"cards": [{"number": "1"}, {"number": "2"}]}]
  @Workflow
  public static int rank(Ranking ranking) {
    return ranking.cards().size();
  }
}
