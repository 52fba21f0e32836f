package baton.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.Entity;
import baton.description.DescriptionWriter;
import baton.description.ValueWalker;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.DayOfWeek;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Date;
import java.util.EnumMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClientJsonTest {
  private static final ValueWalker WALKER = ApplicationClasses.walkerFor(ClientJsonTest.class);

  sealed interface Result<T> {}

  record Ok<T>(T value) implements Result<T> {}

  record Failed<T>(String why) implements Result<T> {}

  @Test
  void aRecordOfASealedInterfaceCarriesItsName() throws Exception {
    JavaType type =
        ClientJson.MAPPER.getTypeFactory().constructParametricType(Result.class, Duration.class);
    JsonNode json = entryOf(new Ok<>(Duration.ofSeconds(1)), type).at("/args/0");

    assertThat(json).hasToString("{\"@type\":\"Ok\",\"value\":\"PT1S\"}");
    assertThat(declaredResultOf(json.toString(), type)).isEqualTo(new Ok<>(Duration.ofSeconds(1)));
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
    assertRefused(new TreeMap<>(Comparator.comparing(String::length)), Map.class);
    assertRefused(new IdentityHashMap<>(), Map.class);
    assertRefused(new Found(), List.class);
    assertThat(entryOf(-0.0, typeOf(double.class)).at("/args/0")).hasToString("\"-0.0\"");
    assertThat(entryOf(Map.of("a", List.of(7L)), typeOf(Object.class)).at("/args/0"))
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
    assertThat(resultOf("\"ann\"", Savings.class).key()).isEqualTo("ann");
  }

  record Offer(List<Tariff> tariffs, Map<String, Account> owners, Date until) {}

  @Test
  void aDescriptionGivesTheClassesAndTheTimes() throws Exception {
    Map<String, Account> owners = new LinkedHashMap<>();
    owners.put("a/b", Entities.named(Savings.class, "ann"));
    owners.put("c", Entities.named(Account.class, "ann"));
    Offer offer =
        arrived(
            new Offer(List.of(new Tariff(), new HalfPrice()), owners, new Date(1234)),
            """
            {"tariffs": [{}, {}], "owners": {"a/b": "ann", "c": "ann"}, "until": "1970-01-01T00:00:01.234Z"}""");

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

  private static Names namesIn(Comparator<String> order) throws Exception {
    var set = new TreeSet<>(order);
    set.addAll(List.of("ann", "bob"));
    var map = new TreeMap<String, Long>(order);
    map.put("ann", 1L);
    return arrived(
        new Names(set, new TreeSet<>(set), map),
        """
        {"sorted": ["ann", "bob"], "set": ["ann", "bob"], "map": {"ann": 1}}""");
  }

  @Test
  void aKeyThatIsNotInASortedResultIsSoughtOnlyByTheOrderThatTheReplyNames() throws Exception {
    assertThat(namesIn(null).sorted().headSet("b")).containsExactly("ann");
    assertThat(namesIn(null).sorted().contains("ANN")).isFalse();
    assertThat(namesIn(String.CASE_INSENSITIVE_ORDER).set().contains("ANN")).isTrue();
    assertThat(namesIn(String.CASE_INSENSITIVE_ORDER).map().get("ANN")).isEqualTo(1);

    Names other = namesIn(Comparator.comparing(String::strip));
    assertThat(other.set().contains("ann")).isTrue();
    assertUnsupported(() -> other.sorted().contains("ANN"));
    assertUnsupported(() -> other.set().contains("ANN"));
    assertUnsupported(() -> other.map().get("ANN"));
  }

  record Waiting(Queue<Long> named, PriorityQueue<Long> unnamed) {}

  @Test
  void aPriorityQueueGivesItsElementsInTheServersOrderOrThrows() throws Exception {
    var sent =
        new Waiting(
            new PriorityQueue<>(Comparator.reverseOrder()),
            new PriorityQueue<>((a, b) -> b.compareTo(a)));
    sent.named().addAll(List.of(9L, 5L, 7L));
    sent.unnamed().addAll(List.of(9L, 5L, 7L));
    Waiting waiting = arrived(sent, "{\"named\": [9, 5, 7], \"unnamed\": [9, 5, 7]}");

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
    assertThatThrownBy(() -> declaredResultOf(text.replace('\'', '"'), typeOf(Seats.class)))
        .isInstanceOf(IllegalArgumentException.class);
  }

  static final class SoldOut {
    static final SoldOut INSTANCE = new SoldOut();

    private SoldOut() {}
  }

  @Test
  void aSingletonAPatternAndAnEntityOfAnUnknownTypeAreThemselves() throws Exception {
    assertThat(arrived(SoldOut.INSTANCE, "{}")).isSameAs(SoldOut.INSTANCE);
    assertThat(arrived(Pattern.compile("a", Pattern.CASE_INSENSITIVE), "\"a\"").matcher("A"))
        .matches();
    assertThat(arrived(Entities.named(Savings.class, "ann"), "\"Savings/ann\"").key())
        .isEqualTo("ann");
    assertThat(arrived(Entities.named(Savings.class, "Savings/ann"), "\"Savings/ann\"").key())
        .isEqualTo("Savings/ann");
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
    assertThat(entryOf(new Sold(), typeOf(Sold.class)).at("/args/0")).hasToString("{\"id\":\"b\"}");
    assertThat(arrived(new Sold(), "{\"id\": \"b\"}"))
        .returns("b", Sold::getId)
        .returns("a", Sold::inheritedId);
  }

  static final class Recent extends ArrayList<String> {}

  @Test
  void aCollectionMayBeOfAClassWithNoFields() throws Exception {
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

  static final class Side {
    static final Side LEFT = new Side();
    static final Side RIGHT = new Side();

    private Side() {}
  }

  @Test
  void aResultIsAConstantOnlyIfItWasThatVeryOne() throws Exception {
    assertThat(arrived(Basket.EMPTY, "{\"lines\": []}")).isSameAs(Basket.EMPTY);
    assertThat(arrived(Basket.create(), "{\"lines\": []}")).isNotSameAs(Basket.EMPTY);
    assertThat(arrived(Side.LEFT, "{}")).isSameAs(Side.LEFT);
    assertThat(arrived(Side.RIGHT, "{}")).isSameAs(Side.RIGHT);
  }

  static final class Fee {
    static final Fee USUAL = new Fee();

    long cents = 5;
  }

  @Test
  void aConstantThatHasAnotherValueInTheClientIsUnreadable() {
    assertThatThrownBy(() -> arrived(Fee.USUAL, "{\"cents\": 7}"))
        .hasMessageContaining("differs on the two sides");
  }

  @ParameterizedTest
  @ValueSource(strings = {"java.time.DayOfWeek", "shop.Added"})
  void anOpenPartThatTheClientsClassesLackKeepsItsJsonFormOnlyInATypeThatTheCallerChose(
      String className) throws Exception {
    String json =
        "[\"PACKED\"], \"details\": {\"description\": \"scalar :%s;list 0\"}".formatted(className);

    assertThat((Object) resultOf(json, List.class)).isEqualTo(List.of("PACKED"));
    assertThatThrownBy(() -> declaredResultOf(json, typeOf(List.class)))
        .isInstanceOf(IllegalArgumentException.class);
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

  record Discounts(List<Discount> all) {}

  @Test
  void anEnumOfAnInterfaceKeepsItsClass() throws Exception {
    var sent = new Discounts(List.of(Fixed.NONE, Fixed.HALF, Seasonal.HALF));

    assertThat(arrived(sent, "{\"all\": [\"NONE\", \"HALF\", \"HALF\"]}")).isEqualTo(sent);
  }

  abstract static class Either<L, R> {}

  @SuppressWarnings("rawtypes") // As Kotlin compiles Either<L, Nothing>.
  static final class Left<L> extends Either {
    L value;
  }

  record Bought(Either<String, Long> outcome) {}

  @Test
  void aSubclassMayHaveARawSupertype() throws Exception {
    var left = new Left<String>();
    left.value = "no";
    @SuppressWarnings("unchecked")
    var sent = new Bought(left);

    assertThat(arrived(sent, "{\"outcome\": {\"value\": \"no\"}}").outcome())
        .hasFieldOrPropertyWithValue("value", "no");
  }

  record Owners(Map<Account, Long> sums) {}

  record Best(Map.Entry<String, Savings> entry) {}

  @Test
  void whatAReplyOfEarlierCodeLeavesOpenIsNotGuessed() {
    Map<String, Class<?>> replies =
        Map.of(
            "{}", Tariff.class,
            "\"Thu Jan 01 00:00:01 UTC 1970\"", Date.class,
            "7", Object.class,
            "\"ann\"", Account.class,
            "{\"sums\": {\"ann\": 1}}, \"details\": {\"/sums\": null}", Owners.class,
            "{\"entry\": {\"key\": \"a\", \"value\": \"Savings/ann\"}}", Best.class);
    replies.forEach(
        (json, type) ->
            assertThatThrownBy(() -> declaredResultOf(json, typeOf(type)), json)
                .hasMessageContaining("before Baton 0.4.0"));
  }

  record Transfer(Savings from, Savings to) {}

  @Test
  void anEntityThatComesTwiceIsOneObject() throws Exception {
    Transfer transfer = resultOf("{\"from\": \"ann\", \"to\": \"ann\"}", Transfer.class);

    assertThat(transfer.from()).isSameAs(transfer.to());
  }

  record Cart(List<String> lines) {
    Cart {
      lines = new ArrayList<>(lines);
    }
  }

  record Carts(List<Cart> all, Cart best) {}

  /** As a worker describes it, where a value record has no identity but its list has. */
  @Test
  void aRecordThatCopiesItsListMayBeRepeated() throws Exception {
    String description =
        "scalar :java.lang.String;list &1 0;object :%s .lines>1;list 2;object :%s .all>3 .best>2"
            .formatted(Cart.class.getName(), Carts.class.getName());
    String json =
        "{'all': [{'lines': ['a']}], 'best': {'lines': ['a']}}, 'details': {'description': '%s'}";

    Carts carts =
        (Carts)
            declaredResultOf(json.formatted(description).replace('\'', '"'), typeOf(Carts.class));

    assertThat(carts.best().lines()).containsExactly("a").isSameAs(carts.all().get(0).lines());
  }

  @Test
  void plainRecordsAndListsHaveNoDescription() {
    assertThat(entryOf(new Seats("A", new ArrayList<>(List.of("ann"))), typeOf(Seats.class)))
        .hasToString(
            "{\"args\":[{\"row\":\"A\",\"names\":[\"ann\"]}],\"exact\":true,\"digests\":\"0\"}");
  }

  @Test
  void aWorkerThatKnowsNoDescriptionsRefusesOnlyWhatWouldDiffer() {
    assertThat(entryOf(new Tariff(), typeOf(Tariff.class)).get("exact").isBoolean()).isTrue();
    assertThat(entryOf(Fee.USUAL, typeOf(Fee.class)).get("exact").isBoolean()).isFalse();
    assertThat(entryOf(new TreeSet<>(), typeOf(Set.class)).get("exact").isBoolean()).isFalse();
  }

  @Test
  void anArgumentThatContainsItselfIsRefused() {
    List<Object> list = new ArrayList<>();
    list.add(list);

    assertThatThrownBy(() -> entryOf(list, typeOf(List.class)))
        .hasMessageContaining("contains itself");
  }

  /** What the client makes of that JSON, with the description of the value that it is of. */
  @SuppressWarnings("unchecked")
  private static <T> T arrived(T sent, String json) throws Exception {
    String description = DescriptionWriter.describe(sent, WALKER, json.length());
    return (T)
        declaredResultOf(
            json + ", \"details\": {\"description\": " + new TextNode(description) + "}",
            typeOf(sent.getClass()));
  }

  private static Object declaredResultOf(String json, JavaType type) throws Exception {
    JsonNode reply = ClientJson.parse(("{\"result\": " + json + "}").getBytes(UTF_8));
    return ResultReader.resultOf(reply, type, ClientJsonTest.class, true);
  }

  private static ObjectNode entryOf(Object argument, JavaType type) {
    ObjectNode entry = ClientJson.MAPPER.createObjectNode();
    ArgumentWriter.write(List.of(argument), List.of(type), WALKER, entry);
    return entry;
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
    assertThatThrownBy(() -> entryOf(value, typeOf(declared)))
        .hasMessageContaining("cannot be sent");
  }

  private static JavaType typeOf(Class<?> type) {
    return ClientJson.MAPPER.constructType(type);
  }
}
