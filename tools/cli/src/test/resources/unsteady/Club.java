import baton.*;
import java.util.*;

/** Each workflow but the first two and the last gave 0.4.0 a log that it could not replay. */
public class Club extends Entity {
  public sealed interface Payment permits Card, Voucher {}

  public record Card(String number) implements Payment {}

  public record Voucher(String code) implements Payment {}

  public record Refund(Payment payment) {
    public Refund {
      if (((Card) payment).number().isBlank()) throw new IllegalArgumentException("no number");
    }
  }

  public record Change(byte[] before, byte[] after) {}

  interface Counted {
    default int count() { return 0; }
  }

  static class Lines extends ArrayList<String> implements Counted {}

  private final List<Integer> scores = new ArrayList<>(List.of(5, 9, 7));
  private final List<Integer> podium = scores.subList(0, 3);
  private final Map<String, Object> variables = new HashMap<>();
  private byte[] code = {1};
  private int total;

  Club(String key) { super(key); }

  @Workflow public static void open(String key) { new Club(key); }

  @Workflow public int pay() { return ++total; }

  @Workflow public void refund(Refund refund) { total--; }

  @Workflow public int count() { return new Lines().count(); }

  @Workflow
  public Change pair() {
    byte[] before = code;
    code = HexFormat.of().parseHex("");
    total++;
    return new Change(before, code);
  }

  @Workflow
  public int score() {
    scores.add(3);
    return ++total;
  }

  @Workflow
  public int draw() {
    variables.put("dice", new Random(1));
    variables.remove("dice");
    return ++total;
  }

  @Workflow(readOnly = true) public int total() { return total; }
}
