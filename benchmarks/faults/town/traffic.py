"""The town's requests. Their mix, skew and rate change abruptly every few seconds."""
import itertools
import random

COUNTS = {"Shelf": 40, "Till": 8, "Coupon": 20, "Shopper": 6000, "Pool": 30, "Product": 300, "Member": 6000}
GROCER = dict(buy=45, refund=6, list=4, quote=10, wish=6, drop=2, copy=3, restock=8, relabel=1, voucher=3,
              reprice=3, read=5)
MUTUAL = dict(claim=45, premium=15, transfer=12, split=6, dividend=3, sponsor=6, look_up=6, reserves=2, read=3)
# Name: the weights, the share that goes to the hottest key, and the share of the full rate.
SHAPES = {
    "grocer": (GROCER, 0.3, 1),
    "claims": (dict(claim=90, sponsor=2, premium=8), 0.4, 1),
    "plain-claims": (dict(plain_claim=1), 0.4, 1),
    "rare-surprises": (dict(plain_claim=400, claim=2, dividend=1, transfer=1), 0.4, 1),
    "plain-sales": (dict(plain_buy=90, restock=6), 0.4, 1),
    "mutual": (MUTUAL, 0.3, 1),
    "trickle": (GROCER | MUTUAL, 0.5, 0.01),
    "catalogue": (dict(list=15, quote=60, reprice=8, voucher=8, wish=9), 0.3, 1),
    "one-pool": (dict(claim=70, premium=25, reserves=5), 1, 1),
    "uniform": (GROCER | MUTUAL, 0, 1),
    "labels": (dict(buy=60, restock=15, relabel=15, refund=10), 0.6, 1),
    "transfers": (dict(transfer=80, split=20), 0.3, 1),
    "everything": (GROCER | MUTUAL, 0.3, 1.5),
}


