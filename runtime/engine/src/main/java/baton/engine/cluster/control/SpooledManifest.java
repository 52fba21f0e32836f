package baton.engine.cluster.control;

import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.format.ProtoCodec;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.port.LogUnavailable;
import baton.steps.bytes.Tag;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A record of a spool.
 *
 * @param series that of its leader's {@link OpenSpools}
 * @param number how many manifests that leader had recorded before
 * @param entries the manifest, after the timeline if it is its generation's first
 */
public record SpooledManifest(
    @Tag(1) long series, @Tag(2) long number, @Tag(3) List<ControlEntry> entries) {
  private static final ProtoCodec<SpooledManifest> CODEC = ProtoCodec.of(SpooledManifest.class);

  /** A record that holds nothing. It takes an offset, which fences whoever was appending. */
  public static byte[] seal() {
    return new SpooledManifest(0, -1, List.of()).toBytes();
  }

  /** A checksum, and then the record in the form of {@link ProtoCodec}. */
  public byte[] toBytes() {
    byte[] bytes = CODEC.encodeAfter(Integer.BYTES, this);
    ByteBuffer.wrap(bytes).putInt(Blobs.checksum(bytes, Integer.BYTES));
    return bytes;
  }

  /** A damaged record is never skipped, since it may have been committed. */
  public static SpooledManifest from(byte[] bytes) {
    if (bytes.length <= Integer.BYTES
        || ByteBuffer.wrap(bytes).getInt() != Blobs.checksum(bytes, Integer.BYTES)) {
      throw new LogUnavailable("a spool has a damaged record");
    }
    ClusterVersion.requireReadable(ProtoCodec.versionAt(bytes, Integer.BYTES));
    return CODEC.decode(bytes, Integer.BYTES);
  }
}
