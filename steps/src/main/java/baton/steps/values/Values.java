package baton.steps.values;

import baton.Entity;
import baton.steps.Context;
import baton.steps.Facts;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.codec.*;

/** The signatures that the runner needs. The codecs and the crossing are not written yet. */
public final class Values {
  public Values(Context context) {}

  public void open(Catalog catalog) {}

  public void beginVisit(Facts facts) {}

  public void save(ByteWriter out) {}

  public void restore(ByteReader in) {}

  public Object crossArgument(Object argument, Entity sender) {
    return argument;
  }

  public void crossArguments(Object[] arguments, Entity sender) {}

  public Object crossResult(Object result, Entity sender) {
    return result;
  }

  public boolean canTravel(Object value) {
    return false;
  }

  public boolean canTravelAlone(Throwable exception) {
    return false;
  }

  public void leave(Entity current) {}

  public ValueWriter writer(ByteWriter out) {
    throw notWritten();
  }

  public ValueReader reader(ByteReader in) {
    throw notWritten();
  }

  public byte[] encode(Entity entity) {
    throw notWritten();
  }

  public void decode(Entity shell, byte[] state) {
    throw notWritten();
  }

  private static RuntimeException notWritten() {
    return new UnsupportedOperationException("The codecs are not written yet.");
  }
}
