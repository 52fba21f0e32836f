package baton.engine.scheduler.host;

import java.util.ArrayList;
import java.util.List;

/** A request that has had to wait needs an object. Both have it in their lists. */
final class ObjectPin {
  final Parcel parcel;
  final HostedSlot slot;
  boolean writes;

  /** The number of the request's last run that surely needed the object, and did not only guess. */
  long sureInRun = -1;

  /** Likewise of the last run that lacked it. */
  long lackedInRun = -1;

  /** Its place in the object's list. */
  private int index;

  private ObjectPin(Parcel parcel, HostedSlot slot) {
    this.parcel = parcel;
    this.slot = slot;
  }

  /** Makes the pin unless it exists, and keeps the request's count of missing objects right. */
  static ObjectPin of(Parcel parcel, HostedSlot slot, boolean writes) {
    ObjectPin pin = find(parcel, slot);
    if (pin == null) {
      pin = new ObjectPin(parcel, slot);
      pin.index = slot.residence.pins.size();
      slot.residence.pins.add(pin);
      parcel.pins.add(pin);
      if (parcel.isOverdue) {
        pin.bar();
      }
    } else if (!pin.isServed()) {
      parcel.missingCount--;
    }
    pin.writes |= writes;
    parcel.missingCount += pin.isServed() ? 0 : 1;
    return pin;
  }

  /** A request that wants to write is not served by a copy, since that very copy is in its way. */
  boolean isServed() {
    return slot.allows(writes);
  }

  /** From now on no younger request may change the object, or use it if this one will write it. */
  void bar() {
    Residence residence = slot.residence;
    residence.bars = residence.bars.isEmpty() ? new ArrayList<>(1) : residence.bars;
    residence.bars.add(this);
  }

  void unbar() {
    slot.residence.bars.remove(this);
  }

  /** The caller removes it from the request's list. */
  void remove() {
    List<ObjectPin> pins = slot.residence.pins;
    ObjectPin last = pins.removeLast();
    if (last != this) {
      last.index = index;
      pins.set(index, last);
    }
    if (parcel.isOverdue) {
      unbar();
    }
    parcel.missingCount -= isServed() ? 0 : 1;
  }

  private static ObjectPin find(Parcel parcel, HostedSlot slot) {
    List<ObjectPin> shorter =
        parcel.pins.size() < slot.residence.pins.size() ? parcel.pins : slot.residence.pins;
    for (int i = 0; i < shorter.size(); i++) {
      if (shorter.get(i).parcel == parcel && shorter.get(i).slot == slot) {
        return shorter.get(i);
      }
    }
    return null;
  }
}
