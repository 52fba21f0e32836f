package baton;

public class AlreadyExists extends RuntimeException {
  AlreadyExists(String entity) {
    super(entity);
  }
}
