public class Main extends Boxes {
  enum Suit {
    CLUBS,
    HEARTS {
      @Override
      int worth(Box box) {
        return box.tick() * 2;
      }
    },
    SPADES;

    int worth(Box box) {
      return box.tick();
    }
  }

  @Workflow
  public static int fallsThrough() {
    int sum = 0;
    for (int i = 0; i < 6; i++) {
      switch (a().pass(i)) {
        case 0:
          sum += b().tick();
        case 1:
          sum *= c().pass(2);
          break;
        default:
          sum -= b().tick();
        case 3:
          if (a().odd()) {
            continue;
          }
          sum++;
      }
      sum += 1000;
    }
    return sum;
  }

  @Workflow
  public static int sparse() {
    int sum = 0;
    for (int key : new int[] {-100000, 7, 1 << 20, 3}) {
      sum =
          sum * 3
              + switch (a().pass(key)) {
                case -100000 -> b().tick();
                case 7, 1 << 20 -> c().tick();
                default -> 0;
              };
    }
    return sum;
  }

  @Workflow
  public static String collidingStrings() {
    String out = "";
    for (String word : List.of("Aa", "BB", "C")) {
      switch (a().note(word)) {
        case "Aa" -> out += b().name();
        case "BB" -> out += c().name();
        default -> out += "?";
      }
    }
    return out;
  }

  @Workflow
  public static int enums() {
    int sum = 0;
    for (Suit suit : Suit.values()) {
      sum =
          sum * 5
              + switch (a().echo(suit)) {
                case CLUBS -> suit.worth(b());
                case HEARTS -> b().echo(suit).worth(c());
                case SPADES -> a().echo(suit) == Suit.SPADES ? 1 : 0;
              };
    }
    return sum;
  }

  @Workflow
  public static long yieldsWithAPendingOperand() {
    return a().tick()
        + switch (b().tick() % 2) {
          case 0 -> {
            try {
              yield c().failIf(true);
            } catch (Oops e) {
              yield c().tick();
            } finally {
              a().tick();
            }
          }
          default -> {
            try {
              yield c().tick();
            } finally {
              b().tick();
            }
          }
        };
  }

  // > aborts
  @Workflow
  public static int onNull() {
    return switch (a().<String>echo(null)) {
      case "x" -> 1;
      default -> 2;
    };
  }
}
