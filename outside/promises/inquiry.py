"""What a node says when it is asked at the end of a run. `accounts.py` holds that against its log."""

from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from world import Node

MOST_DELIVERIES = 100
MOST_ACQUAINTANCES = 16


async def conversation(node: "Node", group: str) -> list[str]:
    """The IDs of its messages, paged from the last back to the first."""
    path = f"/v1/app/conversations/{group}/entries"
    _, page = await node.get(path)
    entries = page["entries"]
    while page["more_before"]:
        first = entries[0]["place"]
        _, page = await node.get(f"{path}?around={first}")
        if not (earlier := [entry for entry in page["entries"] if entry["place"] < first]):
            break
        entries = earlier + entries
    kinds = ("shown", "ahead", "late", "accepted")
    return [entry["what"][kind]["id"][:16] for entry in entries for kind in kinds if kind in entry["what"]]


async def inquire(node: "Node") -> None:
    """Records its word on its messages, updates, conversations and acquaintances."""

    async def get(path: str) -> Any:
        return (await node.get(path))[1]

    world, since = node.world, node.cursor
    groups = await get("/v1/groups")
    states = {}
    for name, ((*_, path), _) in list(node.sent.items())[-MOST_DELIVERIES:]:
        states[name] = (await get(f"{path}/{world.full_ids[name]}")).get("state")
    for group in groups:
        states.update((it["id"][:16], it["state"]) for it in await get(f"/v1/groups/{group['id']}/updates"))
    people = sorted({member["id"] for group in groups for member in group["members"]} - {node.person}, key=world.who)
    numbers = [[world.who(it), (await get(f"/v1/people/{it}"))["safety_number"]] for it in people[:MOST_ACQUAINTANCES]]
    conversations = {group["id"][:8]: await conversation(node, group["id"]) for group in groups}
    until = (await get("/v1/me"))["cursor"]
    await world.until(lambda: node.cursor >= until, 5)
    node.note("inquiry", since=since, states=states, conversations=conversations, safety_numbers=numbers)


async def inquire_without_index(node: "Node") -> None:
    """The same, once it has restarted without the app's index, which it is to build again."""
    await node.kill(examine=False)
    node.search_files()
    files = list(node.data.glob("conversations.db*"))
    node.note("fact", clause="wrong_conversation", fact="there is an index to lose", seen=bool(files), promised=True)
    for file in files:
        file.unlink()
    await node.start()
    await inquire(node)
