/** Variables that were stored at a wait are still the run's own, to change and to lend. */
public class Main extends Boxes {
  @Workflow
  public static void begin() {
    new Packer(Request.id(), new Shelf(Request.id())).start();
  }
}

record Question(int number) implements Effect<Integer> {}

class Shelf extends Entity {
  List<Integer> kept = new ArrayList<>(List.of(1, 2));

  Shelf(String key) {
    super(key);
  }

  void keep(List<Integer> numbers) {
    kept = numbers;
    kept.add(-1);
  }

  List<Integer> copy() {
    return new ArrayList<>(kept);
  }

  int count(List<Integer> numbers) {
    return numbers.size();
  }
}

class Packer extends Run<Map<String, Integer>> {
  final Shelf shelf;

  Packer(String key, Shelf shelf) {
    super(key);
    this.shelf = shelf;
  }

  @Override
  protected Map<String, Integer> run() {
    Map<String, Integer> counts = new TreeMap<>();
    List<Integer> numbers = shelf.copy();
    for (int i = 0; i < 3; i++) {
      numbers.add(await("number", ask(new Question(i))));
      counts.put("round " + i, shelf.count(numbers));
    }
    sleep("before the copy", Duration.ZERO);
    shelf.keep(new ArrayList<>(numbers));
    sleep("afterwards", Duration.ZERO);
    counts.put("kept", shelf.copy().size());
    return counts;
  }
}
