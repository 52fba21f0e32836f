package baton.review;

import baton.review.differential.StoredSample;
import baton.steps.program.Program;
import java.util.BitSet;
import java.util.List;

/** A state that is all at hand, as a test's is. */
public record StateInMemory(Program present, List<Form> forms) implements StoredState {
  /** One entity, as it is stored. */
  public record Form(String typeName, String key, byte[] bytes) {}

  @Override
  public BitSet kindsInUse() {
    BitSet kinds = new BitSet();
    Program.KindReader reader = present.newLiveKindReader();
    forms.forEach(form -> kinds.or(reader.kindsIn(form.typeName, form.key, form.bytes)));
    return kinds;
  }

  @Override
  public void fill(StoredSample sample) {
    forms.forEach(form -> sample.offer(form.typeName, form.key, form.bytes));
  }

  @Override
  public boolean hasFormOver(long bytes) {
    return forms.stream().anyMatch(form -> form.bytes.length > bytes);
  }
}
