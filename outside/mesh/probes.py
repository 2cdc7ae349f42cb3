"""Bad requests, each with the answer that docs/api.md gives for it."""

from .responder import MARK


def bad_requests(group, stranger):
    """Rows of (status, error, method, path, body, headers)."""
    here, text = f"/v1/groups/{group}", {"text": f"{MARK} refused"}
    messages, nowhere = f"{here}/messages", "0" * len(group)
    return [
        (401, "bad_token", "POST", messages, text, {"Authorization": "Bearer wrong"}),
        (401, "bad_token", "GET", "/v1/events", None, {"Authorization": ""}),
        (401, "bad_token", "GET", "/metrics", None, {"Authorization": ""}),
        (403, "bad_host", "POST", messages, text, {"Host": "example.org"}),
        (403, "bad_origin", "POST", messages, text, {"Origin": "http://example.org"}),
        (400, "bad_card", "POST", f"{here}/members", {"cards": [stranger.card, "tidewater:x"]}, {}),
        (400, "bad_name", "PUT", f"{here}/name", {"name": "x" * 81}, {}),
        (400, "bad_position", "POST", messages,
         {**text, "position": {"lat_e7": 10**9, "lon_e7": 0}}, {}),
        (400, "bad_retry_key", "POST", messages, {**text, "retry_key": "k" * 129}, {}),
        (400, "bad_path", "GET", "/v1/groups/river", None, {}),
        (400, "bad_query", "GET", "/v1/events?after=soon", None, {}),
        (400, "bad_body", "POST", messages, b"{", {}),
        (415, "bad_body", "POST", messages, text, {"Content-Type": "text/plain"}),
        (422, "bad_body", "POST", messages, {"text": 7}, {}),
        (404, "unknown_group", "POST", f"/v1/groups/{nowhere}/messages", text, {}),
        (404, "unknown_person", "GET", f"/v1/people/{'0' * len(stranger.person)}", None, {}),
        (404, "no_question", "DELETE", f"{here}/questions/{stranger.person}", None, {}),
        (404, "no_such_route", "GET", "/v1/nothing", None, {}),
        (405, "wrong_method", "DELETE", "/v1/me", None, {}),
        (413, "message_too_long", "POST", messages, {"text": "é" * 8192 + "x"}, {}),
    ]


def probe(node, group, stranger):
    """Makes each bad request of an idle node, and records whether its event log moved."""
    for want, error, *request in bad_requests(group, stranger):
        before = node.client.get("/v1/me")
        status, reply = node.client.call(*request)
        node.note("probe", want=[want, error], status=status, reply=reply,
                  changed=node.client.get("/v1/me") != before)
