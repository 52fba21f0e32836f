package railway;

public final class Refused extends RuntimeException {
  Refused(String reason) {
    super(reason);
  }
}
