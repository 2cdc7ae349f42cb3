"""Handovers and corrections in the group `g`."""

from harness.case import need


def hand(g, by, to, **more):
    plan = by.post(f"/v1/groups/{g}/handovers/plan", {"to": [it.id for it in to], "hours": 1})["handover"] | more
    h = need(lambda: (r := by.ask("POST", f"/v1/groups/{g}/handovers", plan))[0] == 200 and r[1], 20)["id"]
    need(lambda: all(it.has(h) and it.fetch(g, h) and quotes(g, it, h) for it in to))
    return h


def quotes(g, node, h):
    return [it["message"]["content"]["text"] for it in node.get(f"/v1/groups/{g}/messages/{h}/quotes")["quotes"]]


def correct(g, by, m, text):
    return by.post(
        f"/v1/groups/{g}/messages", by.get(f"/v1/groups/{g}/messages/{m}/correction")["correction"] | {"text": text}
    )["id"]
