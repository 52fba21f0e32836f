package baton.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.client.BatonClient;
import baton.client.Call;
import baton.client.Rejected;
import baton.client.UnreadableResult;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Hashtable;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import values.ClientSamples;
import values.ClientSamples.Caption;
import values.ClientSamples.Comment;
import values.ClientSamples.Money;
import values.Fees;
import values.Forms;
import values.Repeats;

/** The Java client gives exactly the other side's value, or says that it cannot. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class ClientValuesTest {
  @Parameter boolean isCompiled;

  private TestServer server;
  private BatonClient client;

  @BeforeEach
  void serve(@TempDir Path folder) throws IOException {
    Path copies = Files.createDirectory(folder.resolve("values"));
    try (Stream<Path> classes = Files.list(Path.of("target/test-classes/values"))) {
      for (Path file : classes.toList()) {
        Files.copy(file, copies.resolve(file.getFileName()));
      }
    }
    server = (isCompiled ? Testkit.compiled(folder) : Testkit.plain(folder)).serve();
    client = BatonClient.connect(server.url());
  }

  @AfterEach
  void stop() {
    client.close();
    server.close();
  }

  @Test
  void aResultOfAnOpenTypeHasTheClassesThatWereReturned() {
    for (long seed = 0; seed < 150; seed++) {
      assertThat(client.call(Call.of(ClientSamples::drawn, seed)))
          .isEqualTo(ClientSamples.drawn(seed));
    }
    assertThat(client.call(Call.of(ClientSamples::mixedKeys))).isEqualTo(ClientSamples.mixedKeys());
  }

  @Test
  void anEnumIsReadByItsNameWhateverItsAnnotationsSay() {
    assertThat(client.call(Call.of(ClientSamples::statuses))).isEqualTo(ClientSamples.statuses());
  }

  @Test
  void aConstructorDoesNotChangeAValueTwice() {
    assertThat(client.call(Call.of(ClientSamples::comment, " a "))).isEqualTo(new Comment("a"));
    assertThat(client.call(Call.of(ClientSamples::post, new Comment("a"), new Caption("b"))))
        .isEqualTo("ab");

    assertUnreadable(Call.of(ClientSamples::comment, "R&D"));
    assertThatThrownBy(() -> Call.of(ClientSamples::post, new Comment("R&D"), new Caption("b")))
        .hasMessageContaining("changes 'html'");
    assertThatThrownBy(
            () -> client.call(Call.of(ClientSamples::post, new Comment("a"), new Caption("R&D"))))
        .hasMessageContaining("changes 'html'");
  }

  private void assertUnreadable(Call<?> call) {
    assertThatThrownBy(() -> client.call(call)).isInstanceOf(UnreadableResult.class);
  }

  @Test
  void aClassWithACachePassesBothWays() {
    Money money = new Money(500);

    assertThat(money.hashCode()).isEqualTo(500);
    assertThat(client.call(Call.of(ClientSamples::pay, money)))
        .isEqualTo(money)
        .hasSameHashCodeAs(money);
  }

  @Test
  void aCollectionKeepsItsOrder() {
    Collection<String> descending = new TreeMap<>(Map.of(1, "a", 2, "b")).descendingMap().values();

    assertThat(client.call(Call.of(ClientSamples::book, descending))).isEqualTo("ba");
  }

  @Test
  void aRetryMayHaveASetInAnotherOrderButNotAList() {
    List<String> seats = List.of("a", "b");

    assertThat(book("set", new LinkedHashSet<>(seats))).isEqualTo("ab");
    assertThat(book("set", new LinkedHashSet<>(seats.reversed()))).isEqualTo("ab");
    assertThat(book("list", seats)).isEqualTo("ab");
    assertThat(book("list", new LinkedHashSet<>(seats))).isEqualTo("ab");
    assertThatThrownBy(() -> book("list", seats.reversed())).isInstanceOf(Rejected.class);
  }

  @Test
  void aRetryMayHaveTheValuesOfAHashMapInAnotherOrder() {
    assertThat(book("a", new HashMap<>(Map.of(1, "a", 2, "b")).values())).isEqualTo("ab");
    assertThat(book("a", new HashMap<>(Map.of(1, "b", 2, "a")).values())).isEqualTo("ab");
  }

  private String book(String id, Collection<String> seats) {
    return client.call(Call.of(ClientSamples::book, seats).withId(id));
  }

  @Test
  void aMapsFormGoesByItsDeclaredKeysAndHasNoNameTwice() {
    assertThat(client.call(Call.of(ClientSamples::totals, true).returning(JsonNode.class)))
        .hasToString("[]");
    assertThat(client.call(Call.of(ClientSamples::totals, true))).isEmpty();
    assertThat(client.call(Call.of(ClientSamples::totals, false)))
        .isEqualTo(ClientSamples.totals(false));
    assertThat(client.call(Call.of(ClientSamples::namesakes))).isEqualTo(ClientSamples.namesakes());
  }

  @Test
  void aSetterOrAConstructorOfOtherTypesDoesNotChangeAValueTwice() {
    assertThat(client.call(tag("a", "b"))).isEqualTo("ab");
    assertThatThrownBy(() -> client.call(tag("R&D", "b"))).hasMessageContaining("changes 'html'");
    assertThatThrownBy(() -> client.call(tag("a", "R&D"))).hasMessageContaining("changes 'html'");
  }

  @Test
  void aPlainObjectArrivesAsItIsOrIsRefusedWhicheverWayAWorkerMakesIt() {
    assertThat(payments(5)).allSatisfy(call -> assertThat(client.call(call)).isEqualTo(5));
    assertThat(payments(1000))
        .allSatisfy(
            call ->
                assertThatThrownBy(() -> client.call(call))
                    .isInstanceOf(IllegalArgumentException.class)
                    .hasMessageMatching(
                        ".*(fields changes '(cents|fees)'|cents cannot be given).*"));
  }

  private static List<Call<Long>> payments(long cents) {
    return List.of(
        Call.of(Fees::byFactory, Fees.ByFactory.of(cents)),
        Call.of(Fees::built, new Fees.Built.Builder().cents(cents).build()),
        Call.of(Fees::copied, new Fees.Copied.Builder().cents(cents).build()),
        Call.of(Fees::gift, new Fees.Gift.Builder().cents(cents).note("a").build()),
        Call.of(Fees::renamed, new Fees.Renamed(cents, "ann")),
        Call.of(Fees::counted, Fees.counting(cents)),
        Call.of(Fees::bill, new Fees.Bill(List.of(new Fees.Line(cents)))));
  }

  @Test
  void aMethodThatNoWorkerCallsIsNoReasonToRefuseAndNorIsACopy() {
    var price = Fees.Price.of(3);
    var list =
        new Fees.PriceList(List.of("b", "a", "c"), Map.of("a", price, "b", price), new int[] {1});

    assertThat(client.call(Call.of(Fees::listed, list))).isEqualTo(300);
  }

  @Test
  void aNestedCollectionMayBecomeASetButNotChangeItsOrder() {
    var sets = new Fees.Rows(Map.of("set", List.of("b", "a", "c")));
    var reversed = new Fees.Rows(Map.of("set", List.of("a"), "list", List.of("a", "b")));

    assertThat(client.call(Call.of(Fees::rows, sets))).isEqualTo(1);
    assertThatThrownBy(() -> client.call(Call.of(Fees::rows, reversed)))
        .hasMessageContaining("changes 'seats'");
  }

  @Test
  void aFieldThatWasNeverSetArrivesSo() {
    assertThat(client.call(Call.of(Fees::isUnset, new Fees.Note()))).isTrue();
  }

  @Test
  void aZeroThatWasNeverSetArrivesSo() {
    assertThat(client.call(Call.of(Forms::patch, new Forms.Patch()))).isEqualTo("0 null false");
  }

  @Test
  void aSetterThatNotesItsCallIsCalledForANullToo() {
    var patch = new Forms.Patch();
    patch.setSize(5);
    patch.setNote(null);

    assertThat(client.call(Call.of(Forms::patch, patch))).isEqualTo("5 null true");
  }

  @Test
  void aBuilderGetsOnlyWhatItDoesNotHaveAlready() {
    var query = new Forms.Query.Builder().sort(null).build();

    assertThat(client.call(Call.of(Forms::query, query))).isEqualTo("null null");
  }

  /** The call should give "a". */
  @Test
  void knownIssueANullThatOnlyAShorterConstructorLeavesIsRefused() {
    assertThatThrownBy(() -> client.call(Call.of(Forms::title, new Forms.Post("a"))))
        .hasMessageContaining("changes 'tags'");
  }

  @Test
  void aSetterOfADefaultValueIsCalledInItsTurn() {
    var address = new Forms.Address();
    address.setCountry("AU");
    address.setState("WA");
    assertThat(client.call(Call.of(Forms::address, address))).isEqualTo("AU WA true");

    address.setCountry("US");
    address.setState("CA");
    assertThat(client.call(Call.of(Forms::address, address))).isEqualTo("US CA true");
  }

  @Test
  void aConstantWithAFieldThatIsNotFinalIsItself() {
    assertThat(client.call(Call.of(Forms::stage))).isSameAs(Forms.Stage.OPEN);
  }

  @Test
  void aLinkedSetOrMapIsNotReorderedAgain() {
    var choices = new Fees.Choices(new TreeSet<>(List.of("a", "b")));
    var headers = new Forms.Headers(Map.of("latest", "1", "b", "2"));

    assertThatThrownBy(() -> client.call(Call.of(Fees::first, choices)))
        .hasMessageContaining("changes 'names'");
    assertThatThrownBy(() -> client.call(Call.of(Forms::headers, headers)))
        .hasMessageContaining("changes 'values'");
  }

  @Test
  void aLinkedMapThatBeginsWithDefaultsFromAHashTableWouldHaveAnotherOrderOnAWorker() {
    Call<Integer> call = Call.of(Forms::headers, new Forms.Headers(Map.of("fig", "1", "new", "2")));

    if (isCompiled) {
      assertThatThrownBy(() -> client.call(call)).hasMessageContaining("changes 'values'");
    } else {
      assertThat(client.call(call)).isEqualTo(6);
    }
  }

  @Test
  void aSetOfNumbersIsNotReorderedAgain() {
    var visits = new Forms.Visits(new TreeSet<>(List.of(1L, 2L)));

    assertThatThrownBy(() -> client.call(Call.of(Forms::lastVisit, visits)))
        .hasMessageContaining("changes 'ids'");
  }

  @Test
  void aSetThatHasTheGivenElementsAlreadyGetsTheirOrderUnlessItIsAConstant() {
    var arguments = JsonNodeFactory.instance.arrayNode();
    var table = arguments.addObject();
    table.putArray("columns").add("price").add("name");
    table.putArray("kinds").add("y").add("x");

    assertThat(client.call(Call.named("Forms", null, "columns", arguments)))
        .isEqualTo(table.get("columns"));
  }

  @Test
  void aRecordMayCopyNestedCollectionsIntoSets() {
    var groups = new Forms.Groups(Map.of("k", List.of("b", "a"), "l", List.of()));

    assertThat(client.call(Call.of(Forms::groups, groups))).isEqualTo(groups);
  }

  @Test
  void aRecordDoesNotReorderALinkedSetOrMapAgain() {
    for (boolean hasIds : List.of(true, false)) {
      assertThatThrownBy(() -> Call.of(Forms::shown, Forms.latest(hasIds)))
          .hasMessageContaining(hasIds ? "changes 'ids'" : "changes 'counts'");
    }
    assertUnreadable(Call.of(Forms::latest, true));
    assertThat(client.call(Call.of(Forms::latest, false)))
        .hasToString(Forms.latest(false).toString());
  }

  @Test
  void aRecordInAResultMayPassItsElementsThroughAHashTableIfTheirOrderCanBeRestored() {
    Forms.Distinct read = client.call(Call.of(Forms::distinct));

    assertThat(read.sorted()).isEqualTo(Forms.distinct().sorted());
    assertThat(List.of(read.linked(), read.view()))
        .allSatisfy(each -> assertThat(each).hasSameElementsAs(Forms.distinct().linked()));
    assertThat(read.linked())
        .map(TextNode::new)
        .containsExactlyElementsOf(
            client
                .call(Call.of(Forms::distinct).returning(JsonNode.class))
                .get("linked")
                .valueStream()
                .map(TextNode.class::cast)
                .toList());
    if (isCompiled) {
      assertUnreadable(Call.of(Forms::fixed));
    }
  }

  @Test
  void aPartThatAConstructorCopiesMayBePassedTooUnlessItIsPrivate() {
    var open = new Forms.OpenBasket(List.of("a"));
    var closed = new Forms.ClosedBasket(List.of("a"));

    assertThat(client.call(Call.of(Forms::addToOpen, open.lines, open))).isEqualTo(2);
    assertThatThrownBy(() -> client.call(Call.of(Forms::addToClosed, closed, closed.lines())))
        .hasMessageContaining("one object has become two");
  }

  @Test
  void aCallerGetsAPrivateConstantOnlyIfItCouldMakeOneLikeIt() {
    assertThat(client.call(Call.of(Forms::roleName, Forms.Role.OWNER))).isEqualTo("owner");
    assertThat(client.call(Call.of(Forms::roleName, Forms.Role.guest()))).isEqualTo("guest");
    assertThatThrownBy(() -> client.call(Call.of(Forms::roleName, Forms.Role.root())))
        .hasMessageContaining("rank is from 0 to 5");
  }

  @Test
  void aCallerGetsNothingPrivateByLeavingOutItsFields() throws Exception {
    String named = "null;object @values.Repeats$Grant/ROOT;array 0 1";
    String shared = "object &1;object @values.Repeats$Vault/MAIN .grant>0;array 1 0";
    String refusal = "is given without its field 'secret'";

    assertThat(secretOf("[null, {}]", named)).contains(refusal);
    assertThat(secretOf("[null, {}]", named.replace("Grant/ROOT", "Holder/SPARE")))
        .contains(refusal);
    assertThat(secretOf("[{'grant': {}}, {}]", shared)).contains(refusal);
  }

  private String secretOf(String arguments, String description) throws Exception {
    String batch =
        "[{'id': '%s', 'class': 'Repeats', 'method': 'secretOf', 'args': %s, 'exact': 'described', 'description': '%s'}]"
            .formatted(UUID.randomUUID(), arguments, description);
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(server.url() + "/v1/batch"))
            .POST(HttpRequest.BodyPublishers.ofString(batch.replace('\'', '"')))
            .build();
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(request, HttpResponse.BodyHandlers.ofString()).body();
    }
  }

  @Test
  void aPartOfAConstantMayComeBeforeIt() {
    assertThat(Repeats.isTrialOfPro(client.call(Call.of(Repeats::plans)))).isTrue();
    assertThat(client.call(Call.of(Repeats::isTrialOfPro, Repeats.plans()))).isTrue();
  }

  @Test
  void whatARecordCopiesMayBeRepeatedFromAnyDepth() {
    Repeats.Offer offer = client.call(Call.of(Repeats::offer));

    assertThat(offer.row().seats()).containsExactly(offer.cheapest().seat(), offer.best());
    assertThat(offer.again()).isEqualTo(offer.row());
    assertThat(client.call(Call.of(Repeats::isLastIn, offer.row(), offer.best()))).isTrue();
  }

  /** The copies should be paired with what was sent. */
  @Test
  void knownIssueARecordThatCopiesElementsWithoutEqualsIntoAHashSetIsUnreadable() {
    assertUnreadable(Call.of(Repeats::block));
  }

  @Test
  void aConcurrentQueueIsAnOrdinaryOne() {
    var queue = new ConcurrentLinkedQueue<>(List.of("a"));

    assertThat(client.call(Call.of(Repeats::sizeAfterAdding, queue, queue))).isEqualTo(2);
  }

  @Test
  void aResultMayHoldEmptyCollectionsOfAnUndeclaredEnum() {
    assertThat(client.call(Call.of(Repeats::report))).isEqualTo(Repeats.report());
  }

  @Test
  void aResultMayBeOfASubclassThatOnlyFillsItself() {
    assertThat(client.call(Call.of(Repeats::prices))).isEqualTo(Repeats.prices());
  }

  @Test
  void aFloatIsRoundedOnce() {
    assertThat(client.call(Call.of(Repeats::rate))).isEqualTo(Repeats.rate());
  }

  @Test
  void aCacheThatWasAssignedIsNotDropped() {
    var payment = new Forms.Payment();
    assertThat(client.call(Call.of(Forms::currency, payment))).isEqualTo("USD");

    payment.setCurrency("JPY");
    assertThatThrownBy(() -> client.call(Call.of(Forms::currency, payment)))
        .hasMessageContaining("changes 'currency'");
    assertUnreadable(Call.of(Forms::payment, "JPY"));
  }

  @Test
  void whatAResultCapturesArrivesIfItIsAScalar() {
    assertThat(client.call(Call.of(Forms::quote, 2L)).getAsLong()).isEqualTo(700);
  }

  @Test
  void aRetryNeedNotSayThatItIsExact() {
    Call<Long> typed = Call.of(Fees::byFactory, Fees.ByFactory.of(5)).withId("a");
    var arguments = JsonNodeFactory.instance.arrayNode();
    arguments.addObject().put("cents", 5);

    assertThat(client.call(typed)).isEqualTo(5);
    assertThat(client.call(Call.named("Fees", null, "byFactory", arguments).withId("a")))
        .hasToString("5");
  }

  private static Call<String> tag(String constructed, String set) {
    var bean = new ClientSamples.Bean();
    bean.setHtml(set);
    return Call.of(
        ClientSamples::tag, new ClientSamples.Tagged(constructed, List.of("t"), 1), bean);
  }

  @Test
  void theObjectsOfAnInterfaceKeepTheirClasses() {
    assertThat(client.call(Call.of(ClientSamples::sales)))
        .hasExactlyElementsOfTypes(ClientSamples.OnSale.class, ClientSamples.SoldOut.class);
  }

  @Test
  void aPartWithNoFormIsNotTakenForNull() {
    assertUnreadable(Call.of(ClientSamples::stream));
  }

  @Test
  void anArgumentKeepsTheLockThatItsConstructorMakes() {
    assertThat(client.call(Call.of(ClientSamples::hasLock, new ClientSamples.Guarded()))).isTrue();
  }

  @Test
  void aResultMayHaveALockOrAFormatter() {
    assertThat(client.call(Call.of(ClientSamples::receipt)).cents).isEqualTo(5);
  }

  @Test
  void aRetryMayHaveASetInAnotherOrderBesideAListOfItsSize() {
    List<String> names = List.of("a", "b");

    assertThat(groups(List.of(new LinkedHashSet<>(names), names))).isEqualTo(2);
    assertThat(groups(List.of(new LinkedHashSet<>(names.reversed()), names))).isEqualTo(2);
    assertThatThrownBy(() -> groups(List.of(new LinkedHashSet<>(names), names.reversed())))
        .isInstanceOf(Rejected.class);
  }

  @Test
  void aRetryNeedNotSayWhichCollectionWasASet() {
    List<String> list = List.of("a");

    assertThat(groups(List.of(list, new HashSet<>(list), list, new HashSet<>(list)))).isEqualTo(4);
    assertThat(groups(List.of(list, list, list, list))).isEqualTo(4);
  }

  @Test
  void aRetryNeedNotSayWhichOfFiveCollectionsWasASet() {
    List<String> list = List.of("a", "b");

    assertThat(groups(List.of(list, list, list, list, new LinkedHashSet<>(list)))).isEqualTo(5);
    assertThat(groups(List.of(list, list, list, list, list))).isEqualTo(5);
    assertThat(groups(List.of(list, list, list, list, list.reversed()))).isEqualTo(5);
    assertThatThrownBy(() -> groups(List.of(list, list, list, list.reversed(), list)))
        .isInstanceOf(Rejected.class);
  }

  @Test
  void theKeysAndValuesOfAMapMayChangeTheirOrderOnlyTogether() {
    // These keys collide, so a table keeps the order in which they were put.
    Map<String, Long> first = table("Aa", 1, "BB", 900);
    String reply = client.call(zip(first).withId("a"));

    assertThat(reply).isEqualTo("[Aa, BB] [1, 900]");
    assertThat(client.call(zip(table("BB", 900, "Aa", 1)).withId("a"))).isEqualTo(reply);
    assertThat(client.call(zip(Map.copyOf(first)).withId("a"))).isEqualTo(reply);
    assertThat(
            client.call(
                Call.of(ClientSamples::zip, List.of("BB", "Aa"), List.of(900L, 1L)).withId("a")))
        .isEqualTo(reply);
    assertDiffer(zip(first), zip(table("Aa", 900, "BB", 1)));
    assertDiffer(zip(first), zip(table("BB", 1, "Aa", 900)));
    assertDiffer(zip(Map.of("a", 1L, "b", 900L)), zip(Map.of("a", 900L, "b", 1L)));
  }

  @Test
  void twoReadOnlyWrappersAreNoViewsOfOneMap() {
    Collection<Long> cents = Collections.unmodifiableCollection(List.of(1L, 900L));

    assertAlike(
        Call.of(
            ClientSamples::zip,
            Collections.unmodifiableSet(table("Aa", 0, "BB", 0).keySet()),
            cents),
        Call.of(
            ClientSamples::zip,
            Collections.unmodifiableSet(table("BB", 0, "Aa", 0).keySet()),
            cents));
  }

  @Test
  void theViewsOfAReadOnlyMapArePaired() {
    assertDiffer(
        zip(Collections.unmodifiableMap(new LinkedHashMap<>(table("Aa", 1, "BB", 900)))),
        zip(Collections.unmodifiableMap(new LinkedHashMap<>(table("BB", 1, "Aa", 900)))));
  }

  @Test
  void aSetAndTheValuesOfAMapMayEachChangeTheirOrder() {
    Set<String> names = new HashSet<>(List.of("x", "y"));

    assertAlike(
        Call.of(ClientSamples::zip, names, table("Aa", 1, "BB", 900).values()),
        Call.of(ClientSamples::zip, names, table("BB", 900, "Aa", 1).values()));
  }

  @Test
  void aCopyOfAMapsKeysIsPairedWithItsValues() {
    List<String> names = List.of("Aa", "BB");

    assertDiffer(
        Call.of(ClientSamples::zip, names, table("Aa", 1, "BB", 900).values()),
        Call.of(ClientSamples::zip, names, table("Aa", 900, "BB", 1).values()));
  }

  @Test
  void aCopyOfAMapsValuesIsPairedWithItsKeys() {
    List<Long> cents = List.of(1L, 900L);

    assertDiffer(
        Call.of(ClientSamples::zip, table("Aa", 1, "BB", 900).keySet(), cents),
        Call.of(ClientSamples::zip, table("BB", 1, "Aa", 900).keySet(), cents));
  }

  @Test
  void everyKindOfMapIsPairedWithItself() {
    List<UnaryOperator<Map<String, Long>>> kinds =
        List.of(
            Map::copyOf,
            ConcurrentHashMap::new,
            Hashtable::new,
            Collections::synchronizedMap,
            map ->
                Collections.unmodifiableMap(Collections.checkedMap(map, String.class, Long.class)));

    for (UnaryOperator<Map<String, Long>> kind : kinds) {
      Call<String> first = zip(kind.apply(table("Aa", 1, "BB", 900)));
      assertDiffer(first, zip(kind.apply(table("Aa", 900, "BB", 1))));
      assertAlike(first, zip(kind.apply(table("BB", 900, "Aa", 1))));
    }
  }

  /** The workflow pairs them otherwise, but one program may send both from two JVMs. */
  @Test
  void knownIssueAFixedListOfKeysIsNotPairedWithValuesInAnotherOrder() {
    List<String> names = List.of("Aa", "BB");

    assertAlike(
        Call.of(ClientSamples::zip, names, table("Aa", 1, "BB", 900).values()),
        Call.of(ClientSamples::zip, names, table("BB", 900, "Aa", 1).values()));
  }

  @Test
  void twoMapsMayNotChangePlaces() {
    Map<String, Long> one = table("a", 1, "b", 900);
    Map<String, Long> other = table("a", 900, "b", 1);
    Call<String> first =
        Call.of(ClientSamples::move, one.keySet(), one.values(), other.keySet(), other.values());

    assertDiffer(
        first,
        Call.of(ClientSamples::move, other.keySet(), other.values(), one.keySet(), one.values()));
    assertDiffer(
        first,
        Call.of(ClientSamples::move, one.keySet(), other.values(), other.keySet(), one.values()));
  }

  @Test
  void aRetryMayHideOtherValuesBehindTheSameKeys() {
    List<Long> cents = List.of(1L, 2L);

    assertAlike(
        Call.of(ClientSamples::zip, table("a", 1, "b", 2).keySet(), cents),
        Call.of(ClientSamples::zip, table("a", 2, "b", 1).keySet(), cents));
  }

  @Test
  void aCopyOfAMapsValuesMayBeWider() {
    Map<String, Integer> one = new LinkedHashMap<>(new TreeMap<>(Map.of("a", 1, "b", 900)));
    Map<String, Integer> other =
        new LinkedHashMap<>(new TreeMap<>(Map.of("a", 900, "b", 1)).reversed());

    assertDiffer(
        Call.of(ClientSamples::zip, one.keySet(), List.of(1L, 900L)),
        Call.of(ClientSamples::zip, other.keySet(), List.of(1L, 900L)));
  }

  @Test
  void whatAViewHidesIsNeitherSentNorHashed() {
    List<Object> cycle = new ArrayList<>();
    cycle.add(List.of(cycle));
    Map<String, Object> hidden = Map.of("a", cycle, "b", (Runnable) () -> {});

    assertAlike(
        Call.of(ClientSamples::zip, hidden.keySet(), List.of(1L, 2L)),
        Call.of(ClientSamples::zip, Map.of("a", 3, "b", 4).keySet(), List.of(1L, 2L)));
  }

  @Test
  void theKeysOfOneMapAreNotPairedWithTheValuesOfAnother() {
    Set<String> names = table("x", 0, "y", 0).keySet();

    assertAlike(
        Call.of(ClientSamples::zip, names, table("Aa", 1, "BB", 900).values()),
        Call.of(ClientSamples::zip, names, table("BB", 900, "Aa", 1).values()));
  }

  @Test
  void callsThatDifferOnlyInWhatJsonDoesNotShowAreNoRetries() {
    List<String> list = new ArrayList<>(List.of("a"));
    Set<String> caseless = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    caseless.add("a");
    Money money = new Money(5);

    assertDiffer(
        Call.of(ClientSamples::isOne, list, list),
        Call.of(ClientSamples::isOne, list, new ArrayList<>(list)));
    assertDiffer(
        Call.of(ClientSamples::distinct, List.of(money, money)),
        Call.of(ClientSamples::distinct, List.of(money, new Money(5))));
    assertDiffer(
        Call.of(ClientSamples::book, new TreeSet<>(list)), Call.of(ClientSamples::book, caseless));
    assertDiffer(
        Call.of(ClientSamples::book, new TreeSet<>(list)), Call.of(ClientSamples::book, list));
    assertDiffer(
        Call.of(ClientSamples::isLive, ClientSamples.Mode.DRY),
        Call.of(ClientSamples::isLive, ClientSamples.Mode.LIVE));
    assertDiffer(
        Call.of(ClientSamples::isGiven, null), Call.of(ClientSamples::isGiven, Optional.empty()));
  }

  @Test
  void aRetryMayHaveFilledACacheOrMovedWhatIsDescribedWithinASet() {
    Money money = new Money(5);
    Call<Money> beforeUse = Call.of(ClientSamples::pay, money);
    assertThat(money.hashCode()).isEqualTo(5);
    assertAlike(beforeUse, Call.of(ClientSamples::pay, money));

    List<Collection<String>> rows = List.of(new TreeSet<>(List.of("a", "b")), List.of("c", "d"));
    assertAlike(
        Call.of(ClientSamples::rows, new LinkedHashSet<>(rows)),
        Call.of(ClientSamples::rows, new LinkedHashSet<>(rows.reversed())));
  }

  private static Map<String, Long> table(String first, long one, String second, long other) {
    Map<String, Long> table = new HashMap<>();
    table.put(first, one);
    table.put(second, other);
    return table;
  }

  private static Call<String> zip(Map<String, Long> cents) {
    return Call.of(ClientSamples::zip, cents.keySet(), cents.values());
  }

  private <R> void assertAlike(Call<R> first, Call<R> retry) {
    R reply = client.call(first);
    assertThat(client.call(retry.withId(first.id()))).isEqualTo(reply);
  }

  /** Whichever comes first. */
  private void assertDiffer(Call<?> one, Call<?> other) {
    for (List<Call<?>> calls : List.<List<Call<?>>>of(List.of(one, other), List.of(other, one))) {
      String id = UUID.randomUUID().toString();
      Object reply = client.call(calls.getFirst().withId(id));
      assertThatThrownBy(() -> client.call(calls.getLast().withId(id)))
          .isInstanceOf(Rejected.class)
          .hasMessageContaining("another call");
      assertThat((Object) client.call(calls.getFirst().withId(id))).isEqualTo(reply);
    }
  }

  private int groups(List<Collection<String>> groups) {
    return client.call(Call.of(ClientSamples::groups, groups).withId("groups"));
  }
}
