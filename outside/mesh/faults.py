"""What goes wrong during the load, drawn from the seed."""

import time


def plan(rng, count, duration):
    """Returns (time, action, arguments...) in order of time. Every kind of fault is in every plan.

    Only two nodes lose their disks. A saved message is on three, so its loss is never excused.
    """
    steps = []
    restored, wiped, *others = rng.sample(range(count), count)

    def at(low, high):
        return rng.uniform(low, high) * duration

    steps.append((at(0.05, 0.25), "back_up", restored))
    for node, restore in ((restored, True), (wiped, False)):
        lost = at(0.4, 0.9)
        steps += [(lost, "lose_disk", node, restore), (lost + at(0, 0.08), "start", node)]

    free_at = dict.fromkeys(others, 0.0)
    now, outages = at(0, 0.05), [("kill", "start"), ("pause", "resume")]
    while now < duration:
        node = rng.choice(others)
        if free_at[node] < now:
            outages.reverse()
            free_at[node] = now + rng.choice([0.1, 1, 4, 12]) * rng.uniform(0.5, 1.5)
            steps += [(now, outages[0][0], node), (free_at[node], outages[0][1], node)]
        now += rng.expovariate(0.6)

    now, splits = at(0.03, 0.1), []
    while now < duration:
        splits = splits or rng.sample(["halves", "thirds", "strays", "hold"], 4)
        split, nodes = splits.pop(), rng.sample(range(count), count)
        length = at(0.08, 0.17)
        if split == "hold":
            length = min(30, 2 * length, duration - now)
            steps.append((now, "hold", nodes[: count // 3], length))
        else:
            sides = {
                "halves": [nodes[: count // 2]],
                "thirds": [nodes[: count // 3], nodes[-count // 3 :]],
                "strays": [nodes[:1], nodes[1:3]],
            }[split]
            steps += [(now, "partition", sides), (now + length, "heal")]
        steps.append((now + length * rng.random(), "storm", rng.sample(nodes, count * 2 // 3)))
        now += length + at(0.01, 0.08)
    return sorted((step for step in steps if step[0] < duration), key=lambda step: step[0])


def inflict(steps, duration, responders, relay, record):
    """Carries out a plan, and returns when its duration is over."""
    began = time.monotonic()
    for when, action, *arguments in steps:
        time.sleep(max(0, began + when - time.monotonic()))
        match action, arguments:
            case "partition", [sides]:
                relay.change(sides=[set(side) for side in sides])
                record.add("partition", sides=sides)
            case "heal", []:
                heal(relay, record)
            case "hold", [nodes, seconds]:
                relay.hold(nodes, seconds)
                record.add("hold", nodes=nodes, seconds=seconds)
            case "storm", [nodes]:
                for node in nodes:
                    responders[node].hurry()
            case _, [node, *rest]:
                getattr(responders[node].node, action)(*rest)
    time.sleep(max(0, began + duration - time.monotonic()))


def heal(relay, record):
    """Ends any partition."""
    record.add("partition", sides=[])
    relay.change(sides=[])
