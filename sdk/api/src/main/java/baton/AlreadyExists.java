package baton;

/** Thrown on creating an entity whose class and key are taken. The message is its name. */
public class AlreadyExists extends RuntimeException {
  public AlreadyExists(String name) {
    super(name);
  }
}
