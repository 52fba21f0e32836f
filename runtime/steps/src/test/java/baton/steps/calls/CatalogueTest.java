package baton.steps.calls;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.Entity;
import baton.Workflow;
import baton.World;
import baton.abi.EntityType;
import baton.steps.release.CompilerRelease;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatalogueTest {
  private static final Catalogue SHOP =
      Catalogue.of(List.of(Shop.class.getNestMembers()), List.of(new EntityType(0, "Wallet")));

  private final List<String> resolved = new ArrayList<>();

  @BeforeEach
  void emptyTheWorld() {
    World.reset();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          numbers | {"b":-128,"s":7,"i":2147483647,"l":9223372036854775807,"f":0.1,"d":"NaN","big":123456789012345678901234567890,"exact":1.50}
          texts   | {"c":"é","s":"a\\"\\\\\\u0001€\\ud800","id":"00000000-0000-0000-0000-000000000001","at":"2027-01-04T09:30:00Z","takes":"PT1M","size":"LARGE"}
          box     | {"content":"w/1","spares":["w2",null]}
          box     | {"content":null,"spares":null}
          note    | {"text":"a","next":{"text":null,"next":null}}
          tagged  | {"text":"a","next":null,"tags":[1,2]}
          any     | {"z":[1,2.50,true,null],"a":"text"}
          """)
  void valuesComeBackAsTheyWereSent(String method, String json) throws Exception {
    assertThat(run(null, method, "[" + json + "]")).isEqualTo(json);

    byte[] call = SHOP.encode("Shop", null, method, "[" + json + "]");
    assertThat(SHOP.encode("Shop", null, method, CallJson.of(call).arguments())).isEqualTo(call);
  }

  @Test
  void aNegativeZeroIsARetryOfTheZeroThatAnOutdatedJarLogged() {
    Catalogue outdated =
        Catalogue.of(
            List.of(Shop.class.getNestMembers()),
            List.of(new EntityType(0, "Wallet")),
            CompilerRelease.V0_2);
    String json = "[{\"b\":1,\"s\":1,\"i\":1,\"l\":1,\"f\":%s,\"d\":%s}]";
    byte[] logged = outdated.encode("Shop", null, "numbers", json.formatted("-0", "-0.0"));
    byte[] retry = SHOP.encode("Shop", null, "numbers", json.formatted("-0", "-0.0"));

    assertThat(logged).isEqualTo(SHOP.encode("Shop", null, "numbers", json.formatted(0, 0)));
    assertThat(CallJson.of(retry).arguments()).contains("\"d\":-0.0", "\"f\":-0.0");
    assertThat(CallBytes.identity(retry)).isEqualTo(logged);
  }

  @Test
  void aLoggedCallReadsAsJsonEvenWhereAMapHasNumbersForKeys() {
    String sent = "[[\"SMALL\"],[\"b\",\"a\"],[],{\"9\":1.5,\"1\":2.0}]";
    assertThat(CallJson.of(SHOP.encode("Shop", null, "containers", sent)))
        .isEqualTo(new CallJson(null, sent));
  }

  @Test
  void longNumbersKeepTheirValueAndTheirScale() throws Exception {
    String numbers =
        "{\"b\":%s,\"s\":1,\"i\":1,\"l\":1,\"f\":1.0,\"d\":1.0,\"big\":%s,\"exact\":%s}";
    String big = "-" + "37".repeat(4_000);
    String exact = "0." + "73".repeat(4_000) + "00";
    String sent = numbers.formatted("1." + "0".repeat(9_990), big, exact);

    assertThat(run(null, "numbers", "[" + sent + "]")).isEqualTo(numbers.formatted(1, big, exact));
  }

  @Test
  void containersKeepTheClientsOrderUnlessTheySort() throws Exception {
    String sent = "[[\"LARGE\",\"SMALL\",\"LARGE\"],[\"b\",\"a\"],[2,1],{\"9\":1,\"1\":2}]";
    assertThat(run(null, "containers", sent))
        .isEqualTo("[[\"LARGE\",\"SMALL\"],[\"a\",\"b\"],[2,1],{\"9\":1.0,\"1\":2.0}]");
  }

  @Test
  void aKeyThatIsTooLongIsRefusedWhereverItStands() {
    String longest = "k".repeat(Entity.MAX_KEY_LENGTH);
    String line = "[{\"apple\":\"Wallet/%s\",\"count\":1,\"zebra\":\"%s\"}]";
    SHOP.encode("Wallet", longest, "keep", line.formatted(longest, longest));

    for (String[] keys :
        new String[][] {
          {longest + "k", "", ""}, {"", longest + "k", ""}, {"", "", longest + "k"}
        }) {
      assertThatThrownBy(
              () -> SHOP.encode("Wallet", keys[0], "keep", line.formatted(keys[1], keys[2])))
          .isInstanceOf(BadCall.class)
          .hasMessageEndingWith("an entity key of 1025 characters, over 1024");
    }
  }

  @Test
  void aMissingFieldKeepsWhatTheConstructorGaveIt() throws Exception {
    assertThat(run(null, "note", "[{}]")).isEqualTo("{\"text\":\"unset\",\"next\":null}");
  }

  @Test
  void overloadsAreChosenByTheNumberOfArguments() throws Exception {
    assertThat(run(null, "add", "[1]")).isEqualTo("1");
    assertThat(run(null, "add", "{\"b\":-5,\"a\":1}")).isEqualTo("-4");
  }

  @Test
  void anInheritedWorkflowSeesItsTypeArgumentAndResolvesItsTargetFirst() throws Exception {
    String result = run("t", "keep", "[{\"apple\":\"Wallet/a/b\",\"count\":1,\"zebra\":\"z\"}]");

    assertThat(result).isEqualTo("{\"zebra\":\"z\",\"count\":1,\"apple\":\"Wallet/a/b\"}");
    assertThat(resolved).containsExactly("t", "z", "a/b");
  }

  @Test
  void aConstructorThrowsBeforeLaterEntitiesAreResolvedAndNeverWhileEncoding() {
    byte[] call = encode("lines", "[[{\"zebra\":\"first\",\"count\":-1}],\"second\"]");

    assertThatThrownBy(() -> SHOP.open(call).arguments(this::resolve)).hasMessage("negative");
    assertThat(resolved).containsExactly("first");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          add   | [1,20] | {"b":2e1, "a":1.0}
          lines | [[{"count":1,"zebra":"z"}],"w"] | [[{"zebra":"\\u007a","apple":null,"count":1}],"w"]
          texts | [{"c":"c","takes":"PT60S"}] | [{"c":"c","takes":"PT1M"}]
          containers | [["SMALL","LARGE"],[],[],{"1":1,"2":2}] | [["LARGE","SMALL"],[],[],{"2":2.0,"1":1}]
          """)
  void equalValuesHaveOneIdentity(String method, String one, String other) {
    assertThat(CallBytes.identity(encode(method, one)))
        .isEqualTo(CallBytes.identity(encode(method, other)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          add  | [1,2] | [2,1]
          note | [{}] | [{"text":null}]
          containers | [[],[],[1,2],{}] | [[],[],[2,1],{}]
          containers | [[],[],[],{"1":1,"2":2}] | [[],[],[],{"1":2,"2":1}]
          """)
  void differentValuesDoNot(String method, String one, String other) {
    assertThat(CallBytes.identity(encode(method, one)))
        .isNotEqualTo(CallBytes.identity(encode(method, other)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          hidden | [] | there is no workflow 'Shop.hidden'
          add    | [1,2,3] | 3 arguments fit none of
          add    | [2147483648] | args.a: expected int, but got '2147483648'
          add    | [1.5] | expected int
          add    | [1e999999999] | expected int
          add    | [null] | expected int
          add    | ["1"] | but got the string '1'
          add    | [1] 2 | more text after
          add    | [1 | not JSON
          any    | 5 | must be a JSON array or object
          any    | [] | too few arguments for Shop.any(Object value)
          any    | {"value":1,"value":2} | 'value' is given twice
          lines  | [[{"count":1},{}],"w"] | args.lines[1]: 'count' is missing
          lines  | [[{"cuont":1}],"w"] | 'cuont' is not one of [zebra, count, apple]
          lines  | [[{"count":1,"apple":"Note/n"}],"w"] | as "Class/key"
          texts  | [{"c":"c","size":"HUGE"}] | one of [SMALL, LARGE]
          texts  | [{"c":"c","at":"noon"}] | args.value.at: expected Instant
          containers | [[],[],[null],{}] | args.deque[0]: expected Long
          containers | [[],[],[],{"x":1}] | args.map['x']: expected Integer
          containers | [[],[],[],{"1":1,"1":2}] | '1' is given twice
          """)
  void refusalsSayWhatIsWrong(String method, String json, String message) {
    assertThatThrownBy(() -> encode(method, json))
        .isInstanceOf(BadCall.class)
        .hasMessageContaining(message);
  }

  @Test
  void cyclesAndLargeResultsAreStopped() {
    assertThatThrownBy(() -> run(null, "ring", "[]")).isInstanceOf(ResultTooLarge.class);
    Endpoint any = SHOP.open(encode("any", "[1]")).endpoint();
    assertThat(any.resultJson("x".repeat(998), 1_000)).hasSize(1_000);
    assertThatThrownBy(() -> any.resultJson("x".repeat(999), 1_000))
        .isInstanceOf(ResultTooLarge.class);
  }

  /** The next version of the application. */
  static final class Later {
    static final class Shop {
      record Line(String added, long count) {}

      @Workflow
      public static void lines(List<Line> renamed, String wallet) {}
    }
  }

  @Test
  void aCallOutlivesADeployIfItStillFits() {
    Catalogue later = Catalogue.of(List.of(Later.Shop.class, Later.Shop.Line.class), List.of());
    byte[] fits = encode("lines", "[[{\"count\":3}],\"w\"]");
    byte[] hasRemovedField = encode("lines", "[[{\"count\":3,\"zebra\":\"z\"}],\"w\"]");

    assertThat(Arrays.toString(later.open(fits).arguments(this::resolve)))
        .isEqualTo("[[Line[added=null, count=3]], w]");
    assertThatThrownBy(() -> later.open(hasRemovedField).arguments(this::resolve))
        .isInstanceOf(StaleCall.class);
    assertThatThrownBy(() -> later.open(encode("add", "[1]"))).isInstanceOf(StaleCall.class);
  }

  private static byte[] encode(String method, String json) {
    return SHOP.encode("Shop", null, method, json);
  }

  private String run(String key, String method, String json) throws Exception {
    ResolvedCall call = SHOP.open(SHOP.encode(key == null ? "Shop" : "Wallet", key, method, json));
    List<Object> arguments = new ArrayList<>(Arrays.asList(call.arguments(this::resolve)));
    Object target = key == null ? null : arguments.removeFirst();
    Object result = call.endpoint().method().invoke(target, arguments.toArray());
    return ResultDetails.withoutDescription(
        new String(call.endpoint().resultJson(result, 1 << 20), UTF_8));
  }

  private Entity resolve(EntityType type, String key) {
    resolved.add(key);
    return Entity.find(Shop.Wallet.class, key).orElseGet(() -> new Shop.Wallet(key));
  }
}
