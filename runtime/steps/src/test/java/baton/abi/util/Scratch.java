package baton.abi.util;

import baton.abi.codec.CodecTable;
import baton.abi.journal.Journal;
import baton.abi.values.Context;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.List;

/** A context with no application, in which stand-ins can be changed, rewound and copied. */
final class Scratch implements AutoCloseable {
  private final Context context = new Context(List.of(), null);
  private final Context outer = Context.install(context);

  final Journal journal = context.journal;

  Scratch() {
    context.values.open(new CodecTable());
  }

  byte[] encode(Object value) {
    ByteWriter out = new ByteWriter();
    context.values.writer(out).writeValue(value);
    return out.toByteArray();
  }

  <T> T copy(T value) {
    return context.values.reader(new ByteReader(encode(value))).<T>read();
  }

  @Override
  public void close() {
    Context.install(outer);
  }
}
