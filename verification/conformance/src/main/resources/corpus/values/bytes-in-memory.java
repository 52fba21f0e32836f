import java.io.*;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/** The JDK's buffers and streams write to arrays, which may be an entity's. */
public class Main extends Boxes {
  static final byte[] TABLE = new byte[8];

  static class Disk extends Entity {
    final byte[] block = new byte[32];
    byte[] held;

    Disk(String key) {
      super(key);
    }

    void write(int how) throws IOException {
      byte[] source = {(byte) how, 2, 3, 4};
      ByteBuffer buffer = ByteBuffer.wrap(block).position(4);
      switch (how) {
        case 0 -> buffer.put((byte) 1).putShort((short) 2).putChar('c').putInt(a().tick()).putLong(-1);
        case 1 -> buffer.put(0, (byte) 7).putShort(1, (short) 7).putChar(3, 'd').putInt(5, 7).putLong(24, 7);
        case 2 -> buffer.put(source).put(source, 1, 2).put(ByteBuffer.wrap(source));
        case 3 -> buffer.compact();
        case 4 -> ByteBuffer.wrap(source).get(block, 9, 4);
        case 5 -> new ByteArrayInputStream(source).read(block);
        case 6 -> new ByteArrayInputStream(source).readNBytes(block, 20, 4);
        default -> new DataInputStream(new ByteArrayInputStream(source)).readFully(block, 12, 4);
      }
    }

    String text() {
      return HexFormat.of().formatHex(block);
    }

    void hold(byte[] bytes) {
      held = bytes;
    }

    void keep(byte[] bytes) {
      System.arraycopy(bytes, 0, block, 0, bytes.length);
    }
  }

  @Workflow
  public static void open() {
    new Disk("d");
  }

  // > Main.written [0]
  // > Main.written [1]
  // > Main.written [2]
  // > Main.written [3]
  // > Main.written [4]
  // > Main.written [5]
  // > Main.written [6]
  // > Main.written [7]
  @Workflow
  public static String written(int how) throws IOException {
    Disk disk = Entity.get(Disk.class, "d");
    String before = disk.text();
    disk.write(how);
    return before + b().tick() + disk.text();
  }

  @Workflow
  public static String streamed() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream out = new DataOutputStream(bytes);
    out.writeInt(a().tick());
    out.writeUTF(b().name());
    out.write(ByteBuffer.allocate(4).order(ByteOrder.LITTLE_ENDIAN).putInt(0x0a610a62).array());
    DataInputStream in = new DataInputStream(new ByteArrayInputStream(bytes.toByteArray()));
    String head = in.readInt() + in.readUTF();
    BufferedReader lines = new BufferedReader(new InputStreamReader(in, StandardCharsets.UTF_8));
    return head + lines.readLine() + c().tick() + lines.readLine();
  }

  // > shares
  @Workflow
  public static int constant() {
    return ByteBuffer.wrap(TABLE).putInt(1).getInt(0);
  }

  // > shares
  @Workflow
  public static int afterItsOwnArrayWasStored() {
    Disk disk = Entity.get(Disk.class, "d");
    ByteBuffer buffer = ByteBuffer.allocate(4);
    disk.hold(buffer.array());
    buffer.putInt(-1);
    return disk.held[0];
  }

  // > shares
  @Workflow
  public static int afterItWasPassed() {
    byte[] bytes = new byte[4];
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    Entity.get(Disk.class, "d").keep(bytes);
    return buffer.putInt(1).getInt(0);
  }
}
