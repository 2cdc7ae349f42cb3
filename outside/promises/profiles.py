"""What the responders do, and what is done to them. Each profile says how many nodes it needs."""

import asyncio
import itertools
import os
import subprocess
import time
from asyncio import sleep

import clocks
import health
import stage
import stories_of_authority
import stories_of_clients
import stories_of_copies
import stories_of_duties
import stories_of_faults
from command import Command
from duties import Duties
from relay import MARK
from world import Node, Unusable

PROFILES = {}


def profile(nodes, lanes=1, cores=1, mounts=False, actors=0):
    def register(function):
        PROFILES[function.__name__.replace("_", "-")] = {"run": function, "nodes": nodes, "lanes": lanes, "cores": cores, "mounts": mounts, "actors": actors}
        return function
    return register


def deal(rng, nodes, count):
    """Sides of random sizes, none empty."""
    nodes = rng.sample(list(nodes), len(nodes))
    cuts = [0, *sorted(rng.sample(range(1, len(nodes)), count - 1)), len(nodes)]
    return [nodes[a:b] for a, b in zip(cuts, cuts[1:])]


async def outage(w, node, how, seconds):
    if how == "pause":
        node.pause()
        await sleep(seconds)
        node.resume()
    else:
        await node.kill(then=how if how != "kill" else None)
        await sleep(seconds)
        await node.start()


