package baton.abi.codec;

import static java.io.ObjectStreamConstants.SC_BLOCK_DATA;
import static java.io.ObjectStreamConstants.SC_EXTERNALIZABLE;
import static java.io.ObjectStreamConstants.STREAM_MAGIC;
import static java.io.ObjectStreamConstants.STREAM_VERSION;
import static java.io.ObjectStreamConstants.TC_BLOCKDATALONG;
import static java.io.ObjectStreamConstants.TC_CLASSDESC;
import static java.io.ObjectStreamConstants.TC_ENDBLOCKDATA;
import static java.io.ObjectStreamConstants.TC_NULL;
import static java.io.ObjectStreamConstants.TC_OBJECT;

import baton.steps.release.CompilerRelease;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;

/**
 * Reads a stored {@link ZonedDateTime} back as it was, even if its zone's rules have changed since.
 * Every factory of that class applies the present rules, and so would move its time of day. Only
 * its serial form, which the JDK specifies, takes any offset.
 */
final class ZonedTimes {
  private static final String SERIAL_CLASS = "java.time.Ser";
  private static final long SERIAL_VERSION = -7683839454370182990L;
  private static final int ZONED_DATE_TIME = 6;
  private static final int ZONE_REGION = 7;
  private static final int OFFSET_IN_SECONDS = 127;

  private ZonedTimes() {}

  static ZonedDateTime read(ValueReader in) {
    String text = in.read();
    ZonedDateTime parsed = ZonedDateTime.parse(text);
    int region = text.indexOf('[');
    String offset = parsed.getOffset().getId();
    boolean isAsStored = region < 0 || text.startsWith(offset, region - offset.length());
    if (isAsStored || !in.codecs.compiler.isAtLeast(CompilerRelease.V0_3_1)) {
      return parsed;
    }
    try {
      OffsetDateTime time = OffsetDateTime.parse(text.substring(0, region));
      byte[] stream = streamOf(fieldsOf(time, parsed.getZone()));
      return (ZonedDateTime) new ObjectInputStream(new ByteArrayInputStream(stream)).readObject();
    } catch (IOException | ClassNotFoundException e) {
      throw new IllegalStateException("this JDK has another serial form of " + text, e);
    }
  }

  private static byte[] fieldsOf(OffsetDateTime time, ZoneId region) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream out = new DataOutputStream(bytes);
    out.writeByte(ZONED_DATE_TIME);
    out.writeInt(time.getYear());
    out.writeByte(time.getMonthValue());
    out.writeByte(time.getDayOfMonth());
    out.writeByte(time.getHour());
    out.writeByte(time.getMinute());
    out.writeByte(time.getSecond());
    out.writeInt(time.getNano());
    out.writeByte(OFFSET_IN_SECONDS);
    out.writeInt(time.getOffset().getTotalSeconds());
    out.writeByte(ZONE_REGION);
    out.writeUTF(region.getId());
    return bytes.toByteArray();
  }

  private static byte[] streamOf(byte[] fields) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream out = new DataOutputStream(bytes);
    out.writeShort(STREAM_MAGIC);
    out.writeShort(STREAM_VERSION);
    out.writeByte(TC_OBJECT);
    out.writeByte(TC_CLASSDESC);
    out.writeUTF(SERIAL_CLASS);
    out.writeLong(SERIAL_VERSION);
    out.writeByte(SC_EXTERNALIZABLE | SC_BLOCK_DATA);
    out.writeShort(0); // It has no fields,
    out.writeByte(TC_ENDBLOCKDATA); // no annotation
    out.writeByte(TC_NULL); // and no superclass.
    out.writeByte(TC_BLOCKDATALONG);
    out.writeInt(fields.length);
    out.write(fields);
    out.writeByte(TC_ENDBLOCKDATA);
    return bytes.toByteArray();
  }
}
