/** A branch that skips the rest of a loop's body gets its own copy of the increments. */
public class Main extends Boxes {
  @Workflow
  public static int amongHandlers() {
    int total = 0;
    try {
      outer:
      for (int low = 0, high = 9; low < high; low++, high--) {
        for (int step = 0; step < 4; step += 2) {
          if (a().odd() && low == 1) {
            continue outer;
          } else if (step != low) {
            total += b().failIf(total > 90);
          }
        }
      }
    } catch (Oops e) {
      total = -total;
    }
    return total;
  }

  @Workflow
  public static int whoseOwnTailIsNeverReached() {
    for (int turn = 0; ; turn++) {
      if (a().tick() % 7 == 0) {
        return b().add(turn);
      }
    }
  }
}
