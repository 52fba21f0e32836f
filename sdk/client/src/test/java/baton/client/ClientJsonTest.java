package baton.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.Entity;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.DayOfWeek;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Date;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClientJsonTest {
  sealed interface Result<T> {}

  record Ok<T>(T value) implements Result<T> {}

  record Failed<T>(String why) implements Result<T> {}

  @Test
  void aRecordOfASealedInterfaceCarriesItsName() {
    JavaType type =
        ClientJson.MAPPER.getTypeFactory().constructParametricType(Result.class, Duration.class);
    JsonNode json = ClientJson.toJson(new Ok<>(Duration.ofSeconds(1)), type);

    assertThat(json).hasToString("{\"@type\":\"Ok\",\"value\":\"PT1S\"}");
    assertThat(
            ResultReader.fromJson(
                json, json.path("details"), type, new OpenParts(json, null, true)))
        .isEqualTo(new Ok<>(Duration.ofSeconds(1)));
  }

  static class Tariff {}

  static final class HalfPrice extends Tariff {}

  static class Account extends Entity {
    Account(String key) {
      super(key);
    }
  }

  static final class Savings extends Account {
    Savings(String key) {
      super(key);
    }
  }

  record Receipt(
      OptionalLong left,
      BitSet seats,
      Map.Entry<String, Long> best,
      EnumMap<DayOfWeek, Long> days,
      Map<List<Long>, String> rows,
      Set<Long> order,
      BigInteger large) {}

  @Test
  void whatWouldArriveAsSomethingElseIsRefused() {
    assertRefused(new HalfPrice(), Tariff.class);
    assertRefused(Entities.named(Savings.class, "ann"), Account.class);
    assertRefused(Entities.named(Account.class, "ann"), Object.class);
    assertRefused(7, Object.class);
    assertRefused(Collections.singletonMap(null, "a"), Map.class);
    assertRefused(Map.of(1L, "a"), Map.class);
    assertRefused(new TreeMap<>(String.CASE_INSENSITIVE_ORDER), Map.class);
    assertThat(ClientJson.toJson(-0.0, typeOf(double.class))).hasToString("\"-0.0\"");
    assertThat(ClientJson.toJson(Map.of("a", List.of(7L)), typeOf(Object.class)))
        .hasToString("{\"a\":[7]}");
  }

  @Test
  void theFormsOfResultsAreRead() throws Exception {
    String digits = "7".repeat(1_500);
    String json =
        """
        {"left": 7, "seats": [2], "best": {"key": "a", "value": 1}, "days": {"MONDAY": 1},
         "rows": [{"key": [1], "value": "a"}], "order": [3, 1, 2], "large": %s}"""
            .formatted(digits);
    Receipt receipt = resultOf(json, Receipt.class);

    assertThat(receipt.left()).hasValue(7);
    assertThat(receipt.seats().stream()).containsExactly(2);
    assertThat(receipt.best()).isEqualTo(Map.entry("a", 1L));
    assertThat(receipt.days()).isEqualTo(Map.of(DayOfWeek.MONDAY, 1L));
    assertThat(receipt.rows()).isEqualTo(Map.of(List.of(1L), "a"));
    assertThat(receipt.order()).containsExactly(3L, 1L, 2L);
    assertThat(receipt.large()).hasToString(digits);
  }

  @Test
  void aResultThatCannotBeReadDoesNotLookLikeAnAbort() throws Exception {
    assertThatThrownBy(() -> resultOf("\"soon\"", Duration.class))
        .isInstanceOf(UnreadableResult.class);
    assertThatThrownBy(() -> resultOf("\"ann\"", Account.class))
        .isInstanceOf(UnreadableResult.class);
    assertThat(resultOf("\"ann\"", Savings.class).key()).isEqualTo("ann");
  }

  record Offer(List<Tariff> tariffs, Map<String, Account> owners, Date until) {}

  @Test
  void aReplysDetailsGiveTheClassesAndTheTimes() throws Exception {
    String json =
        """
        {"tariffs": [{}, {}], "owners": {"a/b": "ann", "c": "ann"}, "until": "Thu Jan 01 00:00:01 UTC 1970"},
        "details": {"/tariffs/1": "%s", "/owners/a~1b": "%s", "/until": "1234"}"""
            .formatted(HalfPrice.class.getName(), Savings.class.getName());
    Offer offer = resultOf(json, Offer.class);

    assertThat(offer.tariffs()).hasExactlyElementsOfTypes(Tariff.class, HalfPrice.class);
    assertThat(offer.owners().values()).hasExactlyElementsOfTypes(Savings.class, Account.class);
    assertThat(offer.until()).hasTime(1234);
    assertThat(resultOf("\"ann\", \"details\": {}", Account.class)).hasToString("Account/ann");
  }

  record Ranking(SortedSet<Long> scores, TreeMap<String, Long> names) {}

  @Test
  void aSortedResultKeepsItsOrder() throws Exception {
    Ranking ranking =
        resultOf("{\"scores\": [3, 2, 1], \"names\": {\"b\": 1, \"a\": 2}}", Ranking.class);

    assertThat(ranking.scores()).containsExactly(3L, 2L, 1L);
    assertThat(ranking.names().keySet()).containsExactly("b", "a");
  }

  record Player(String name) {}

  record League(SortedSet<Long> scores, TreeMap<String, Long> names, SortedSet<Player> best) {}

  @Test
  void aResultThatAComparatorSortedKeepsItsOrderToo() throws Exception {
    League league =
        resultOf(
            """
            {"scores": [2, 3, 1], "names": {"a": 1, "B": 2, "c": 3}, "best": [{"name": "ann"}]}""",
            League.class);

    assertThat(league.scores()).containsExactly(2L, 3L, 1L);
    assertThat(league.scores().headSet(1L)).containsExactly(2L, 3L);
    assertThat(league.names().keySet()).containsExactly("a", "B", "c");
    assertThat(league.names().get("B")).isEqualTo(2);
    assertThat(league.best().contains(new Player("ann"))).isTrue();
    assertUnsupported(() -> league.names().get("d"));
    assertUnsupported(() -> league.best().contains(new Player("bob")));
  }

  record Names(SortedSet<String> sorted, Set<String> set, Map<String, Long> map) {}

  private static Names namesIn(String order) throws Exception {
    return resultOf(
        """
        {"sorted": ["ann", "bob"], "set": ["ann", "bob"], "map": {"ann": 1}},
        "details": {"/sorted": "%1$s", "/set": "%1$s", "/map": "%1$s"}"""
            .formatted(order),
        Names.class);
  }

  @Test
  void aKeyThatIsNotInASortedResultIsSoughtOnlyByTheOrderThatTheReplyNames() throws Exception {
    assertThat(namesIn("natural").sorted().headSet("b")).containsExactly("ann");
    assertThat(namesIn("natural").sorted().contains("ANN")).isFalse();
    assertThat(namesIn("caseInsensitive").set().contains("ANN")).isTrue();
    assertThat(namesIn("caseInsensitive").map().get("ANN")).isEqualTo(1);

    Names other = namesIn("other");
    assertThat(other.set().contains("ann")).isTrue();
    assertUnsupported(() -> other.sorted().contains("ANN"));
    assertUnsupported(() -> other.set().contains("ANN"));
    assertUnsupported(() -> other.map().get("ANN"));
  }

  record Waiting(Queue<Long> named, PriorityQueue<Long> unnamed) {}

  @Test
  void aPriorityQueueGivesItsElementsInTheServersOrderOrThrows() throws Exception {
    Waiting waiting =
        resultOf(
            "{\"named\": [9, 5, 7], \"unnamed\": [9, 5, 7]}, \"details\": {\"/named\": \"reverse\"}",
            Waiting.class);

    assertThat(Stream.generate(waiting.named()::poll).limit(3)).containsExactly(9L, 7L, 5L);
    assertThat(waiting.unnamed()).containsExactly(9L, 5L, 7L);
    assertThat(waiting.unnamed().peek()).isEqualTo(9);
    assertUnsupported(waiting.unnamed()::poll);
  }

  private static void assertUnsupported(ThrowingCallable search) {
    assertThatThrownBy(search).isInstanceOf(UnsupportedOperationException.class);
  }

  @Test
  void aNegativeZeroKeepsItsSign() throws Exception {
    assertThat(resultOf("-0.0", Double.class).toString()).isEqualTo("-0.0");
    assertThat(resultOf("-0.0", Float.class).toString()).isEqualTo("-0.0");
    assertThat(resultOf("1.50", BigDecimal.class)).hasToString("1.50");
  }

  @Test
  void aReplyIsReadAlikeWhateverWasReadBefore() throws Exception {
    for (int depot = 0; depot < 200; depot++) {
      ObjectNode bins = ClientJson.MAPPER.createObjectNode();
      for (int i = 0; i < 3_000; i++) {
        bins.put(
            "warehouse-%06d/%03d-%03d-%03d"
                .formatted(depot, i / 400 + 1, i / 20 % 20 + 1, i % 20 + 1),
            1);
      }
      assertThat(resultOf(bins.toString(), JsonNode.class)).isEqualTo(bins);
    }
    assertThat(resultOf("{\"a\\ud83d\": 1}", JsonNode.class).has("a\ud83d")).isTrue();
  }

  sealed interface Outcome {}

  interface Charge {
    record Done() implements Outcome {}
  }

  interface Refund {
    record Done() implements Outcome {}
  }

  static final class Found extends ArrayList<String> {
    long total;
  }

  static final class Declined extends RuntimeException {}

  @Test
  void aResultThatItsJsonDoesNotHoldWholeIsUnreadable() {
    assertUnreadable("{\"@type\": \"Done\"}", Outcome.class);
    assertUnreadable("[\"a\"]", Found.class);
    assertUnreadable("{}", Declined.class);
    assertUnreadable("\"a+\"", Pattern.class);
  }

  record Seats(String row, List<String> names) {}

  @ParameterizedTest
  @ValueSource(strings = {"{'names':[]}", "{'row':'A','names':'A-17'}", "{'row':1,'names':[]}"})
  void theResultOfAnotherVersionIsNotFilledUp(String text) throws Exception {
    JsonNode json = ClientJson.MAPPER.readTree(text.replace('\'', '"'));
    JsonNode none = json.path("details");

    assertThatThrownBy(
            () ->
                ResultReader.fromJson(
                    json, none, typeOf(Seats.class), new OpenParts(none, null, true)))
        .isInstanceOf(IllegalArgumentException.class);
  }

  static final class Price {
    static final Price ZERO = new Price();
    static final Price FREE = new Price();

    private Price() {}

    @Override
    public boolean equals(Object other) {
      return other instanceof Price;
    }

    @Override
    public int hashCode() {
      return 0;
    }
  }

  @Test
  void equalConstantsLeaveNoDoubt() throws Exception {
    assertThat(resultOf("{}", Price.class)).isEqualTo(Price.ZERO).isEqualTo(Price.FREE);
  }

  static final class SoldOut {
    static final SoldOut INSTANCE = new SoldOut();

    private SoldOut() {}
  }

  @Test
  void aSingletonAPatternAndAnEntityOfAnUnknownTypeAreThemselves() throws Exception {
    assertThat(resultOf("{}", SoldOut.class)).isSameAs(SoldOut.INSTANCE);
    assertThat(resultOf("\"a\", \"details\": {\"\": \"2\"}", Pattern.class).matcher("A")).matches();
    String named =
        "\"Savings/ann\", \"details\": {\"class:\": \"%s\"}".formatted(Savings.class.getName());
    assertThat(resultOf(named, Savings.class).key()).isEqualTo("ann");
  }

  @SuppressWarnings("serial")
  static final class Closed extends RuntimeException {
    @Override
    public String getMessage() {
      return "closed";
    }
  }

  @SuppressWarnings("serial")
  static final class Refused extends RuntimeException {
    @Override
    public String getMessage() {
      return "refused (" + super.getMessage() + ")";
    }
  }

  @ParameterizedTest
  @CsvSource({
    "Closed, closed, Closed",
    "Refused, refused (late), Refused",
    "Closed, shut, Aborted"
  })
  void anExceptionThatMakesItsMessageIsRebuiltIfThatComesOutAlike(
      String name, String message, String thrown) throws Exception {
    String json =
        "{\"error\": {\"type\": \"%s$%s\", \"message\": \"%s\"}}"
            .formatted(getClass().getName(), name, message);
    Aborted aborted = new Aborted(new Reply(ClientJson.MAPPER.readTree(json)));

    RuntimeException original = aborted.asOriginal(getClass().getClassLoader());

    assertThat(original.getClass().getSimpleName()).isEqualTo(thrown);
    assertThat(original).hasMessage(original instanceof Aborted ? aborted.getMessage() : message);
  }

  @Test
  void anExceptionThatExpectsItsOwnCauseIsNotRebuilt() throws Exception {
    String json = "{\"error\": {\"type\": \"java.io.UncheckedIOException\"}}";
    Aborted aborted = new Aborted(new Reply(ClientJson.MAPPER.readTree(json)));

    assertThat(aborted.asOriginal(getClass().getClassLoader()).getClass()).isEqualTo(Aborted.class);
  }

  @Test
  void aTokenIsTrimmedOrRefusedAndNeverQuoted() {
    ClientSettings settings = ClientSettings.of(List.of("http://127.0.0.1"));

    assertThat(
            settings
                .withToken("tulip\n")
                .request(URI.create("http://127.0.0.1"), "/")
                .build()
                .headers()
                .firstValue("Authorization"))
        .contains("Bearer tulip");
    assertThatThrownBy(() -> settings.withToken("tulip\nrose")).hasMessageNotContaining("tulip");
  }

  @Test
  void theUsualClassOfOpenNumbersDoesNotApplyToATypeThatTheCallerChose() throws Exception {
    String json =
        """
        {"a": 1.123456789012345678, "b": 1799056800000}, "details":
        {"class:fraction": "java.lang.Double", "class:integer": "java.lang.Integer"}""";

    assertThat((Object) resultOf(json, Map.class))
        .hasToString("{a=1.123456789012345678, b=1799056800000}");
  }

  static class Event {
    private String id = "a";

    public String getId() {
      return id;
    }
  }

  static final class Sold extends Event {
    private String id = "b";

    @Override
    public String getId() {
      return id;
    }

    String inheritedId() {
      return super.getId();
    }
  }

  @Test
  void aPropertyMayOverrideAnother() throws Exception {
    assertThat(ClientJson.toJson(new Sold(), typeOf(Sold.class))).hasToString("{\"id\":\"b\"}");
    assertThat(resultOf("{\"id\": \"c\"}", Sold.class))
        .returns("c", Sold::getId)
        .returns("c", Sold::inheritedId);
  }

  static final class Recent extends ArrayList<String> {
    final int most = 3;
  }

  @Test
  void aCollectionMayHaveAFieldThatIsAlwaysTheSame() throws Exception {
    assertThat(resultOf("[\"a\"]", Recent.class)).containsExactly("a");
  }

  static final class Basket {
    static final Basket EMPTY = new Basket();

    final List<String> lines = new ArrayList<>();

    private Basket() {}

    static Basket create() {
      return new Basket();
    }
  }

  static final class Role {
    static final Role ADMIN = new Role();

    final List<String> rights = List.of("all");

    private Role() {}

    static Role highest() {
      return ADMIN;
    }
  }

  @Test
  void aResultThatCanChangeAndMayBeNewIsNoConstant() throws Exception {
    assertThat(resultOf("{\"lines\": []}", Basket.class)).isNotSameAs(Basket.EMPTY);
    assertThat(resultOf("{\"rights\": [\"all\"]}", Role.class)).isSameAs(Role.ADMIN);
  }

  static final class Side {
    static final Side LEFT = new Side();
    static final Side RIGHT = new Side();

    private Side() {}
  }

  /** Each should come back as the constant. */
  @Test
  void knownIssueAReplyDoesNotSayWhichConstantItHolds() throws Exception {
    String empty = ClientJson.toJson(Basket.EMPTY, typeOf(Basket.class)).toString();

    assertThat(resultOf(empty, Basket.class)).isNotSameAs(Basket.EMPTY);
    assertUnreadable(ClientJson.toJson(Side.LEFT, typeOf(Side.class)).toString(), Side.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"java.time.DayOfWeek", "shop.Added"})
  void anOpenPartThatTheClientsClassesLackKeepsItsJsonForm(String className) throws Exception {
    JsonNode json = ClientJson.MAPPER.readTree("{\"a\": \"PACKED\"}");
    JsonNode details =
        ClientJson.MAPPER
            .createObjectNode()
            .put("class:*", "java.lang.String")
            .put("class:/a", className);

    assertThat(
            ResultReader.fromJson(
                json, details, typeOf(Map.class), new OpenParts(details, null, true)))
        .isEqualTo(Map.of("a", "PACKED"));
  }

  @Test
  void soDoesAnyUnreadableOneInATypeThatTheCallerChose() throws Exception {
    String json = "[\"sum=1\"], \"details\": {\"class:/0\": \"java.util.IntSummaryStatistics\"}";

    assertThat((Object) resultOf(json, List.class)).isEqualTo(List.of("sum=1"));
  }

  sealed interface Discount {}

  enum Fixed implements Discount {
    NONE,
    HALF
  }

  enum Seasonal implements Discount {
    HALF
  }

  @Test
  void anEnumOfASealedInterfaceIsFoundByItsConstant() throws Exception {
    assertThat(resultOf("\"NONE\"", Discount.class)).isSameAs(Fixed.NONE);
  }

  /** The reply should say which enum it is. */
  @Test
  void knownIssueAConstantThatTwoEnumsOfAnInterfaceHaveIsUnreadable() {
    assertUnreadable("\"HALF\"", Discount.class);
  }

  abstract static class Either<L, R> {}

  @SuppressWarnings("rawtypes") // As Kotlin compiles Either<L, Nothing>.
  static final class Left<L> extends Either {
    L value;
  }

  record Bought(Either<String, Long> outcome) {}

  @Test
  void aSubclassMayHaveARawSupertype() throws Exception {
    String json = "{\"outcome\": {\"value\": \"no\"}}, \"details\": {\"/outcome\": \"%s\"}";

    assertThat(resultOf(json.formatted(Left.class.getName()), Bought.class).outcome())
        .hasFieldOrPropertyWithValue("value", "no");
  }

  record Owners(Map<Account, Long> sums) {}

  record Best(Map.Entry<String, Savings> entry) {}

  @Test
  void whatAReplyLeavesOpenIsNotGuessed() {
    assertUnreadable("{}", Tariff.class); // What the code of 0.2.0 sends for a HalfPrice too.
    assertUnreadable("\"Thu Jan 01 00:00:01 UTC 1970\"", Date.class);
    assertUnreadable("{\"sums\": {\"ann\": 1}}, \"details\": {\"/sums\": null}", Owners.class);
    assertUnreadable("{\"entry\": {\"key\": \"a\", \"value\": \"Savings/ann\"}}", Best.class);
  }

  private static void assertUnreadable(String json, Class<?> type) {
    assertThatThrownBy(() -> resultOf(json, type)).isInstanceOf(UnreadableResult.class);
  }

  private static <T> T resultOf(String json, Class<T> type) throws Exception {
    Reply reply =
        new Reply(ClientJson.parse(("{\"id\": \"r\", \"result\": " + json + "}").getBytes(UTF_8)));
    return Call.named("A", null, "b", ClientJson.MAPPER.createArrayNode())
        .returning(type)
        .resultOf(reply);
  }

  private static void assertRefused(Object value, Class<?> declared) {
    assertThatThrownBy(() -> ClientJson.toJson(value, typeOf(declared)))
        .hasMessageContaining("cannot be sent");
  }

  private static JavaType typeOf(Class<?> type) {
    return ClientJson.MAPPER.constructType(type);
  }

  @Test
  void theValuesOfAMapKeepTheirOrderBesideItsKeys() {
    Map<String, Long> owed = Map.of("ann", 1L, "bob", 900L);
    JsonNode views =
        ClientJson.MAPPER
            .createArrayNode()
            .add(ClientJson.toJson(owed.keySet(), typeOf(Collection.class)))
            .add(ClientJson.toJson(owed.values(), typeOf(Collection.class)));

    assertThat(UnorderedArray.pointersIn(views)).containsExactly("/0");
  }
}
