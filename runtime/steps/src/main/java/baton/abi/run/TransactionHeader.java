package baton.abi.run;

import baton.steps.Facts;
import baton.steps.RequestRandom;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;

/**
 * What every message of a transaction carries besides its meter and its frames: its request ID, its
 * workflow, its counts of calls, random draws and locks, and its log lines.
 */
final class TransactionHeader {
  Facts facts;
  String requestId;
  int endpoint;

  /** Null unless a signed-in user has called a workflow for them. */
  byte[] caller;

  int calls;
  long lookups;
  final LogBuffer log = new LogBuffer();
  final LockHolds locks = new LockHolds();

  /** Whether this visit has asked for the time. */
  boolean hasReadTime;

  boolean hasMetDeletable;

  /** See {@link LegacyCaches#enterGap}. */
  int openCacheGaps;

  /** See {@link LegacyCaches#countChange}. */
  int cacheInputChanges;

  /** The message that this visit came in, which starts with the encoded request ID; or null. */
  private byte[] received;

  private int encodedIdBytes;
  private long draws;
  private RequestRandom random;

  void begin(Facts facts, String requestId) {
    this.facts = facts;
    this.requestId = requestId;
    received = null;
    endpoint = 0;
    caller = null;
    calls = 0;
    log.clear();
    locks.clear();
    lookups = 0;
    hasReadTime = false;
    hasMetDeletable = false;
    openCacheGaps = 0;
    cacheInputChanges = 0;
    draws = 0;
    random = null;
  }

  long nextRandom() {
    draws++;
    return random(draws - 1).nextLong();
  }

  long name() {
    return random(draws).streamName();
  }

  private RequestRandom random(long earlierDraws) {
    if (random == null) {
      random = new RequestRandom(facts, requestId, earlierDraws);
    }
    return random;
  }

  /** A number that differs for each of the transaction's hops, and is the same on a re-run. */
  long ticket() {
    return calls + lookups;
  }

  void write(ByteWriter out) {
    if (received == null) {
      out.writeString(requestId);
    } else {
      out.writeRaw(received, 0, encodedIdBytes);
    }
    out.writeUnsigned(endpoint << 1 | (log.isEmpty() ? 0 : 1));
    if (!log.isEmpty()) {
      log.write(out);
    }
    boolean hasCacheCounts = openCacheGaps != 0 || cacheInputChanges != 0;
    out.writeUnsigned(calls)
        .writeUnsigned(lookups)
        .writeUnsigned(
            draws << 3
                | (hasCacheCounts ? 4 : 0)
                | (locks.isEmpty() ? 0 : 2)
                | (hasMetDeletable ? 1 : 0));
    if (!locks.isEmpty()) {
      locks.write(out);
    }
    if (hasCacheCounts) {
      out.writeUnsigned(openCacheGaps).writeUnsigned(cacheInputChanges);
    }
  }

  /** Follows {@link #write}, but only for a workflow of signed-in users. */
  void writeCaller(ByteWriter out) {
    out.writeBytes(caller == null ? new byte[0] : caller);
  }

  void readCaller(ByteReader in) {
    caller = in.skipIf(0) ? null : in.readBytes();
  }

  void read(Facts facts, ByteReader in) {
    begin(facts, in.readString());
    received = in.array();
    encodedIdBytes = in.position();
    int header = (int) in.readUnsigned();
    endpoint = header >> 1;
    if ((header & 1) != 0) {
      log.read(in);
    }
    calls = (int) in.readUnsigned();
    lookups = in.readUnsigned();
    long drawsAndFlags = in.readUnsigned();
    draws = drawsAndFlags >> 3;
    hasMetDeletable = (drawsAndFlags & 1) != 0;
    if ((drawsAndFlags & 2) != 0) {
      locks.read(in);
    }
    if ((drawsAndFlags & 4) != 0) {
      openCacheGaps = (int) in.readUnsigned();
      cacheInputChanges = (int) in.readUnsigned();
    }
  }
}
