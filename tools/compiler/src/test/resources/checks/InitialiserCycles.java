import baton.*;
import java.math.*;
import java.util.*;
import java.util.function.*;

public class InitialiserCycles {
  static class Left {
    static final Integer ONE = Right.TWO == null ? 1 : Right.TWO; // B018
  }

  static class Right {
    static final Integer TWO = twice();

    static Integer twice() {
      return Left.ONE == null ? 2 : 2 * Left.ONE; // B018
    }
  }

  abstract static class Shape {
    static final BigDecimal PI = new BigDecimal("3.14");
    static final Shape UNIT = new Square();
    static final Shape ROUND = new Circle();
    static final List<String> NAMES = List.of("square");
  }

  static class Square extends Shape {
    static final List<Integer> SIDES = List.of(4);
    final int sides = SIDES.getFirst(); // B018
  }

  static class Circle extends Shape {
    static final BigDecimal TAU = PI.add(PI);
    static final String NAME = NAMES.getFirst(); // B018
  }

  enum Light {
    RED(() -> Walk.STOP) {
      @Override
      Light next() {
        return GREEN;
      }
    },
    GREEN(() -> Walk.GO);

    final Supplier<Walk> walk;

    Light(Supplier<Walk> walk) {
      this.walk = walk;
    }

    Light next() {
      return RED;
    }
  }

  enum Walk {
    STOP(Light.RED),
    GO(Light.GREEN);

    final Light light;

    Walk(Light light) {
      this.light = light;
    }
  }

  @Workflow
  public static String run() {
    return "" + Left.ONE + Circle.TAU + Shape.NAMES + Light.RED.next().walk.get().light;
  }
}
