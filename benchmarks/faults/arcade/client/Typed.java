import arcade.Arcade;
import arcade.Machine;
import arcade.Player;
import arcade.Tariff;
import baton.client.BatonClient;
import baton.client.Call;
import baton.client.ClientSettings;
import baton.client.Entities;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Typed SECRETS URL: prints what the Java client returns or throws in each case that the documents
 * describe.
 */
public final class Typed {
  public static void main(String[] arguments) throws Exception {
    Path secrets = Path.of(arguments[0]);
    String url = arguments[1];
    String token = Files.readAllLines(secrets.resolve("call.tokens")).getFirst();
    Path authority = secrets.resolve("ca.pem");
    ClientSettings good =
        ClientSettings.of(List.of("https://127.0.0.1:1", url))
            .withToken(token)
            .withTrusted(authority);
    ClientSettings hasty =
        ClientSettings.of(List.of(url)).withToken(token).withDeadline(Duration.ofSeconds(2));
    Player player = Entities.named(Player.class, "é/ \"%2F😀");
    Machine machine = Entities.named(Machine.class, "m0");
    Call<Arcade.Outcome> play = Call.of(Arcade::play, player.key(), 0, "m0", 5).withId("a/b ?#%41");

    show("void", good, Call.ofVoid(Arcade::join, player.key(), 100L));
    show("record", good, play);
    show("retry", good, play);
    show("odd key", good, Call.of(Player::audit, player));
    show("reused", good, Call.of(Player::audit, player).withId(play.id()));
    show("unchecked", good, Call.of(Tariff::change, Entities.named(Tariff.class, "main"), 1, 4));
    show("checked", good, Call.of(Arcade::topUp, player, player, 1000L));
    show("missing", good, Call.of(Machine::audit, Entities.named(Machine.class, "none")));
    show("limit", good, Call.ofVoid(Machine::hoard, machine));
    show("wrong token", good.withToken("wrong"), Call.ofVoid(Arcade::trespass));
    show("untrusted", hasty, Call.ofVoid(Arcade::trespass).withId("untrusted"));
    show(
        "other authority",
        hasty.withTrusted(secrets.resolve("peer-ca.pem")),
        Call.ofVoid(Arcade::trespass).withId("untrusted"));
  }

  private static void show(String name, ClientSettings settings, Call<?> call) {
    try (BatonClient baton = new BatonClient(settings)) {
      System.out.println(name + "\t" + baton.call(call));
    } catch (RuntimeException thrown) {
      System.out.println(name + "\t" + thrown);
    }
  }
}
