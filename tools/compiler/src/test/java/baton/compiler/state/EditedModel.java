package baton.compiler.state;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * An application that random edits change. Its workflow {@code show} prints each field and enum
 * constant under an ID that no edit changes, so a value that has moved shows as another value.
 */
final class EditedModel {
  /** A field, constant or class. */
  private static final class Named {
    final String id;
    final List<String> oldNames = new ArrayList<>();
    String name;
    Content content;
    Place place;

    Named(String name) {
      id = name;
      this.name = name;
    }

    String annotation(String prefix) {
      return oldNames.isEmpty()
          ? ""
          : oldNames.stream()
              .map(old -> '"' + prefix + old + '"')
              .collect(joining(", ", "@Renamed({", "}) "));
    }
  }

  /** A type, and an expression of it in which {@code n} varies from object to object. */
  private record Content(String type, String value) {}

  /** How a field holds its content, which {@code %s} stands for. */
  private record Place(String type, String value) {}

  private static final List<Content> CONTENTS =
      List.of(
          new Content("Long", "(Long) (long) n"),
          new Content("Tier", "Tier.values()[n % Tier.values().length]"),
          new Content("$LINE", "new $LINE(n, Tier.values()[0])"),
          new Content("Money", "Main.$FEE"),
          new Content("Rule", "(Rule) new $RULE()"),
          new Content("LongUnaryOperator", "Main.discount(n)"),
          new Content("LongUnaryOperator", "Main.commission(n + 2, 30)"));

  private static final List<Place> PLACES =
      List.of(
          new Place("%s", "%s"),
          new Place("Object", "%s"),
          new Place("Box<%s>", "new Box<>(%s)"),
          new Place("Event", "new Box<>(%s)"),
          new Place("List<%s>", "new ArrayList<>(List.of(%s))"),
          new Place("Bag<%s>", "Bag.of(%s)"));

  private static final String SOURCE =
      """
      import java.util.function.*;
      public class Main {
        $FEE_ANNOTATION static final Money $FEE = new Money($PRICE);
        @Workflow public static void open(String key, int n) { new Item(key, n); }
        @Workflow public static String show(String key) { return Entity.get(Item.class, key).show(); }
        static LongUnaryOperator discount(int n) { $DISCOUNT }
        static LongUnaryOperator commission(long percent, long fee) { return c -> $COMMISSION; }
        static String text(Object value) {
          $TIER_TEXTS
          if (value instanceof $LINE line) return line.$CENTS() + "/" + text(line.tier());
          if (value instanceof Money money) return "money" + money.cents;
          if (value instanceof Rule rule) return "rule" + rule.of(100);
          if (value instanceof LongUnaryOperator rule) return "lambda" + rule.applyAsLong(1000);
          if (value instanceof Box<?> box) return text(box.content());
          if (value instanceof List<?> list) return text(list.get(0));
          return value == null || value instanceof Long ? "" + value : "unknown";
        }
        $MEMBERS
      }
      @Migration($TIER_VERSION) enum Tier { $TIERS }
      $LINE_ANNOTATION record $LINE($CENTS_ANNOTATION $CENTS_TYPE $CENTS, Tier tier) {}
      class Money { final long cents; Money(long cents) { this.cents = cents; } }
      interface Rule { long of(long cents); }
      record Half() implements Rule { public long of(long cents) { return cents / 2; } }
      record Full() implements Rule { public long of(long cents) { return cents; } }
      interface Event {}
      record Box<T>(T content) implements Event {}
      class Bag<T> extends ArrayList<T> {
        static <T> Bag<T> of(T one) { Bag<T> bag = new Bag<>(); bag.add(one); return bag; }
      }
      abstract class Base<T> extends Entity { T count; $HIDDEN Base(String key) { super(key); } }
      class Item extends Base<$COUNT> {
        $FIELDS
        Item(String key, int n) { super(key); count = $COUNT.valueOf(n); $ASSIGNMENTS }
        $MIGRATION
        String show() { $COUNT number = count; return "count=" + number $SHOWN; }
      }
      """;

  private final List<String> edits = new ArrayList<>();
  private final List<Named> fields = new ArrayList<>();
  private final List<Named> tiers = new ArrayList<>(List.of(new Named("A"), new Named("B")));
  private final Named line = new Named("Line");
  private final Named cents = new Named("cents");
  private final Named fee = new Named("FEE");
  private final StringBuilder members = new StringBuilder();
  private final List<String> dropped = new ArrayList<>();
  private String hidden = "";
  private String centsType = "int";
  private String countType = "Integer";
  private String rule = "Half";
  private int price = 1000;
  private boolean areDiscountsSwapped;
  private boolean isCommissionSwapped;
  private boolean wasLastEditHarmless;

  /** Each new field comes with a migration, which makes it null. */
  private int itemVersion = 1;

  private Named newest;

  private int nameCount;
  private Random random;

  /** The first seed chooses the fields, and each other one an edit. */
  static EditedModel after(List<Long> seeds) {
    EditedModel model = new EditedModel();
    model.random = new Random(seeds.getFirst());
    for (int i = 0; i < 5; i++) {
      model.addField();
    }
    for (long seed : seeds.subList(1, seeds.size())) {
      model.random = new Random(seed);
      model.dropped.clear();
      model.wasLastEditHarmless = model.random.nextInt(5) < 2;
      model.edits.add(model.wasLastEditHarmless ? model.editHarmlessly() : model.editRashly());
    }
    return model;
  }

