package baton.steps.codec;

public interface ValueWriter {
  void writeValue(Object value);
}
