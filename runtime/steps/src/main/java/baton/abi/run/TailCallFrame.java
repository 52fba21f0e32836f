package baton.abi.run;

/** Remembers the line of a tail call, while tracing. */
final class TailCallFrame extends Frame {
  private int place;

  TailCallFrame(int place) {
    super(TAIL);
    this.place = place;
  }

  @Override
  public Object resume() {
    return SAME_ANSWER;
  }

  @Override
  public boolean canTravel(FrameMobility mobility) {
    return true;
  }

  @Override
  public void write(FrameWriter out) {
    out.writeInt(place);
  }

  @Override
  public void read(FrameReader in) {
    place = in.readInt();
  }

  @Override
  int place() {
    return place;
  }
}
