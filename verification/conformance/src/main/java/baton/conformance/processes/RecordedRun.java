package baton.conformance.processes;

import baton.engine.batch.BatchPart;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.format.Payload;
import baton.engine.cluster.format.ProtoCodec;
import baton.engine.state.StateKey;
import baton.simulator.scheduler.SchedulerSimulator.Logged;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One generation of a cluster: its code, the snapshot that it began with, and what it then did.
 *
 * @param replies the bodies, by request ID
 */
record RecordedRun(
    String name,
    byte[] jar,
    Map<StateKey, byte[]> snapshot,
    List<Logged> log,
    Map<String, byte[]> replies) {
  private static final ProtoCodec<LoggedBatch> BATCHES = ProtoCodec.of(LoggedBatch.class);

  void writeTo(ByteWriter out) {
    out.writeString(name).writeBytes(jar).writeUnsigned(snapshot.size());
    snapshot.forEach(
        (key, stored) -> out.writeString(key.typeName()).writeString(key.key()).writeBytes(stored));
    out.writeUnsigned(log.size());
    for (Logged logged : log) {
      List<Payload> parts =
          logged.parts().stream()
              .<Payload>map(part -> new Payload.InlinePayload(part.encodeBefore(Long.MAX_VALUE)))
              .toList();
      out.writeBytes(
          BATCHES.encode(
              new LoggedBatch(logged.batch(), logged.endPosition(), parts, logged.digest(), 0)));
    }
    out.writeUnsigned(replies.size());
    replies.forEach((id, body) -> out.writeString(id).writeBytes(body));
  }

  static RecordedRun readFrom(ByteReader in) {
    RecordedRun run =
        new RecordedRun(
            in.readString(), in.readBytes(), new HashMap<>(), new ArrayList<>(), new HashMap<>());
    for (long left = in.readUnsigned(); left > 0; left--) {
      run.snapshot.put(new StateKey(in.readString(), in.readString()), in.readBytes());
    }
    for (long left = in.readUnsigned(); left > 0; left--) {
      LoggedBatch logged = BATCHES.decode(in.readBytes());
      List<BatchPart> parts =
          logged.parts().stream()
              .map(part -> BatchPart.decode(((Payload.InlinePayload) part).bytes()))
              .toList();
      run.log.add(new Logged(logged.batch(), logged.endPosition(), parts, logged.digest()));
    }
    for (long left = in.readUnsigned(); left > 0; left--) {
      run.replies.put(in.readString(), in.readBytes());
    }
    return run;
  }
}
