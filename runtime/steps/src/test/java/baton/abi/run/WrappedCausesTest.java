package baton.abi.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.format.DateTimeParseException;
import org.junit.jupiter.api.Test;

class WrappedCausesTest {
  @Test
  void whatAQueryOfAParsedDateThrowsLosesItsAddressToo() {
    String lambda = "java.util.function.Function$$Lambda/0x000000000f04a6e8";
    var wrapper = new DateTimeParseException(lambda, "2027", 0, new ArrayStoreException(lambda));

    assertThat(JvmExceptions.normalised(wrapper).getCause())
        .isInstanceOf(ArrayStoreException.class)
        .hasMessage("java.util.function.Function$$Lambda");
  }
}
