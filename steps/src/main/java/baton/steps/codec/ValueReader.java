package baton.steps.codec;

public interface ValueReader {
  Object readValue();
}
