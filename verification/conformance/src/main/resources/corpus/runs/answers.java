/** An effect is answered by its type, whatever its name. */
public class Main extends Boxes {
  @Workflow
  public static void begin() {
    new Asker(Request.id()).start();
  }
}

record Mail(String text) implements Effect<Void> {}

record Name(int number) implements Effect<String> {}

record Charge(int cents) implements Effect<Payment> {}

enum Network {
  DEBIT,
  CREDIT
}

sealed interface Payment {}

record Paid(UUID id, Instant at, List<Network> networks) implements Payment {}

record Failed(boolean isFinal, Optional<Failed> cause) implements Payment {}

class Asker extends Run<String> {
  Asker(String key) {
    super(key);
  }

  @Override
  protected String run() {
    await("mail", ask(new Mail("hello")));
    String story = await("name", ask(new Name(1)));
    for (int i = 0; i < 3; i++) {
      Payment payment = await("payment", ask(new Charge(i)));
      story += payment;
    }
    return story;
  }
}
