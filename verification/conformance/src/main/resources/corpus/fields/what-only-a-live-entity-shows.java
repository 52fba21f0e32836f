/** Each of these once gave another reply or digest on a live entity than on a decoded one. */
public class Main extends Boxes {
  record Change(byte[] before, byte[] after) {}

  static class Board extends Entity {
    final List<Integer> scores = new ArrayList<>(List.of(5, 9, 7, 1));
    final Map<String, Object> variables = new HashMap<>();
    List<Integer> podium = List.of();
    byte[] code = {1};

    Board(String key) {
      super(key);
    }

    Change pair() {
      byte[] before = code;
      code = HexFormat.of().parseHex("");
      return new Change(before, code);
    }

    void close() {
      podium = scores.subList(0, 3);
    }

    int add() {
      scores.add(3);
      return scores.size();
    }

    int draw() {
      variables.put("dice", new Random(1));
      try {
        return ((Random) variables.get("dice")).nextInt(6);
      } finally {
        variables.remove("dice");
      }
    }
  }

  static Board board() {
    return Entity.find(Board.class, "b").orElseGet(() -> new Board("b"));
  }

  @Workflow
  public static Change anEmptyArrayThatTheJdkShares() {
    return board().pair();
  }

  @Workflow
  public static void aSubListIsStored() {
    board().close();
  }

  @Workflow
  public static int andGoesStale() {
    return board().add();
  }

  @Workflow
  public static int aValueWithNoStoredFormComesAndGoes() {
    return board().draw();
  }
}
