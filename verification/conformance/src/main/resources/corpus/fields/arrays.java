/** Arrays of every kind, changed by stores and by the JDK, and then undone. */
public class Main extends Boxes {
  record Point(int x) {}

  static class Grid extends Entity {
    boolean[] z = new boolean[3];
    byte[] b = new byte[4];
    short[] s = new short[2];
    char[] c = new char[4];
    int[] i = {5, 3, 9, 1};
    long[] l = new long[3];
    float[] f = new float[1];
    double[] d = {2, -0.0, 0};
    String[] texts = {"q", null, "p"};
    Box[] boxes = new Box[2];
    Point[] points = {new Point(2), new Point(1)};
    int[][] ragged = {i, null, {}, i};
    Object[] any = new Object[3];
    Number[] covariant = new Integer[1];
    List<String> backed = Arrays.asList(texts);

    Grid(String key) {
      super(key);
      any[0] = any;
    }

    @Workflow
    public String stores(boolean fails) {
      z[1] ^= true;
      b[0] -= 100;
      s[1] += 30000;
      c[2] += 'x';
      i[0]++;
      l[2] += a().tickWide();
      f[0] += 0.1f;
      d[0] *= 1.5;
      texts[1] = b().name();
      boxes[0] = c();
      ragged[0][1] += 10;
      ragged[1] = new int[] {ragged[3][1]};
      any[1] = l;
      a().failIf(fails);
      return show();
    }

    @Workflow
    public String library(boolean fails) {
      Arrays.sort(i);
      Arrays.sort(d);
      Arrays.fill(l, 1, 3, l[2] + 1);
      Arrays.fill(z, !z[0]);
      System.arraycopy(i, 0, i, 1, 3);
      Arrays.sort(points, Comparator.comparingInt(Point::x));
      Arrays.setAll(i, n -> i[n] + n);
      Request.id().getChars(0, 2, c, 0);
      new StringBuilder("zz").getChars(0, 1, c, 3);
      Character.toChars('A' + i[0] % 20, c, 2);
      List.of(a(), b()).toArray(boxes);
      Collections.reverse(Arrays.asList(points));
      Collections.rotate(backed, 1);
      new Random(i[1]).nextBytes(b);
      a().failIf(fails);
      return show();
    }

    @Workflow
    public String throughReferences(boolean fails) {
      Consumer<int[]> sort = Arrays::sort;
      BiConsumer<long[], Long> fill = Arrays::fill;
      i[0] += 50;
      sort.accept(i);
      fill.accept(l, (long) i[0]);
      Request.random().nextBytes(b);
      a().failIf(fails);
      return show();
    }

    @Workflow
    public String keepsItsClass() {
      try {
        covariant[0] = 1.5;
        return "stored";
      } catch (ArrayStoreException e) {
        return "refused";
      }
    }

    @Workflow
    public String copyFailsHalfWay(boolean fails) {
      try {
        System.arraycopy(new Object[] {Request.id(), 1}, 0, texts, 0, 2);
      } catch (ArrayStoreException e) {
        a().failIf(fails);
      }
      return show();
    }

    String show() {
      int[] copy = i.clone();
      copy[0] = -1;
      return Arrays.toString(i)
          + Arrays.deepToString(ragged)
          + backed
          + (any[0] == any)
          + (ragged[0] == i)
          + Arrays.toString(b);
    }
  }

  @Workflow
  public static void open() {
    new Grid("g");
  }
  // > aborts Grid/g.stores [true]
  // > Grid/g.stores [false]
  // > aborts Grid/g.library [true]
  // > Grid/g.library [false]
  // > aborts Grid/g.throughReferences [true]
  // > Grid/g.throughReferences [false]
  // > Grid/g.keepsItsClass
  // > aborts Grid/g.copyFailsHalfWay [true]
  // > Grid/g.copyFailsHalfWay [false]
}
