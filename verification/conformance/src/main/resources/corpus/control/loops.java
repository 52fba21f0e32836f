/** Every kind of loop, with a call in every position. */
public class Main extends Boxes {
  @Workflow
  public static int callsInEveryClause() {
    int sum = 0;
    for (int i = a().pass(0), j = b().pass(9);
        i < c().pass(3);
        i += a().pass(1), j -= b().pass(2)) {
      sum = sum * 7 + i * j + c().tick();
    }
    return sum;
  }

  @Workflow
  public static int whileAndDo() {
    int turns = 0;
    while (a().tick() % 4 != 0) {
      turns++;
    }
    do {
      turns += 10;
      if (b().odd()) {
        continue;
      }
      turns += 100;
    } while (c().tick() % 3 != 0);
    return turns;
  }

  @Workflow
  public static String labelled() {
    String out = "";
    outer:
    for (int i = 0; i < 4; i++) {
      middle:
      for (Box box : all()) {
        for (int k = 0; ; k++) {
          int n = box.tick();
          if (n % 7 == 0) {
            continue outer;
          }
          if (n % 3 == 0) {
            continue middle;
          }
          if (n % 11 == 0) {
            break outer;
          }
          if (k > 0) {
            break;
          }
          out += n + ",";
        }
        out += "|";
      }
      out += i;
    }
    return out;
  }

  @Workflow
  public static int labelledBlock() {
    int stage = 0;
    done:
    {
      stage += a().tick();
      if (b().odd()) {
        break done;
      }
      stage += c().tick();
    }
    return stage;
  }

  @Workflow
  public static long overArrays() {
    long sum = 0;
    for (long[] row : new long[][] {{1, 2}, {}, {a().tickWide()}}) {
      for (long cell : row) {
        sum = sum * 3 + cell + b().tick();
      }
    }
    return sum;
  }

  @Workflow
  public static String followsReferences() {
    String out = "";
    Box at = a();
    do {
      out += at.name();
      at = at.next();
    } while (at != a());
    return out;
  }

  @Workflow
  public static int callOnlyOnSomeTurns() {
    int sum = 0;
    for (int i = 0; i < 30; i++) {
      for (int j = 0; j < 30; j++) {
        sum += i * j;
        if (i * j == 12) {
          sum ^= a().tick();
        }
      }
    }
    return sum;
  }

  @Workflow
  public static int loopAtTheVeryStart() {
    return countDown(a(), 3);
  }

  static int countDown(Box box, int left) {
    do {
      box.tick();
    } while (--left > 0);
    return box.get();
  }

  @Workflow
  public static List<Integer> buildsAList() {
    List<Integer> seen = new ArrayList<>();
    Box box = a();
    for (int i = 0; i < 300; i++) {
      seen.add(box.tick());
    }
    return seen;
  }

  @Workflow
  public static int growsAString() {
    String text = "";
    Box box = b();
    for (int i = 0; i < 200; i++) {
      text += box.name();
    }
    return text.hashCode();
  }

  @Workflow
  public static int retriesUntilItWorks() {
    for (int attempt = 0; ; attempt++) {
      try {
        return a().failIf(attempt < 3);
      } catch (Oops e) {
        b().add(attempt);
      }
    }
  }
}
