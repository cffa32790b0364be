import random
from decimal import Decimal

from homeport import _json


def test_no_number_changes_wherever_it_stands() -> None:
    draw = random.Random(1)
    for _ in range(5000):
        digits = "".join(draw.choices("0123456789", k=draw.randint(1, 22)))
        number = draw.choice(["", "-"]) + "9." + digits + draw.choice(["", "", "e400", "E-400", "e+2"])
        place = draw.choice(["{}", "[{}]", "[{},1]", '{{"a":{}}}', "[{} ]", "[{}\n]", "[{}\t]", "[{}\r]"])
        written = _json.encode(_json.decode(place.format(number).encode())).decode()
        assert Decimal(written.removeprefix('{"a":').removesuffix(",1]").strip("[]}")) == Decimal(number), place
