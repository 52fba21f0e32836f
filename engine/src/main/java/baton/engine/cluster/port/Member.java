package baton.engine.cluster.port;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;

/**
 * One run of one worker process.
 *
 * @param name stays the same across restarts, and stands for the disk in placement
 * @param address where other workers reach it
 * @param incarnation random for each start of the process
 */
public record Member(String name, String address, long incarnation) {
  public void writeTo(ByteWriter out) {
    out.writeString(name).writeString(address).writeLong(incarnation);
  }

  public static Member readFrom(ByteReader in) {
    return new Member(in.readString(), in.readString(), in.readLong());
  }
}