class Traffic:
    def __init__(self, seed):
        self.rng, self.serial = random.Random(seed), itertools.count()
        self.listed, self.last_claim = COUNTS["Product"], "none"
        self.change("grocer")

    def change(self, shape):
        weights, self.hot, self.pace = SHAPES[shape]
        self.kinds = [getattr(self, kind) for kind, weight in weights.items() for _ in range(weight)]
        self.hottest = self.rng.randrange(3)

    def call(self, cls, key, method, *args):
        request = {"id": f"r{next(self.serial)}", "class": cls, "method": method, "args": args}
        return request if key is None else request | {"key": key}

    def opening(self):
        """Phases, each of which needs the one before."""
        def each(kind):
            return enumerate(f"{kind}{i}" for i in range(COUNTS[kind]))

        yield [self.call("Grocer", None, "open", kind, key, 10 if kind == "Coupon" or i % 12 == 0 else 50_000)
               for kind in ("Shelf", "Till", "Coupon", "Shopper") for i, key in each(kind)]
        yield [self.call("Mutual", None, "found", key) for _, key in each("Pool")]
        yield [self.call("Grocer", None, "list", key, f"Shelf{i % 40}", 5 + i, False) for i, key in each("Product")]
        yield [self.call("Mutual", None, "join", key, f"Pool{i % 30}", 900) for i, key in each("Member")]

    def closing(self):
        return [self.call(kind, f"{kind}{i}", "show")
                for kind, count in (COUNTS | {"Product": self.listed + 9}).items() for i in range(count)]

    def next(self):
        return self.rng.choice(self.kinds)()

    def chance(self, share):
        return self.rng.random() < share

    def key(self, kind):
        if self.chance(0.004):
            return f"{kind}-missing{self.rng.randrange(9)}"
        if kind == "Product" and self.chance(0.15):  # One that is being created about now.
            return f"Product{self.listed + self.rng.randint(-30, 5)}"
        if kind == "Member" and self.chance(self.hot):  # Any member of the hot pool.
            return f"Member{self.rng.randrange(200) * 30 + self.hottest}"
        is_hot = kind not in ("Shopper", "Member") and self.chance(self.hot)
        return f"{kind}{self.hottest if is_hot else self.rng.randrange(COUNTS[kind])}"

    def party(self):
        kind = "Pool" if self.chance(0.25) else "Member"
        return f"{kind}/{self.key(kind)}"

    def some(self, make):
        return [make() for _ in range(self.rng.choice((0, 1, 1, 1, 2, 2, 3, 5, 20 if self.chance(0.02) else 1)))]

    def buy(self):
        lines = self.some(lambda: {"product": self.key("Product"), "count": self.rng.randint(1, 3)})
        coupon = self.key("Coupon") if self.chance(0.1) else None
        return self.call("Grocer", None, "buy", self.key("Shopper"), self.key("Till"), lines, coupon)

    def plain_buy(self):
        product = self.hottest if self.chance(self.hot) else self.rng.randrange(COUNTS["Product"])
        lines = [{"product": f"Product{product}", "count": 1}]
        return self.call("Grocer", None, "buy", self.key("Shopper"), f"Till{product % 40 % 8}", lines, None)

    def refund(self):
        return self.call("Grocer", None, "refund", self.key("Till"), self.rng.choice((0, 1, 1, 2, 5, 40, 900)))

    def list(self):
        self.listed += self.chance(0.4)
        return self.call("Grocer", None, "list", f"Product{self.listed + self.rng.randrange(3)}", self.key("Shelf"),
                         self.rng.randint(1, 400), self.chance(0.4))

    def quote(self):
        return self.call("Grocer", None, "quote", self.some(lambda: self.key("Product")))

    def wish(self):
        return self.call("Shopper", self.key("Shopper"), "wish", self.key("Product"))

    def drop(self):
        return self.call("Shopper", self.key("Shopper"), "dropDearerThan", self.rng.randint(1, 300))

    def copy(self):
        return self.call("Grocer", None, "copyWishes", self.key("Shopper"), self.key("Shopper"))

    def restock(self):
        return self.call("Shelf", self.key("Shelf"), "putBack", self.rng.randint(1, 40))

    def relabel(self):
        how = self.rng.choice(("throw", "throw", "mend", "keep")), self.chance(0.5)
        if self.chance(0.3):
            return self.call("Shelf", self.key("Shelf"), "label", *how)
        return self.call("Grocer", None, "relabel", self.key("Shelf"), self.key("Shopper"), self.chance(0.4), *how)

    def voucher(self):
        return self.call("Grocer", None, "voucher", self.key("Shopper"), self.key("Product"))

    def reprice(self):
        return self.call("Product", self.key("Product"), "reprice", self.rng.randint(1, 400))

    def read(self):
        kind = self.rng.choice(tuple(COUNTS))
        return self.call(kind, self.key(kind), "show")

    def claim(self):
        request = self.call("Mutual", None, "claim", self.key("Member"), self.rng.choice(("fire", "flood", "theft")),
                            self.rng.randint(1, 30), self.rng.choice((0, 0, 0, 1, 4)), self.chance(0.3))
        self.last_claim = request["id"]
        return request

    def plain_claim(self):
        return self.call("Mutual", None, "claim", self.key("Member"), "fire", self.rng.randint(1, 30), 0, False)

    def look_up(self):
        return self.call("Mutual", None, "lookUp", self.last_claim)

    def premium(self):
        return self.call("Mutual", None, "premium", self.key("Member"), self.rng.randint(1, 120))

    def transfer(self):
        return self.call("Mutual", None, "transfer", self.party(), self.party(), self.rng.randint(1, 600))

    def split(self):
        shares = self.some(lambda: {"payee": self.party(), "cents": self.rng.randint(1, 500)})
        return self.call("Mutual", None, "split", self.party(), self.key("Member"), shares)

    def dividend(self):
        return self.call("Mutual", None, "dividend", self.key("Pool"), self.key("Member"))

    def sponsor(self):
        return self.call("Mutual", None, "sponsor", self.key("Member"), self.key("Member"))

    def reserves(self):
        return self.call("Mutual", None, "reserves", self.key("Pool"))