async def chaos(w, seconds, faults, storm):
    """Rounds of mixed faults under talk and updates. Each ends in a storm, a heal and a calm."""
    rng, deadline = w.rng, time.time() + seconds
    while time.time() < deadline:
        await w.each(rng.sample(w.everyone, len(w.nodes) // 3), Node.back_up)
        churn, length, work = w.churn(0.15 * len(w.groups)), rng.uniform(8, 22), []
        shape = rng.choice(["split", "split", "three", "one-way", "hold", "flap", "none"])
        if shape == "hold":
            length = 30
            work.append(w.spawn(w.hold(rng.sample(w.everyone, rng.randint(1, len(w.nodes) // 3)))))
        for step in range(faults):
            if shape in ("split", "three", "one-way") and step == 0 or shape == "flap" and step % 2 == 0:
                w.lift("fault/split")
                w.partition(deal(rng, w.everyone, 3 if shape == "three" else 2), one_way=shape == "one-way")
            node, how = rng.choice(w.nodes), rng.choice(["kill", "kill", "pause", "pause", "restore", "restore", "wipe"])
            if how == "restore":
                node = rng.choice([node for node in w.nodes if node.backup_life is not None])
            left = length * (1 - step / faults)
            work.append(w.spawn(outage(w, node, how, rng.choice([0, rng.uniform(0, left - 0.1)]))))
            await sleep(length / faults)
        churn.cancel()
        await w.storm(rng.choice(list(w.groups)[:2]), storm, rng.choice([0, 1]))
        await asyncio.gather(*work)
        await w.mend()
        await w.calm()


@profile(14, cores=2, actors=90)
async def quick(w):
    """Six groups of 2 to 14 go through three splits with storms, kills, pauses, a restore and a wipe. Beside them play the stories of faults and of clients."""
    rng, loss = w.rng, w.plan.choice([0.02, 0.05, 0.1])
    groups = [await w.found(rng.sample(w.everyone, size), w.everyone) for size in (14, 9, 7, 5, 3, 2)][:-1]  # The pair stays one.
    w.relay.overhear(map(bytes.fromhex, [*w.people, *w.groups.values()]))
    w.link(loss=loss)
    stories = w.spawn(stage.play(w, stories_of_faults.STORIES + stories_of_clients.STORIES, loss))
    talk, churn = w.talk(11), w.churn(1, groups, mix=(8, 6, 5))
    restored, wiped, *others = w.plan.sample(w.nodes, len(w.nodes))
    await sleep(3)
    await restored.back_up()
    for sides, loses in zip(w.plan.sample([2, 3, None], 3), ([], [(restored, "restore")], [(wiped, "wipe")])):
        work = [] if sides else [w.spawn(w.hold(rng.sample(w.everyone, 4), 12))]
        if sides:
            w.partition(deal(rng, w.everyone, sides))
        for node, how in [*loses, *zip(rng.sample(others, 3), ("kill", "kill", "pause"))]:
            work.append(w.spawn(outage(w, node, how, rng.uniform(0, 5))))
            await sleep(2)
        await w.storm(groups[0], 8, 1)
        for node in rng.sample(members := w.members(groups[0]), min(2, len(members))):
            work.append(w.spawn(w.call(node, groups[0], "rename", "PUT", f"/v1/groups/{w.groups[groups[0]]}/name", {"name": f"{MARK} {rng.random()}"})))
        await asyncio.gather(*work)
        await w.mend()
        await sleep(3)
    churn.cancel()
    await w.calm()
    talk.cancel()
    await stories


@profile(8, actors=48)
async def authority(w):
    """The stories of an organisation, a theft, a dated loss, a thief who strikes first, admins, offices, a relief and expiry."""
    await stage.play(w, stories_of_authority.STORIES, w.plan.choice([0.02, 0.05, 0.1]))


@profile(30)
async def small(w):
    """Every kind of fault at once, in six overlapping groups of 3 to 22."""
    for size in (22, 12, 8, 5, 4, 3):
        await w.found(w.rng.sample(w.everyone, size), w.everyone)
    w.link(loss=w.plan.choice([0.02, 0.05, 0.1, 0.15]))
    w.talk(10)
    await chaos(w, 150, faults=6, storm=8)


@profile(130, lanes=3, cores=3)
async def large(w):
    """The same, with groups of 110 and 45 among smaller ones."""
    for size in (110, 45, 20, 10, 6, 4):
        await w.found(w.rng.sample(w.everyone, size), w.everyone)
    w.link()
    w.talk(10)
    await chaos(w, 140, faults=14, storm=20)


@profile(230, lanes=5, cores=8)
async def storm(w):
    """The first failure: 200 members heal with 60 colliding updates, from two sides, from ten, and from 60."""
    group = await w.found(range(200), w.everyone)
    w.link()
    w.talk(10)
    await sleep(8)
    for count in (2, 10, 60):
        starters = [node.n for node in w.rng.sample(w.members(group), 60)]
        rest = w.rng.sample([n for n in w.everyone if n not in starters], len(w.nodes) - 60)
        w.partition([starters[i::count] + rest[i::count] for i in range(count)])
        await sleep(8)
        await w.storm(group, 60, w.rng.choice([0, 5]), among=starters)
        await sleep(w.rng.choice([0.2, 4]))
        await w.mend()
        await w.calm(least=16, most=45)


@profile(60, lanes=2, cores=2)
async def late(w):
    """The second failure: a longer branch, with removals and messages, arrives 30 s after the rest chose theirs."""
    groups = [await w.found(w.rng.sample(w.everyone, size), w.everyone) for size in (50, 24, 10, 6)]
    w.link()
    w.talk(10)
    for _ in range(4):
        held = w.rng.sample(w.everyone, w.rng.choice([2, 6, 15]))
        others = [n for n in w.everyone if n not in held]
        hold = w.spawn(w.hold(held))
        await asyncio.gather(*(w.storm(group, w.rng.randint(1, 4), 2, among=others) for group in groups),
                             *(w.storm(group, w.rng.randint(1, 12), 6, among=held) for group in groups))
        await hold
        await w.calm()


@profile(64, lanes=2, cores=2)
async def catch_up(w):
    """The third failure: nodes that were killed, paused, restored and wiped return 400 epochs behind, under talk."""
    group = await w.found(range(56), w.everyone)
    w.link()
    w.talk(5)
    await sleep(4)
    away = w.rng.sample(w.nodes[1:56], 5)
    await away[2].back_up()
    await sleep(3)
    away[1].pause()
    for node, how in zip(away, (None, "pause", "restore", "wipe", None)):
        if how != "pause":
            await node.kill(then=how)

    def height():
        return max(int(node.epoch[group].split(":")[0]) for node in w.members(group))
    first, deadline = height(), time.time() + 170
    while height() < first + 400 and time.time() < deadline:
        before = height()
        await w.any_update(group, mix=(1, 1, 4), spare=[node.n for node in away], least=45)
        await w.until(lambda: height() > before, 1)
        await sleep(0.1)
    if height() < first + 400:
        raise Unusable(f"only {height() - first} epochs were made")
    await w.calm()
    for batch in (away[:1], away[1:]):
        goal, began = height(), time.time()
        await w.mend([node.n for node in batch])
        for node in batch:
            node.note("return", g=group, began=began, height=goal, behind=goal - first)
            w.spawn(w.send(node, group, eager=True))
        await w.calm(least=16)


async def forgetful_sender(w, group, name):
    """One trial: a sender removes someone and writes, loses its disk, and writes again while the witnesses are hard to hear."""
    rng, pool = w.rng, w.pools[group]
    members = [node.n for node in w.members(group)]
    if len(members) < 4:
        return
    sender, victim, *others = rng.sample(members, len(members))
    node, how = w.nodes[sender], rng.choice(["restore", "restore", "wipe"])
    trouble = rng.choice(["slow", "slow", "jammed", "paused", "restored", "restored", "none"])
    # Those who will not know of the removal: cut off meanwhile, or put back to before it.
    unaware = others[2:2 + rng.choice([int(trouble == "restored"), 1, 5, len(others) - 2])]
    witnesses = [n for n in others if n not in unaware]
    w.note("trial", g=group, sender=sender, victim=victim, how=how, trouble=trouble, unaware=unaware, size=len(members))
    await w.each([sender, *unaware], Node.back_up)
    w.partition([[victim] + ([] if trouble == "restored" else unaware), [n for n in pool if n != victim and (trouble == "restored" or n not in unaware)]], name + "/apart")
    update = await w.update(node, group, "remove", [victim])
    await w.until(lambda: node.words.get(update, {}).get("settled") and node.words[update]["st"] == "applied", 15)
    sent = [await w.send(node, group) for _ in range(3)]
    await w.until(lambda: all(node.states.get(each) == "saved" for each in sent), 8)
    await sleep(rng.choice([0.3, 2]))
    await asyncio.gather(node.kill(then=how), *(w.nodes[n].kill(then="restore") for n in unaware if trouble == "restored"))
    near, rest = [sender, victim, *unaware], [n for n in pool if n not in (sender, victim, *unaware)]
    if trouble == "paused":
        for n in witnesses:
            w.nodes[n].pause()
    elif trouble == "jammed":  # A full queue between the two camps, in which little gets a turn.
        w.rule(name + "/jam", near, rest, kbit_s=rng.choice([1, 4]), queue_s=rng.choice([0.5, 3, 8]), unfair=True)
    elif trouble == "slow" or trouble == "restored" and rng.random() < 0.3:
        w.rule(name + "/slow", near, rest, delay=rng.choice([0.3, 1, 2, 4]), unfair=True)
    w.lift(name + "/apart")
    await w.each([sender, *unaware], Node.start)
    for _ in range(6):
        w.spawn(w.send(node, group, eager=True))
        await sleep(1 if trouble == "none" else 3)
    await w.mend(pool, name)
    await w.calm([group], least=11.5)
    if rng.random() < 0.7 and len(w.members(group)) < len(pool) - 1:
        await w.any_update(group, mix=(1, 0, 0), guests=[n for n in pool if n not in w.removed_in_trials and n != victim])
    w.removed_in_trials.add(victim)
    await sleep(2)


async def forgetful_senders(w, sizes, spare):
    first, w.removed_in_trials = 0, set()
    for size in sizes:
        await w.found(range(first, first + size), range(first, first + size + spare))
        first += size + spare
    w.link(loss=w.plan.choice([0.01, 0.05]))
    w.talk(len(w.nodes) / 20)
    await sleep(6)
    deadline = time.time() + 150

    async def trials(group):
        while time.time() < deadline:
            await forgetful_sender(w, group, f"fault/{group}")
    await asyncio.gather(*map(trials, w.groups))


@profile(103, lanes=2, cores=2)
async def restore(w):
    """Restored and wiped senders, with slow, jammed, paused or restored witnesses, in groups of under 37."""
    await forgetful_senders(w, (6, 6, 7, 8, 10, 14, 24), 4)


@profile(150, lanes=3, cores=2)
async def restore_large(w):
    """The same in groups of over 37."""
    await forgetful_senders(w, (44, 46, 54), 2)


@profile(24)
async def pass_over(w):
    """Senders lose their disks, and all who know of their last removal stay cut off for a minute. Their users go on without them."""
    groups = [await w.found(range(first, first + 6)) for first in range(0, 24, 6)]
    w.link()
    await sleep(5)

    async def trial(group, how):
        sender, victim, *others = w.rng.sample(w.pools[group], 6)
        node, witnesses, unaware = w.nodes[sender], others[:2], others[2:]
        await node.back_up()
        w.partition([[sender, *witnesses], [victim, *unaware]], f"fault/{group}")
        update = await w.update(node, group, "remove", [victim])
        await w.until(lambda: node.words.get(update, {}).get("settled"), 15)
        sent = await w.send(node, group)
        await w.until(lambda: node.states.get(sent) == "saved", 15)
        await node.kill(then=how)
        w.partition([witnesses, [n for n in w.everyone if n not in witnesses]], f"lasting/{group}")
        w.lift(f"fault/{group}")
        await node.start()
        w.spawn(w.send(node, group, eager=True))
    await asyncio.gather(*map(trial, groups, ("restore", "wipe") * 2))
    w.lasting_s = 60


@profile(48, lanes=1, cores=1)
async def order(w):
    """Senders lose their disks in mid-flow and write on at once. Every link is sound, and nobody is removed."""
    groups = [await w.found(members) for members in (range(0, 4), range(4, 10), range(10, 22), range(6, 48))]
    w.link(loss=w.plan.choice([0.02, 0.05, 0.15]))
    w.talk(5)
    await sleep(5)
    deadline = time.time() + 110

    async def trials(group, senders):
        while time.time() < deadline:
            node = w.nodes[w.rng.choice(senders)]
            await node.back_up()
            for _ in range(w.rng.choice([3, 20, 60])):
                await w.send(node, group)
                await sleep(0.02)
            await sleep(w.rng.choice([0, 0.1, 2]))
            await node.kill(then=w.rng.choice(["restore", "wipe"]))
            await node.start()
            for _ in range(5):
                await w.send(node, group, eager=True)
                await sleep(0.3)
            await sleep(12)
    await asyncio.gather(*map(trials, groups, (range(0, 4), range(4, 6), range(10, 22), range(22, 48))))


async def long_split(w, keeps_a_core):
    rng = w.rng
    step = w.plan.choice([2, 2, 5])  # A side that misses under a quarter of the group summarises sooner.
    halves = [[n for n in w.everyone if (n % step == 0) == is_first] for is_first in (True, False)]
    groups = [await w.found(range(size), w.everyone) for size in (24, 12)]
    w.link()
    w.talk(6)
    await sleep(5)
    await w.each(w.everyone, Node.back_up)
    w.partition(halves)
    core = range(6) if keeps_a_core else ()
    rate, deadline = w.plan.choice([0.7, 3, 6]), time.time() + 110
    losses = w.plan.choice([(), ("wipe", "restore"), ("wipe", "restore") * 3])
    w.note("plan", updates_per_second=rate, sides=[len(half) for half in halves], losses=len(losses))

    async def side(group, half):
        while time.time() < deadline:
            if starters := w.members(group, half):
                reach = half if keeps_a_core or rng.random() < 0.7 else None
                w.spawn(w.any_update(group, rng.choice(starters), mix=(5, 5, 1), spare=core, guests=reach, targets=None if rng.random() < 0.3 else half, least=6))
            await sleep(rng.expovariate(rate))
    work = asyncio.gather(*(side(group, half) for group in groups for half in halves))
    await sleep(10)
    await rng.choice(w.nodes).kill()  # It stays down until the heal.
    await sleep(70)
    for how in losses:
        await outage(w, rng.choice(w.nodes), how, 4)
    await work
    await sleep(3)


@profile(40, lanes=2, cores=2)
async def split(w):
    """A split of two minutes with 80 to 660 updates a side, so ledgers are summarised. Six founders stay. Some disks are lost."""
    await long_split(w, True)


@profile(40, lanes=2, cores=2)
async def schism(w):
    """The same, but anyone may be removed, and each side invites the other's people too."""
    await long_split(w, False)


@profile(40, lanes=2, cores=2)
async def reunion(w):
    """The same as `schism`, but nobody is removed for cause. So each group must end as one."""
    w.share_for_cause = 0
    await long_split(w, False)


@profile(70, lanes=2, cores=2)
async def dense(w):
    """Ten separate pools of seven, each with a group of its own, in which something happens several times a second."""
    pools = [range(first, first + 7) for first in range(0, 70, 7)]
    groups = [await w.found(pool[:5], pool) for pool in pools]
    w.link(loss=w.plan.choice([0.02, 0.1]))
    w.talk(20)
    await w.each(w.everyone, Node.back_up)
    rng, deadline = w.rng, time.time() + 130

    async def rounds(group, pool):
        losses = rng.choice([0, 1, 1])
        while time.time() < deadline:
            work = []
            for _ in range(rng.randint(8, 30)):
                what, node = rng.choices(["update", "split", "backup", "kill", "pause", "restore", "wipe"], (10, 2, 2, 1, 1, losses, losses / 2))[0], w.nodes[rng.choice(pool)]
                if what == "update":
                    w.spawn(w.any_update(group, mix=(3, 2, 1), least=3))
                elif what == "split":
                    w.lift(f"fault/{group}")
                    w.partition(deal(rng, pool, rng.choice([2, 2, 3])), f"fault/{group}/split", one_way=rng.random() < 0.2)
                else:
                    work.append(w.spawn(node.back_up() if what == "backup" else outage(w, node, what, rng.uniform(0, 3))))
                await sleep(rng.expovariate(2))
            await asyncio.gather(*work)
            await w.mend(pool, f"fault/{group}")
            await w.calm([group], least=11.5, most=25)
    await asyncio.gather(*map(rounds, groups, pools))


@profile(80, lanes=2, cores=2)
async def single(w):
    """72 members at 10% loss. Three of them have a link to only one other, and another such few in each round."""
    group = await w.found(range(72), w.everyone)
    w.link(loss=0.1)
    w.talk(4)
    for _ in range(6):
        chosen = [node.n for node in w.rng.sample(w.members(group), 6)]
        w.lift("lasting")
        for outpost, peer in zip(chosen[:3], chosen[3:]):
            w.rule(f"lasting/outpost/{outpost}", [outpost], [n for n in w.everyone if n not in (outpost, peer)], cut=True)
        if w.rng.random() < 0.6:
            w.partition(deal(w.rng, w.everyone, 2))
        await sleep(w.rng.uniform(1, 8))
        await w.storm(group, 2, 1, among=chosen[:3], spare=chosen)
        await w.storm(group, w.rng.choice([1, 4, 12]), 2, spare=chosen)
        await w.mend()
        await w.calm(most=40)


@profile(64, lanes=2, cores=2)
async def thread(w):
    """60 members are split for 10 to 60 s, and then a single pair comes into reach of each other."""
    group = await w.found(range(60), w.everyone)
    w.link()
    w.talk(3)
    for seconds in (10, 60):
        left, right = [w.rng.sample(range(first, 60, 2), 30) + [60 + first, 62 + first] for first in (0, 1)]
        w.partition([left, right])
        await w.storm(group, 6, 5, mix=(0, 0, 1))
        await sleep(seconds - 5)
        w.rule("fault/thread", left[:1], right[:1], cut=False)
        await w.calm(most=60)
        await w.mend()
        await w.calm()


@profile(44, cores=1)
async def harsh(w):
    """Every kind of fault, at 25 or 35% loss and round trips of 0.2 to 0.4 s."""
    for size in (40, 12, 5):
        await w.found(w.rng.sample(w.everyone, size), w.everyone)
    w.link(loss=w.plan.choice([0.25, 0.35]), delay=0.1, jitter=0.1)
    w.talk(3)
    await chaos(w, 140, faults=4, storm=8)


async def long_absence(w, is_wiped):
    rng = w.rng
    group = await w.found(range(12), w.everyone)
    w.link()
    w.talk(3)
    await sleep(4)
    await w.each(range(12), Node.back_up)
    await sleep(2)
    away, core = w.nodes[8:12], range(w.plan.choice([0, 4]))
    await w.each(range(8, 12), Node.kill)
    await sleep(4)
    await w.update(w.nodes[0], group, "remove", [8])
    await w.update(w.nodes[0], group, "remove", [9])
    deadline = time.time() + 90
    while time.time() < deadline:
        members = w.members(group)
        size = len(rng.choice(members).roster[group])
        await w.any_update(group, mix=(1, 0.2, 0) if size < 12 else (0.2, 1, 0), spare=[*core, 10, 11], guests=range(12, 90), least=8)
        await sleep(0.12)
    await w.calm()
    w.note("plan", core=len(core), wiped=is_wiped)
    for node in rng.sample([node for node in w.nodes if node.running], 86) if is_wiped else ():
        is_member = node.standing.get(group) == "member"
        await outage(w, node, "wipe", 0)
        await w.until(lambda: not is_member or node.standing.get(group) == "member", 15)
        await sleep(3 if is_member else 0.05)
    await away[1].kill(then=rng.choice(["restore", "wipe"]))
    await away[3].kill(then=rng.choice(["restore", "wipe"]))
    await w.mend()
    await w.calm()


@profile(90, lanes=2, cores=2)
async def absence(w):
    """Four members are away while 80 people pass through a group of 12 in 700 updates. Two of the four are removed meanwhile."""
    await long_absence(w, False)


@profile(90, lanes=2, cores=2)
async def turnover(w):
    """The same, but before they return all the others are wiped, one at a time, and each member gets back in before the next."""
    await long_absence(w, True)


@profile(48)
async def stale(w):
    """Two members miss up to 300 updates, and a joiner's messages. One may be wiped. They hear each other before they hear the group."""
    pools = [range(first, first + 12) for first in range(0, 48, 12)]
    groups = [await w.found(pool[:5], pool) for pool in pools]
    w.link()
    await sleep(4)

    async def trials(group, pool):
        for joiner in pool[7:10]:
            pair, count, how = w.rng.sample(pool[:5], 2), w.rng.choice([0, 40, 150]), w.rng.choice([None, "wipe"])
            await w.each(pair, Node.kill)
            host = next(w.nodes[n] for n in pool[:5] if n not in pair)
            for _ in range(count):
                await w.update(host, group, "join", [pool[6]])
                await w.update(host, group, "remove", [pool[6]])
                await sleep(0.05)
            await w.update(host, group, "join", [joiner])
            for _ in range(10):
                await w.send(w.nodes[joiner], group, eager=True)
            await sleep(8)
            w.note("trial", g=group, pair=pair, updates=2 * count, how=how)
            await w.nodes[pair[0]].kill(then=how)
            w.partition([pair, [n for n in pool if n not in pair]], f"fault/{group}/split")
            await w.each(pair, Node.start)
            await w.until(lambda: w.nodes[pair[0]].standing.get(group) == "member", 5)
            await w.mend(pool, f"fault/{group}")
            await w.calm([group])
    await asyncio.gather(*map(trials, groups, pools))


@profile(12)
async def leave(w):
    """Three groups of four. One member leaves while cut off; all leave at once; one side leaves while the other removes it."""
    groups = [await w.found(range(first, first + 4)) for first in (0, 4, 8)]
    w.link()
    await sleep(5)
    w.partition([[0, 8, 9], [1, 2, 3, 10, 11]])
    await asyncio.gather(*(w.update(w.nodes[n], groups[n // 4], "remove", [n]) for n in (0, 4, 5, 6, 7, 8, 9)),
                         *(w.update(w.nodes[10], groups[2], "remove", [n]) for n in (8, 9)))
    await sleep(5)


@profile(28)
async def thin(w):
    """24 members on one shared channel. Bursts of talk fill it, and splits heal over it. A key change needs under 0.5 s of it."""
    group = await w.found(range(24), w.everyone)
    await w.found(range(16, 24))
    await sleep(5)
    w.link(loss=w.plan.choice([0.02, 0.1]))
    w.rule("lasting/channel", w.everyone, w.everyone, kbit_s=w.plan.choice([256, 512, 1000]), queue_s=w.plan.choice([0.2, 0.5, 2]))
    w.talk(0.5, size=80)
    deadline, rate = time.time() + 140, 0.01  # The first round has no burst, to show what the channel alone does.
    while time.time() < deadline:
        rush = w.talk(rate, size=200)
        w.note("burst", per_second=rate)
        if w.rng.random() < 0.6:
            w.partition(deal(w.rng, w.everyone, 2))
        down = w.spawn(outage(w, w.rng.choice(w.nodes), w.rng.choice(["kill", "pause"]), 6))
        await w.storm(group, 4, 10)
        await down
        rush.cancel()
        await w.mend()
        await w.calm(least=25, most=45)
        rate = w.rng.choice([3, 8])


@profile(60, lanes=2, cores=2)
async def crash(w):
    """kill -9 right after a 200, and in mid-request; then half of all nodes at once; then a blackout of all, twice."""
    rng = w.rng
    groups = [await w.found(rng.sample(w.everyone, size), w.everyone) for size in (50, 20, 8, 4)]
    w.link()
    w.talk(12)

    async def sudden_death():
        group = rng.choice(groups)
        if not (node := rng.choice(w.members(group) or [None])):
            return

        async def die():
            await outage(w, node, "kill", rng.choice([0, 0, 1]))
        if rng.random() < 0.3:
            w.spawn(w.send(node, group))
            await sleep(rng.uniform(0, 0.004))
            await die()
        elif rng.random() < 0.6:
            await w.send(node, group, then=die)
        else:
            await w.any_update(group, node, then=die)
    for share in (0.5, 1, 1):
        for _ in range(50):
            w.spawn(sudden_death())
            await sleep(0.3)
        await sleep(2)
        await w.mend()
        await w.calm()
        for group in groups:
            w.spawn(w.storm(group, 4))
        await sleep(rng.uniform(0.02, 0.3))
        await w.each(rng.sample(w.everyone, int(share * len(w.nodes))), Node.kill)
        await sleep(rng.uniform(0, 4))
        await w.mend()
        await w.calm()


def fill(path, spare):
    """Leaves so many bytes free. The node may write between the measuring and the filling."""
    for tries_left in range(100, -1, -1):
        with open(path, "wb") as filler:
            free = os.statvfs(path)
            try:
                return os.posix_fallocate(filler.fileno(), 0, free.f_bavail * free.f_frsize - spare)
            except OSError:
                if not tries_left:
                    raise


@profile(14, mounts=True)
async def disk(w):
    """Disks of 400 MB run down to their reserve, and to their last byte, under talk, updates and restarts."""
    rng, small_disks = w.rng, w.nodes[:5]
    for node in small_disks:
        await node.kill(examine=False)
        node.data, node.flags = node.folder / "volume" / "data", ["--reserve-mb", "8"]
        node.data.parent.mkdir()
        if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "none", node.data.parent]).returncode:
            raise Unusable("a small file system could not be mounted")
        subprocess.run(["cp", "-a", node.folder / "data", node.data], check=True)
        node.note("copied")
        await node.start()
    groups = [await w.found(members, w.everyone) for members in (range(10), range(4), (0, 1, 10))]
    w.link()
    w.talk(8, size=1500)
    for _ in range(3):
        churn, victims = w.churn(0.3, groups[:1]), rng.sample(small_disks, 3)
        await sleep(3)
        for node in victims:
            node.note("room", is_short=True)
            fill(node.data.parent / "filler", rng.choice([0, 0, 20_000, 4 << 20]))
        await sleep(10)
        await victims[0].kill()
        await victims[0].start(may_fail=True)
        await sleep(8)
        churn.cancel()
        for node in victims:
            (node.data.parent / "filler").unlink()
        await w.mend()
        await sleep(16)  # "It tries its disk again every 15 s at most."
        for node in victims:
            node.note("room", is_short=False)
        await w.calm()


@profile(14)
async def expiry(w):
    """A group chooses to keep messages for 60 s. Members are away for less and for more than that, and one is wiped."""
    group, _ = [await w.found(members) for members in (range(10), range(6, 14))]
    w.link()
    w.talk(4)
    await sleep(12)
    await w.call(w.nodes[0], group, "keep", "PUT", f"/v1/groups/{w.groups[group]}/keep", {"keep_s": 60}, keep_s=60)
    await sleep(12)
    a, b, c, d, e = w.rng.sample(w.nodes[1:10], 5)
    work = [w.spawn(outage(w, a, "kill", 25)), w.spawn(outage(w, b, "kill", 150)), w.spawn(outage(w, c, "pause", 30))]
    await d.back_up()
    await sleep(40)
    w.partition(deal(w.rng, w.everyone, 2))
    await w.storm(group, 3, 15, mix=(0, 0, 1))
    w.lift("fault")
    await sleep(70)
    await asyncio.gather(outage(w, d, "restore", 1), outage(w, e, "wipe", 1), *work)
    await sleep(30)


@profile(14)
async def expiry_clocks(w):
    """The same, while four members' clocks are wrong by minutes to years, and leap."""
    await clocks.spoil(w, w.plan.sample(w.nodes[:10], 4), 8)
    await expiry(w)


@profile(24)
async def revocation(w):
    """A thief invites a puppet and removes a member. An officer revokes it, it is wiped to ask for history, and is replaced."""
    rng, passphrase = w.rng, w.folder / "passphrase"
    passphrase.write_text("one passphrase for one run of the check\n")

    async def charter(*arguments):
        command = [w.binary, "charter", "--passphrase-file", passphrase, w.folder / "charter", *arguments]
        return (await asyncio.to_thread(subprocess.run, command, check=True, capture_output=True, text=True)).stdout.strip()

    async def enrol(node, enrolment=None, **extras):
        if not enrolment:
            _, reply = await officer.ask("POST", "/v1/organisation/certificates", {"card": node.card, "name": f"Signed {node.n}", "role": "medic", **extras})
            enrolment = reply["enrolment"]
        if (await node.ask("PUT", "/v1/organisation", {"enrolment": enrolment}))[0] != 200:
            raise Unusable(f"node {node.n} refused its enrolment")
        node.card = (await node.get("/v1/me"))[1]["card"]
    officer = w.nodes[0]
    await charter("create", "Relief")
    await enrol(officer, await charter("certify", officer.card, "--name", "Officer", "--officer"))
    for node in w.nodes[1:20]:
        await enrol(node)
    groups = [await w.found(members) for members in (range(0, 16), range(3, 12), (19, 18, 17, 16, 4, 5, 6))]
    w.link()
    w.talk(6)
    w.churn(0.1, mix=(0, 0, 1))
    for thief, puppet, heir in ((w.nodes[4], 20, w.nodes[21]), (w.nodes[5], 22, w.nodes[23])):
        await sleep(15)
        lost_at = time.time()
        await sleep(4)
        await w.update(thief, rng.choice(groups), "join", [puppet])
        await w.update(thief, groups[0], "remove", [rng.choice(range(12, 16))])
        sleeper = rng.choice(w.nodes[7:12])
        await sleep(3)
        await sleeper.kill()
        await w.call(officer, None, "revoke", "POST", "/v1/organisation/revocations", {"person": thief.person, "age_s": int(time.time() - lost_at) + 1},
                     people=[thief.n], puppets=[puppet])
        await sleep(10.1)
        await asyncio.gather(*(node.look(why="after revocation") for node in w.nodes))
        await outage(w, thief, "wipe", 1)
        await sleeper.start()
        await enrol(heir, replaces=thief.person)
        await sleep(8)
        for group in groups:
            confirmer = rng.choice([node for node in w.members(group) if node.n not in (0, 4, 5, 20, 22)])
            base, view = f"/v1/groups/{w.groups[group]}", (await confirmer.look(group))[0]
            if view["wronged"]:
                await w.call(confirmer, group, "return", "POST", base + "/returns", {"people": [w.nodes[n].person for n in view["wronged"]]}, people=view["wronged"])
            await w.call(confirmer, group, "confirm", "PUT", f"{base}/replacements/{heir.person}", people=[heir.n], old=thief.n)
        await w.calm()


@profile(24, actors=15)
async def shift(w):
    """Every kind of fault at once, while members pin, correct, hand over, forward, mark the map and share where they are."""
    duties = Duties(w)
    for size in (16, 9, 6, 5):
        await w.found(w.rng.sample(w.everyone, size), w.everyone)
    w.link(loss=w.plan.choice([0.02, 0.05, 0.1]))
    w.talk(4)
    duties.begin(25)
    await asyncio.gather(chaos(w, 130, faults=5, storm=8), stage.play(w, stories_of_duties.OF_A_SHIFT, 0.05))


@profile(8, actors=10)
async def deletions(w):
    """A drawn day of files, handovers, removals, deletions, expiry and a change of shift, beside a quiet group."""
    await w.found(w.everyone, w.everyone)
    w.talk(1)
    await stage.play(w, stories_of_copies.STORIES, w.plan.choice([0, 0.02, 0.05]))


@profile(8, actors=10)
async def founder(w):
    """The same day as in `deletions`, but it begins with files that only a handover saves."""
    await w.found(w.everyone, w.everyone)
    w.talk(1)
    await stage.play(w, stories_of_copies.OF_A_FOUNDER, w.plan.choice([0, 0.02, 0.05]))


async def camps_by_mail(w, command=None):
    rng, duties, camps, couriers = w.rng, Duties(w), [range(2), range(2, 8), range(8, 18)], w.nodes[18:]
    groups = [await w.found(members, range(18)) for members in (range(15), (0, 2, 3, 4, 8, 9), (0, 1, 2, 8, 15, 16))]
    clerks = [w.nodes[camp[0]] for camp in camps]  # They keep their disks and their seats, so that each camp can always write.
    for group in groups if command else ():
        await command.appoint(group, clerks[0], [clerk.n for clerk in clerks])

    async def equip(courier):
        await courier.ask("PUT", "/v1/mail/bag", {"enabled": True})
        for node in w.nodes[:18]:
            w.spawn(node.ask("POST", "/v1/mail/carriers", {"card": courier.card}))

    async def travel(courier):
        while True:
            w.rule(f"fault/road/{courier.n}", [courier.n], w.everyone, cut=True)
            await asyncio.shield(w.spawn(outage(w, courier, rng.choice(["pause", "kill", "kill", "wipe"]), 1)))
            await equip(courier)
            camp = rng.choice(camps)
            w.rule(f"fault/road/{courier.n}", [courier.n], set(w.everyone) - set(camp), cut=True)
            for _ in range(2):
                for n in camp:
                    w.spawn(w.nodes[n].ask("POST", "/v1/mail/visits"))
                await sleep(4)

    async def sticks():
        while True:
            writer, reader = (w.nodes[rng.choice(camp)] for camp in rng.sample(camps, 2))
            w.spawn(duties.carry(writer, reader, rng.choice(["sound"] * 4 + ["lost", "old", "damaged", "cut"])))
            await sleep(rng.expovariate(0.5))
    for courier in couriers:
        courier.note("carrier")
    w.link(loss=w.plan.choice([0.02, 0.05]))
    stories = w.spawn(stage.play(w, [] if command else stories_of_duties.OF_MAIL, 0.05))
    await sleep(3)
    w.partition(camps, "fault/camps")
    traffic = [w.spawn(sticks()), *(w.spawn(travel(courier)) for courier in couriers)]
    await sleep(1)
    traffic += [w.talk(4), duties.begin(12), w.churn(0.4, spare=[clerk.n for clerk in clerks], mix=(2, 1, 3))]
    traffic += [command.begin(10)] if command else []
    await w.each(range(18), Node.back_up)
    for how in w.plan.sample(["kill"] * 8 + ["pause"] * 5 + ["restore", "wipe"], 15):
        node = rng.choice([node for node in w.nodes[:18] if how in ("kill", "pause") or node not in clerks])
        await asyncio.gather(outage(w, node, how, rng.uniform(0, 6)), sleep(7))
    for task in traffic:
        task.cancel()
    for courier in couriers:
        w.rule(f"fault/road/{courier.n}", [courier.n], w.everyone, cut=True)
    await sleep(10)
    began = time.time()
    for _ in range(6):  # A join takes three crossings, and agreement two more.
        for writer, reader in itertools.permutations(clerks, 2):
            await duties.carry(writer, reader)
        await sleep(6)
    await sleep(6)
    w.note("mailed", began=began, epochs={group: [[node.n, node.epoch.get(group)] for node in w.members(group)] for group in groups})
    await stories


@profile(20, actors=9)
async def mail(w):
    """The same duties in camps of 2, 6 and 10 that have no link. Two couriers and many sticks, some of them bad, pass between them while nodes fail."""
    await camps_by_mail(w)


@profile(20)
async def command_mail(w):
    """The same in an organisation, with an admin in each camp, four wrong clocks, orders and calls for help."""
    command = Command(w)
    await command.organise(w.nodes[1:18])
    await clocks.spoil(w, w.plan.sample(w.nodes[1:18], 4), 20)
    await camps_by_mail(w, command)


async def chain_of_command(w, kbit_s=None):
    command, duties, staff = Command(w), Duties(w), range(20)
    await command.organise(w.nodes[1:20])
    await clocks.spoil(w, w.plan.sample(w.nodes[2:20], 4), 20)
    for size, has_admins in ((14, True), (8, True), (7, False)):
        members = [1, *w.plan.sample([0, *range(2, 20)], size - 1)]
        group = await w.found(members, staff)
        if has_admins:
            await command.appoint(group, w.nodes[1], members[:3])
    w.link(loss=w.plan.choice([0.02, 0.05, 0.1]))
    if kbit_s:
        w.rule("lasting/channel", w.everyone[::2], w.everyone[1::2], kbit_s=kbit_s, queue_s=0.5)
    pace = 0.5 if kbit_s else 1
    w.talk(3 * pace, size=80 if kbit_s else None)
    loads = [duties.begin(12 * pace), command.begin(14 * pace)]
    await chaos(w, 120, faults=5, storm=8)
    for load in loads:
        load.cancel()
    if not kbit_s:
        await command.replace(w.nodes[1], w.nodes[20])


@profile(21)
async def command(w):
    """Every kind of fault in an organisation with admins and four wrong clocks, under duties, orders and calls for help. An admin is then replaced."""
    await chain_of_command(w)


@profile(20)
async def command_thin(w):
    """The same at half the pace, in two camps that share 256 or 512 kbit/s. Nobody is replaced."""
    await chain_of_command(w, w.plan.choice([256, 512]))


@profile(30)
async def sleepers(w):
    """A third of the members run with --sleeps, and are mostly paused. Others watch the mesh's health, while nodes fail and the mesh splits."""
    rng, phones, watchers, absent = w.rng, w.nodes[20:], w.nodes[:3], w.nodes[3]
    await asyncio.gather(*(health.equip(node, f"camp {node.n % 3}", node in phones) for node in w.nodes))
    groups = [await w.found(members, w.everyone) for members in (range(27), range(14, 24), (0, 1, *range(24, 30)), range(26, 30))]
    w.link(loss=w.plan.choice([0.02, 0.05, 0.1]))
    w.talk(8)
    w.loads += [w.spawn(health.watch(node)) for node in (*watchers, *w.nodes[18:22])]
    w.last_looks.append(health.look)

    async def doze(node, until):
        while time.time() < until:
            await sleep(rng.uniform(1, 5))
            await outage(w, node, rng.choice(["pause", "pause", "pause", "kill"]), min(rng.uniform(10, 40), until - time.time()))
    await sleep(8)
    await w.each(w.everyone, Node.back_up)
    for seconds in (80, 40):
        churn, work = w.churn(0.4), [w.spawn(doze(node, time.time() + seconds)) for node in phones]
        work.append(w.spawn(outage(w, absent, "kill", seconds)))
        for step, node in enumerate(rng.sample(w.nodes[4:20], 6)):
            if step == 3:
                w.partition(deal(rng, w.everyone, 2))
            await asyncio.gather(outage(w, node, rng.choice(["kill", "pause", "restore", "wipe"]), rng.uniform(0, 5)), sleep(seconds / 6))
        churn.cancel()
        await w.storm(groups[0], 8, 1)
        await asyncio.gather(*work)
        await w.mend()
        await w.calm()
