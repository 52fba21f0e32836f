package baton.abi.charges;

import static org.assertj.core.api.Assertions.assertThat;

import baton.abi.meter.Meter;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CasesTest {
  private static final int[] LETTERS =
      ("ΣΣΣΑσςIiİıJĮÌßŉﬁᾳᵢʰⅠ𐐀𐐨aZ1$%#&-_.,'\"  \t\n\r;:!?()[]{}<>=+*/|一漢々あアーกา"
              + "\u0307\u0301\u0316\u0345\u20dd\u200d\u00ad\u00a0\ud801,,\\@~·、。，«»’×2\u2003")
          .codePoints()
          .toArray();

  @Test
  void piecesGiveWhatTheWholeWould() {
    Random random = new Random(1);
    for (int round = 0; round < Integer.getInteger("baton.rounds", 4_000); round++) {
      int[] alphabet =
          random.ints(2 + random.nextInt(12), 0, LETTERS.length).map(i -> LETTERS[i]).toArray();
      int[] points = random.ints(200, 0, alphabet.length).map(i -> alphabet[i]).toArray();
      String text = new String(points, 0, points.length);
      Locale locale = Locale.of(List.of("en", "tr", "lt", "th").get(round % 4));

      assertThat(Cases.convert(text, locale, true, meter()))
          .as(text)
          .isEqualTo(text.toLowerCase(locale));
      assertThat(Cases.convert(text, locale, false, meter()))
          .as(text)
          .isEqualTo(text.toUpperCase(locale));
    }
  }

  @Test
  void aLanguagesOwnRulesApplyAfterASurrogate() {
    String text = "𐐀" + "J".repeat(80) + "ᵢ\u0307";
    Locale lithuanian = Locale.of("lt");

    assertThat(Cases.convert(text, lithuanian, false, meter()))
        .isEqualTo(text.toUpperCase(lithuanian));
  }

  @Test
  void theLongestArgumentOfOrdinaryTextIsWithinTheLimits() {
    for (String words :
        List.of(
            "Ο ΟΔΥΣΣΕΑΣ ΕΦΥΓΕ ΝΩΡΙΣ. ",
            "İZMİR ",
            "große Straße ",
            "ß",
            "漢字Σ",
            "\"ΟΔΟΣ\",",
            "ΟΔΟΣ,12,",
            "ΟΔΟΣ\u00a0",
            "ΟΔΟΣ&",
            "«ΟΔΟΣ»")) {
      int copies = 500_000 / words.length();
      for (boolean lowers : List.of(true, false)) {
        String once = lowers ? words.toLowerCase(Locale.US) : words.toUpperCase(Locale.US);
        assertThat(
                Cases.convert(words.repeat(copies), Locale.US, lowers, meter())
                    .equals(once.repeat(copies)))
            .as(words)
            .isTrue();
      }
    }
  }

  private static Meter meter() {
    return new Meter();
  }
}
