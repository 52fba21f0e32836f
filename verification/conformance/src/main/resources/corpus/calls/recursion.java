public class Main extends Boxes {
  static class Tree extends Entity {
    final int weight;
    Tree left;
    Tree right;

    Tree(String key, int weight) {
      super(key);
      this.weight = weight;
    }

    Tree insert(int added) {
      if (added < weight) {
        left = left == null ? new Tree(key() + "l", added) : left.insert(added);
      } else {
        right = right == null ? new Tree(key() + "r", added) : right.insert(added);
      }
      return this;
    }

    int depth() {
      return 1 + Math.max(left == null ? 0 : left.depth(), right == null ? 0 : right.depth());
    }

    List<Integer> sorted() {
      List<Integer> all = new ArrayList<>();
      if (left != null) {
        all.addAll(left.sorted());
      }
      all.add(weight);
      if (right != null) {
        all.addAll(right.sorted());
      }
      return all;
    }

    int leftmost() {
      return left == null ? weight : left.leftmost();
    }
  }

  static int fibonacci(int n, Box box) {
    return n < 2 ? box.pass(n) : fibonacci(n - 1, box.next()) + fibonacci(n - 2, box);
  }

  static boolean even(int n) {
    return n == 0 ? a().odd() : odd(n - 1);
  }

  static boolean odd(int n) {
    b().tick();
    return n != 0 && even(n - 1);
  }

  static long descend(int n) {
    return n == 0 ? a().tickWide() : n + descend(n - 1);
  }

  static int unwind(int n) {
    try {
      return n == 0 ? a().fail("bottom") : unwind(n - 1);
    } finally {
      b().add(n);
    }
  }

  @Workflow
  public static int branching() {
    return fibonacci(6, a());
  }

  @Workflow
  public static boolean mutual() {
    return even(8);
  }

  @Workflow
  public static long nineHundredDeep() {
    return descend(900);
  }

  @Workflow
  public static int unwinding() {
    try {
      return unwind(12);
    } catch (Oops e) {
      return b().get();
    }
  }

  @Workflow
  public static String acrossEntities() {
    Tree root = new Tree(Request.id(), 50);
    for (int weight : new int[] {20, 70, 10, 30, 60, 25, 5}) {
      root.insert(weight);
    }
    return root.depth() + " " + root.sorted() + root.leftmost();
  }
}