  private String editHarmlessly() {
    int choice = random.nextInt(8);
    switch (choice) {
      case 0 -> members.append("@Workflow public static void %s() {}\n".formatted(newName()));
      case 1 -> members.append("record %s(int n) {}\n".formatted(newName()));
      case 2 -> {
        addField();
        itemVersion++;
        newest = fields.getLast();
      }
      case 3 -> tiers.add(random.nextInt(tiers.size() + 1), new Named(newName()));
      case 4 -> rule = rule.equals("Half") ? "Full" : "Half";
      default -> {
        Named renamed = anyNamed();
        renamed.oldNames.add(renamed.name);
        renamed.name = newName();
      }
    }
    return "harmless " + choice;
  }

  private String editRashly() {
    int choice = random.nextInt(12);
    switch (choice) {
      case 0 -> anyNamed().name = newName();
      case 1 -> anyNamed().oldNames.clear();
      case 2 -> price += 100;
      case 3 -> areDiscountsSwapped = !areDiscountsSwapped;
      case 4 -> isCommissionSwapped = !isCommissionSwapped;
      case 5 -> centsType = centsType.equals("int") ? "long" : "int";
      case 6 -> countType = countType.equals("Long") ? "Integer" : "Long";
      case 7 -> hidden = hidden.isEmpty() ? "private Object " + any(fields).name + ";" : "";
      case 8 -> tiers.remove(tiers.size() > 1 ? any(tiers) : null);
      case 9 -> {
        if (fields.size() > 1) {
          dropped.add("Item." + fields.remove(random.nextInt(fields.size())).name);
        }
      }
      default -> {
        // A new constant takes the name of another, which may or may not say that it had it.
        Named renamed = any(tiers);
        Named added = new Named(newName());
        if (renamed.oldNames.isEmpty()) {
          renamed.oldNames.add(added.name = renamed.name);
          renamed.name = newName();
        } else {
          added.name = renamed.oldNames.removeFirst();
        }
        tiers.add(added);
      }
    }
    return "rash " + choice;
  }

  private void addField() {
    Named field = new Named(newName());
    field.content = any(CONTENTS);
    field.place = any(PLACES);
    fields.add(field);
  }

  private Named anyNamed() {
    return any(List.of(any(fields), any(tiers), any(tiers), line, cents, fee));
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private String newName() {
    return (char) ('a' + random.nextInt(26)) + "_" + nameCount++;
  }

  List<String> edits() {
    return edits;
  }

  boolean wasLastEditHarmless() {
    return wasLastEditHarmless;
  }

  String[] droppedFields() {
    return dropped.toArray(String[]::new);
  }

  List<String> fieldIds() {
    List<String> ids = new ArrayList<>(List.of("count"));
    fields.forEach(field -> ids.add(field.id));
    return ids;
  }

  String source() {
    StringBuilder declared = new StringBuilder();
    StringBuilder assigned = new StringBuilder();
    StringBuilder shown = new StringBuilder();
    for (Named field : fields) {
      String type = field.place.type.formatted(field.content.type);
      declared.append("%s%s %s;\n".formatted(field.annotation(""), type, field.name));

      String value = field.place.value.formatted(field.content.value);
      assigned.append("%s = %s;\n".formatted(field.name, value));
      shown.append(" + \";%s=\" + Main.text(%s)".formatted(field.id, field.name));
    }
    String tierTexts =
        tiers.stream()
            .map(tier -> "if (value == Tier.%s) return \"%s\";".formatted(tier.name, tier.id))
            .collect(joining("\n"));
    return SOURCE
        .replace("$FIELDS", declared)
        .replace("$ASSIGNMENTS", assigned)
        .replace("$SHOWN", shown)
        .replace("$MEMBERS", members)
        .replace("$TIER_VERSION", "" + (edits.size() + 1))
        .replace(
            "$MIGRATION",
            itemVersion == 1
                ? ""
                : "@Migration(%d) private void migrate() { %s }"
                    .formatted(
                        itemVersion, fields.contains(newest) ? newest.name + " = null;" : ""))
        .replace("$HIDDEN", hidden)
        .replace("$TIER_TEXTS", tierTexts)
        .replace(
            "$TIERS",
            tiers.stream().map(tier -> tier.annotation("") + tier.name).collect(joining(", ")))
        .replace("$LINE_ANNOTATION", line.annotation("shop."))
        .replace("$LINE", line.name)
        .replace("$CENTS_ANNOTATION", cents.annotation(""))
        .replace("$CENTS_TYPE", centsType)
        .replace("$CENTS", cents.name)
        .replace("$FEE_ANNOTATION", fee.annotation(""))
        .replace("$FEE", fee.name)
        .replace("$PRICE", "" + price)
        .replace("$RULE", rule)
        .replace("$COUNT", countType)
        .replace(
            "$DISCOUNT",
            areDiscountsSwapped
                ? "return n % 2 != 0 ? c -> c : c -> 0;"
                : "return n % 2 == 0 ? c -> 0 : c -> c;")
        .replace(
            "$COMMISSION",
            isCommissionSwapped ? "fee + c * percent / 100" : "c * percent / 100 + fee");
  }
}
