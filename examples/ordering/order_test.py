"""Run by test/commands. It needs no cluster."""

import unittest

import order


class DeposedRegionBesideItsSurvivor:
    """A read without a token goes to the deposed region, which still shows the line that was stranded."""

    def __init__(self, stranded):
        self.stranded, self.lines = stranded, []

    def send(self, method, path, body=None, headers=None):
        if method == "PUT":
            self.lines = body["lines"]
            return {"token": "survived", "epoch": 2}, {}
        after = headers.get("Homeport-After")
        if after == "cut off":
            raise order.Refused({"code": "stranded", "detail": ""}, {"Homeport-Token": "survived"})
        return {"lines": self.lines if after else [self.stranded]}, {"ETag": "any"}


class DeposedRegionThatHonoursTheToken(DeposedRegionBesideItsSurvivor):
    """The last surviving write is the deposed region's own, so it answers reads until a write has gone to the survivor."""

    reached = False

    def send(self, method, path, body=None, headers=None):
        if method == "PUT":
            self.reached = True
            if headers.get("If-Match") == "deposed":
                raise order.Refused({"code": "precondition_failed", "detail": ""}, {})
        elif headers.get("Homeport-After") == "survived" and not self.reached:
            return {"lines": [self.stranded]}, {"ETag": "deposed", "Homeport-Unconfirmed": "true"}
        return super().send(method, path, body, headers)


class TestOrder(unittest.TestCase):
    def test_a_stranded_line_is_made_again_though_the_deposed_region_shows_it(self):
        for regions in DeposedRegionBesideItsSurvivor, DeposedRegionThatHonoursTheToken:
            milk = {"id": "1", "item": "milk"}
            buyer = order.Order(regions(milk), "cafe", "o")
            buyer.basket, buyer.token = [milk], "cut off"
            self.assertEqual([line["item"] for line in buyer.add("tea")["lines"]], ["milk", "tea"])


if __name__ == "__main__":
    unittest.main()
