package baton.engine.cluster.format;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** How the values of one type are written and read. */
record FieldCodec(BiConsumer<ByteWriter, Object> writer, Function<ByteReader, Object> reader) {
  static <T> FieldCodec of(
      Class<T> type, BiConsumer<ByteWriter, T> writer, Function<ByteReader, T> reader) {
    return new FieldCodec((out, value) -> writer.accept(out, type.cast(value)), reader::apply);
  }

  void write(ByteWriter out, Object value) {
    writer.accept(out, value);
  }

  Object read(ByteReader in) {
    return reader.apply(in);
  }
}
