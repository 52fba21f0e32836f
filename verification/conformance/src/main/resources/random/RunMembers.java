  // These make the skeleton's Node a run. Its other methods, which change it at random, are its signals.
  record Question(Node of, int number) implements Effect<Integer> {
    @Override
    public void onAnswer(Integer answer) {
      if (answer % 13 == 0) throw new Oops(answer);
      of.cell.number += answer & 1;
    }
  }

  record Notice(int number) implements Effect<Void> {}

  Answer<Integer> later;

  @Workflow
  public void begin(int fuel, int arg) {
    start();
    cells[arg & 3] += fuel;
  }

  @Override
  protected Integer run() {
    final String IN = "run ";
    final int fuel = 1;
    final int arg = x & 31;
    int total = 0;
    for (int round = 0; round < 4; round++) {
      try {
        total += middle(arg + round, cell);
      } catch (Oops oops) {
        total += oops.code;
      }
    }
    x += total;
    [[run #I]]
  }

  private int middle(int arg, Cell given) {
    final String IN = "middle ";
    final int fuel = 1;
    if (arg % 3 != 0) {
      y = inner(y, arg);
    }
    [[run #I @P:given]]
  }

  private long inner(long base, int arg) {
    final String IN = "inner ";
    final int fuel = 1;
    [[run base + #L]]
  }
