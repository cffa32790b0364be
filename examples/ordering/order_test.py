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


class History:
    """One order's writes. A token is a write's number, and a takeover cuts off the latest."""

    def __init__(self):
        self.creation_keys, self.exists = [], True
        self.writes, self.stranded, self.count = [], [], 0

    def take_over(self, keep):
        self.writes, self.stranded = self.writes[:keep], self.writes[keep:]

    def put(self, key, lines):
        self.count += 1
        self.writes.append({"key": key, "lines": lines, "token": str(self.count), "epoch": 1})
        return self.writes[-1]

    def send(self, method, path, body=None, headers=None):
        def refuse(code, headers=None):
            raise order.Refused({"code": code, "detail": ""}, headers or {})

        if "/records/" not in path:
            self.creation_keys.append(headers["Idempotency-Key"])
            self.exists = True
            return {}, {}
        now = {"Homeport-Token": self.writes[-1]["token"]} if self.writes else {}
        if "Homeport-After" in headers and all(write["token"] != headers["Homeport-After"] for write in self.writes):
            refuse("stranded", now)
        if not self.exists:
            refuse("tenant_not_found")
        if method == "GET":
            found = self.writes and self.writes[-1]["lines"] is not None
            return ({"lines": self.writes[-1]["lines"]}, {"ETag": "any", **now}) if found else refuse("not_found")
        for write in self.writes:
            if write["key"] == headers["Idempotency-Key"]:
                return (write, {}) if write["lines"] == body["lines"] else refuse("idempotency_mismatch")
        return self.put(headers["Idempotency-Key"], body["lines"]), {}


def items(shown):
    return [line["item"] for line in shown["lines"]]


class TestOrder(unittest.TestCase):
    def test_a_stranded_creation_is_repeated_with_its_key(self):
        history = History()
        buyer = order.Order(history, "cafe", "o")
        buyer.create_tenant()
        buyer.add("milk")
        history.take_over(keep=0)
        history.exists = False
        self.assertEqual(items(buyer.add("tea")), ["milk", "tea"])
        self.assertEqual(history.creation_keys, history.creation_keys[:1] * 2)

    def test_a_second_takeover_is_noticed_though_an_operator_made_the_line_again(self):
        for shown in True, False:  # if the buyer's read is too early to show the replay, its write is an idempotency_mismatch
            with self.subTest(shown=shown):
                history = History()
                buyer = order.Order(history, "cafe", "o")
                buyer.add("milk")
                history.take_over(keep=0)
                history.put("another buyer's", [{"id": "2", "item": "jam"}])
                buyer.read()
                early, milk = buyer.read(), history.stranded[0]
                history.put(milk["key"], milk["lines"])
                if not shown:
                    self.assertTrue(buyer.write(*early[:2], buyer.unsaved.pop()))
                send = history.send

                def take_over_before_a_write(method, *request, **named):
                    if method == "PUT":
                        history.send = send
                        history.take_over(keep=1)
                        raise order.Refused({"code": "precondition_failed", "detail": ""}, {})
                    return send(method, *request, **named)

                history.send = take_over_before_a_write
                self.assertEqual(items(buyer.add("tea")), ["jam", "milk", "tea"])

    def test_the_repeat_of_an_old_write_does_not_replace_a_later_token(self):
        history = History()
        buyer = order.Order(history, "cafe", "o")
        buyer.add("milk")
        history.put("a colleague's", [])
        buyer.add("jam")
        self.assertTrue(buyer.write(*buyer.read()[:2], buyer.basket[0]))
        history.take_over(keep=2)
        self.assertEqual(items(buyer.add("tea")), ["jam", "tea"])

    def test_every_token_is_checked_though_the_order_is_not_found(self):
        history = History()
        buyer = order.Order(history, "cafe", "o")
        buyer.add("milk")
        buyer.repeat_tokens = [buyer.token]
        history.put("a colleague's deletion", None)
        buyer.add("jam")
        history.take_over(keep=2)
        self.assertEqual(items(buyer.add("tea")), ["jam", "tea"])

    def test_a_stranded_line_is_made_again_though_the_deposed_region_shows_it(self):
        for regions in DeposedRegionBesideItsSurvivor, DeposedRegionThatHonoursTheToken:
            milk = {"id": "1", "item": "milk"}
            buyer = order.Order(regions(milk), "cafe", "o")
            buyer.basket, buyer.token = [milk], "cut off"
            self.assertEqual([line["item"] for line in buyer.add("tea")["lines"]], ["milk", "tea"])


if __name__ == "__main__":
    unittest.main()
