package baton.abi.codec;

import java.util.function.BiConsumer;
import java.util.function.Function;

/** The codec of an immutable value with no identity, which is made in one go from what is read. */
final class SimpleCodec<T> extends TypeCodec {
  private final BiConsumer<ValueWriter, T> writer;
  private final Function<ValueReader, T> reader;

  SimpleCodec(BiConsumer<ValueWriter, T> writer, Function<ValueReader, T> reader) {
    super(false, false);
    this.writer = writer;
    this.reader = reader;
  }

  static TypeCodec constant(Object value) {
    return new SimpleCodec<>((_, _) -> {}, _ -> value);
  }

  @Override
  @SuppressWarnings("unchecked") // The table chose this codec by the value's class.
  void writeHead(ValueWriter out, Object value) {
    writer.accept(out, (T) value);
  }

  @Override
  Object readHead(ValueReader in) {
    return reader.apply(in);
  }
}
