package baton;

public class NotFound extends RuntimeException {
  NotFound(String entity) {
    super(entity);
  }
}
