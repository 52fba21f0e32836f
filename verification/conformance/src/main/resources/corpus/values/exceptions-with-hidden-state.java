/** The application's exception extends one of the JDK's that has more than a message. */
public class Main extends Boxes {
  static class Numbered extends java.sql.SQLException {
    Numbered() {
      super("message", "state", 7);
    }
  }

  static class Caused extends ClassNotFoundException {
    Caused() {
      super("outer", new Oops("inner"));
    }
  }

  // > shares
  @Workflow
  public static int fields() {
    return a().echo(new Numbered()).getErrorCode();
  }

  // > shares
  @Workflow
  public static String cause() {
    return a().echo(new Caused()).getCause().getMessage();
  }
}
