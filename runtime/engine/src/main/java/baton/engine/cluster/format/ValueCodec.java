package baton.engine.cluster.format;

import baton.steps.bytes.MalformedBytes;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;

/** How the values of one Java type are held in a field. */
interface ValueCodec {
  WireValue encode(Object value);

  /** Reads a number, or else everything up to the stream's limit. */
  Object decode(CodedInputStream in) throws IOException;

  /** The value of a field that is absent. Throws {@link MalformedBytes} if the type has none. */
  Object absent();

  default boolean isVarint() {
    return false;
  }

  /** Reads the field whose tag has just been read. */
  default Object readField(CodedInputStream in, int tag) throws IOException {
    int wireType = isVarint() ? WireFormat.WIRETYPE_VARINT : WireFormat.WIRETYPE_LENGTH_DELIMITED;
    if (WireFormat.getTagWireType(tag) != wireType) {
      throw new MalformedBytes("field " + WireFormat.getTagFieldNumber(tag) + " has another type");
    } else if (isVarint()) {
      return decode(in);
    }
    int outerLimit = in.pushLimit(in.readRawVarint32());
    Object value = decode(in);
    in.popLimit(outerLimit);
    return value;
  }
}
