import baton.*;
import java.util.*;

/**
 * What the kept files also hold from 0.4.0 on: layers, a migration, a run in old code, a consumer's
 * offset, a caller and a receiver. The first two deploys lack the lines that are marked
 * for the third, and have those that begin with "was".
 */
public class Wing {
  public static class Shelf extends Entity implements Deletable {
    // was: int inches;
    long millimetres; // third deploy
    String label = "";

    Shelf(String key) { super(key); }

    @Migration(2) private void toMetric(int inches) { millimetres = inches * 254L / 10; } // third deploy

    // was: @Workflow public static void build(String key, int inches) { new Shelf(key).inches = inches; }
    @Workflow public void label(String text) { label = text; }
    @Workflow public void remove() { delete(); }
    @Workflow public String describe() { return label + " " + millimetres; } // third deploy

    /** Its bytes do not compress, so that the state is large beside a layer. */
    @Workflow
    public void fill() {
      StringBuilder text = new StringBuilder();
      long bits = label.hashCode();
      for (int i = 0; i < 5_000; i++) {
        bits = bits * 6364136223846793005L + 1442695040888963407L;
        text.append(Long.toString(bits >>> 1, 36));
      }
      label = text.toString();
    }
  }

  public static class Repair extends Run<String> {
    private boolean isDue;

    Repair(String key) { super(key); }

    @Workflow public static void begin(String key) { new Repair(key).start(); }
    @Workflow public void go() { isDue = true; }

    @Override
    protected String run() {
      // was: String code = "old " + key();
      String code = "new " + key(); // third deploy
      await("go", () -> isDue);
      // was: return code + " in the old way";
      return code + " in the new way"; // third deploy
    }
  }

  public record Donation(int books) {}

  /** It is never sent. */
  public record Invoice(int cents) implements Effect<Void> {}

  static final Index<String> NOTES = Index.named("notes");

  @Workflow
  public static Records.Progress donations(Records<Donation> records) {
    return records.consume("donations", each -> NOTES.add("gift " + each.offset(), each.value().books() + " books"));
  }

  @Workflow(signedIn = true)
  public static void sign() {
    NOTES.add("visitor", Request.caller().subject() + " " + Request.caller().claims().get("roles"));
  }

  @Workflow public static List<String> notes() { return NOTES.all().page(null, 100).values(); }
}
