package baton.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.Entity;
import baton.Workflow;
import java.io.Serializable;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

class WorkflowReferenceTest {
  private interface Reference<A> extends BiConsumer<Label, A>, Serializable {}

  public interface Holder<T> {
    @Workflow
    void put(T value);
  }

  public static final class Label extends Entity implements Holder<String> {
    Label(String key) {
      super(key);
    }

    @Override
    public void put(String value) {}

    public void put(Integer value) {}
  }

  private static <A> WorkflowReference call(Reference<A> reference, A argument) {
    return WorkflowReference.of(reference, List.of(Entities.named(Label.class, "a"), argument));
  }

  @Test
  void anOverrideOfAWorkflowIsOne() {
    assertThat(call(Label::put, "text").parameterType(0).getRawClass()).isEqualTo(String.class);
  }

  @Test
  void anOverloadIsNot() {
    assertThatThrownBy(() -> call(Label::put, 1)).hasMessageContaining("is not a @Workflow");
  }
}
