"""Draws Java types that have a JSON form both as an argument and as a result, and the source of values of them."""
import random
from typing import Callable, NamedTuple

SCALARS = {
    "Boolean": ["true", "false"],
    "Byte": ["(byte) -128", "(byte) 7"],
    "Short": ["(short) 32767"],
    "Integer": ["0", "Integer.MIN_VALUE"],
    "Long": ["1L", "Long.MAX_VALUE", "-9007199254740993L"],
    "Float": ["0.1f", "Float.MAX_VALUE", "Float.NaN", "-0.0f"],
    "Double": ["0.1", "-0.0", "1e300", "Double.MIN_VALUE", "Double.NEGATIVE_INFINITY", "2.0"],
    "Character": ["'7'", r"'\u20ac'"],
    "String": ['""', '"7"', '"null"', r'"a\"/~\\\n\u00e9"', r'"\ud83c\udf9f"'],
    "BigInteger": ["BigInteger.TEN.pow(40)", "BigInteger.ZERO"],
    "BigDecimal": ['new BigDecimal("12.50")', 'new BigDecimal("1E+3")', 'new BigDecimal("-1E-30")', "BigDecimal.ONE"],
    "UUID": ["new UUID(-1, 7)"],
    "Instant": ["Instant.EPOCH", "Instant.ofEpochSecond(-5, 1)"],
    "LocalDateTime": ["LocalDateTime.of(2024, 2, 29, 0, 0)"],
    "ZonedDateTime": ['Instant.EPOCH.atZone(ZoneId.of("Europe/Paris"))'],
    "Duration": ["Duration.ofMillis(-1500)"],
    "DayOfWeek": ["DayOfWeek.MONDAY", "DayOfWeek.SUNDAY"],
}
KEYS = ["String", "Integer", "Long", "BigDecimal", "UUID", "DayOfWeek"]


class Type(NamedTuple):
    name: str
    draw_value: Callable[[], str]


class RandomTypes:
    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.declarations: list[str] = []

    def draw(self, depth: int) -> Type:
        if depth == 0:
            return self.scalar(self.random.choice(list(SCALARS)))
        kind = self.random.choice([self.collection, self.map, self.record, self.plain_class, self.sealed_interface])
        return kind(self.draw(self.random.randrange(depth)))

    def scalar(self, name: str) -> Type:
        return Type(name, lambda: self.random.choice(SCALARS[name]))

    def or_null(self, part: Type) -> str:
        return "null" if self.random.random() < 0.15 else part.draw_value()

    def collection(self, part: Type) -> Type:
        declared, made = self.random.choice([("List", "ArrayList"), ("Collection", "ArrayList"), ("Set", "LinkedHashSet")])

        def draw_value() -> str:
            elements = ", ".join(part.draw_value() for _ in range(self.random.randrange(4)))
            return f"new {made}<{part.name}>(List.<{part.name}>of({elements}))"
        return Type(f"{declared}<{part.name}>", draw_value)

    def map(self, part: Type) -> Type:
        key = self.scalar(self.random.choice(KEYS))
        types = f"<{key.name}, {part.name}>"
        return Type("Map" + types, lambda: f"Map.{types}of({key.draw_value()}, {part.draw_value()})")

    def record(self, part: Type) -> Type:
        other = self.draw(0)
        name = self.declare(f"public record NAME({part.name} z, Optional<{other.name}> a) {{}}")
        return Type(name, lambda: f"new {name}({self.or_null(part)}, Optional.ofNullable({self.or_null(other)}))")

    def plain_class(self, part: Type) -> Type:
        name = self.declare(f"""public static final class NAME {{
            private final {part.name} v;
            public NAME({part.name} v) {{ this.v = v; }}
            public String toString() {{ return "NAME " + v; }}
          }}""")
        return Type(name, lambda: f"new {name}({self.or_null(part)})")

    def sealed_interface(self, part: Type) -> Type:
        name = self.declare(f"""public sealed interface NAME {{
            record Some({part.name} v) implements NAME {{}}
            record None() implements NAME {{}}
          }}""")
        return Type(name, lambda: f"new {name}.Some({part.draw_value()})" if self.random.random() < 0.8 else f"new {name}.None()")

    def declare(self, source: str) -> str:
        name = f"T{len(self.declarations)}"
        self.declarations.append(source.replace("NAME", name))
        return name
