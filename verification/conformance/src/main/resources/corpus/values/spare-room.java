// ! may be refused
/** The room that an object has to spare is neither stored nor undone. */
public class Main extends Boxes {
  // > shares
  @Workflow
  public static int bits() {
    return new BitSet(1000).size();
  }

  // > shares
  @Workflow
  public static int vector() {
    return new Vector<String>(1000).capacity();
  }

  // > shares
  @Workflow
  public static int builder() {
    return a().echo(new StringBuilder(1000)).capacity();
  }
}
