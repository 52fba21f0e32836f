package baton.steps.run;

/** Remembers the line of a tail call, while tracing. */
final class TailMark extends Frame {
  private int place;

  TailMark(int place) {
    super(TAIL);
    this.place = place;
  }

  @Override
  public Object resume() {
    return SAME_ANSWER;
  }

  @Override
  public boolean canTravel(Luggage luggage) {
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
