"""What a node says when it is asked at the end, for comparison with what its events said."""


def ask(responder):
    """Records the node's word on its messages, updates, conversations and acquaintances."""
    node = responder.node
    get = node.client.get
    groups = get("/v1/groups")
    people = {member["id"] for group in groups for member in group["members"]} - {node.person}
    node.note(
        "answers",
        deliveries={id_: get(f"/v1/groups/{group}/messages/{id_}")
                    for life, group, id_ in responder.accepted if life == node.client.life},
        updates=[update for group in groups for update in get(f"/v1/groups/{group['id']}/updates")],
        conversations={group["id"]: _conversation(get, group["id"]) for group in groups},
        safety_numbers={person: get(f"/v1/people/{person}")["safety_number"] for person in people},
    )


def _conversation(get, group):
    """The IDs of its messages, paged from the last back to the first."""
    path = f"/v1/app/conversations/{group}/entries"
    page = get(path)
    entries = page["entries"]
    while page["more_before"]:
        first = entries[0]["place"]
        page = get(f"{path}?around={first}")
        earlier = [entry for entry in page["entries"] if entry["place"] < first]
        if not earlier:
            break
        entries = earlier + entries
    return [body["id"] for entry in entries for kind, body in entry["what"].items()
            if kind in ("shown", "ahead", "late", "accepted")]
