import random
from decimal import Decimal

from homeport import Numeral, _json


def test_no_number_changes_wherever_it_stands() -> None:
    draw = random.Random(1)
    for _ in range(5000):
        digits = "".join(draw.choices("0123456789", k=draw.randint(1, 22)))
        number = draw.choice(["", "-"]) + "9." + digits + draw.choice(["", "", "e400", "E-400", "e+2"])
        place = draw.choice(["{}", "[{}]", "[{},1]", '{{"a":{}}}', "[{} ]", "[{}\n]", "[{}\t]", "[{}\r]"])
        written = _json.encode(_json.decode(place.format(number).encode())).decode()
        assert Decimal(written.removeprefix('{"a":').removesuffix(",1]").strip("[]}")) == Decimal(number), place


def test_both_ways_of_reading_and_writing_agree() -> None:
    draw = random.Random(2)
    scalars = [
        None,
        True,
        0,
        -1.5,
        10**30,
        Decimal("1E+400"),
        "",
        'a"\\,:[]{} ',
        "\\",
        "é\ud83c",
        Numeral("1e" + "9" * 30),
    ]

    def value(depth: int) -> object:
        members = [value(depth - 1) for _ in range(draw.randint(0, 3))] if depth else []
        named = {draw.choice(["", "1", "true", '"', "]"]): member for member in members}
        return draw.choice([draw.choice(scalars), members, named])

    for _ in range(300):
        inner = value(3)
        text = _json.encode(inner)
        deep = b"[" * 2000 + text + b"]" * 2000
        read = _json.decode(deep)
        assert _json.encode(read) == deep
        for _ in range(2000):
            [read] = read
        assert read == inner == _json.decode(text)
