"""The person at a node, who sends messages and changes groups, one request at a time."""

import queue
import threading
import time

from .record import wall_ms

# Every text and name holds this, so that one search finds any of them where it must not be.
MARK = "flotsam"
MESSAGES_PER_S = 0.8
UPDATES_PER_S = 0.08
UPDATE_MIX = {"join": 8, "remove": 5, "refresh": 5, "leave": 1, "rename": 1, "lost": 0.3}
WORDS = "bridge boat north water 橋 köprü мост <b> \"out\" \\ 🚤 \n".split(" ")


class Responder:
    """Requests never overlap, so their order in the record is the send order.

    `pace` scales how often this person acts.
    """

    def __init__(self, node, everyone, record, rng, pace):
        self.node = node
        self._everyone, self._record, self._rng = everyone, record, rng
        self._pace = pace
        self._sent = []
        # (life, group, ID) of each message that the node took.
        self.accepted = []
        self._orders = queue.SimpleQueue()
        self._stopping = threading.Event()
        self._thread = threading.Thread(target=self._work, daemon=True)

    def begin(self):
        """Starts the load."""
        self._thread.start()

    def hurry(self):
        """Asks for an update now, as part of a storm."""
        self._orders.put(self._update)

    def stop(self):
        """Starts nothing new."""
        self._stopping.set()
        self._orders.put(lambda: None)

    def join(self):
        """Waits for the last request's answer."""
        self._thread.join()

    def call(self, op, group, method, path, body=None, client=None, **about):
        """Makes a request, and records it with its answer."""
        client = client or self.node.client
        if not client:
            return None, None
        began, wall = self._record.now(), wall_ms()
        status, reply = client.call(method, f"/v1/groups/{group}{path}" if group else path, body)
        self._record.add("call", node=self.node.index, life=client.life, op=op, group=group,
                         began=began, wall_ms=wall, body=body, status=status, reply=reply, **about)
        return status, reply

    def add(self, group, nodes):
        """Invites these nodes."""
        cards, people = [node.card for node in nodes], [node.person for node in nodes]
        return self.call("join", group, "POST", "/members", {"cards": cards}, people=people)

    def withdraw_questions(self, groups):
        """Answers as scenarios/FORMAT.md does: an earlier removal that the group lacks is dropped."""
        for group in groups:
            for person in group["questions"]:
                self.call("withdraw", group["id"], "DELETE", f"/questions/{person}", people=[person])

    def send(self, group):
        """Sends a fresh message, and repeats it until it is answered or the disk is gone.

        Returns its ID, if it was taken.
        """
        rng, client = self._rng, self.node.client
        if not client:
            return None
        key = f"{self.node.index}.{len(self._sent)}"
        words = rng.choices(WORDS, k=2500 if rng.random() < 0.02 else rng.randint(1, 40))
        body = {"text": f"{MARK} {key} {' '.join(words)}", "retry_key": key}
        body["urgent"] = rng.random() < 0.1
        if rng.random() < 0.1:
            body["position"] = {"lat_e7": rng.randint(-9 * 10**8, 9 * 10**8), "lon_e7": 7}
        if self.accepted and self.accepted[-1][1] == group and len(self._sent) % 3 == 0:
            body["reply_to"] = self.accepted[-1][2]
        self._sent.append((client.life, group, body))
        return self._insist(client.life, group, body)

    def _insist(self, life, group, body):
        client = self.node.client
        while not client or client.life == life:
            if client:
                status, reply = self.call("send", group, "POST", "/messages", body, client)
                if status == 200:
                    self.accepted.append((life, group, reply["id"]))
                if status not in (None, 503):
                    return reply.get("id")
            time.sleep(0.2)
            client = self.node.client
        return None

    def _work(self):
        rate = MESSAGES_PER_S + UPDATES_PER_S
        while not self._stopping.is_set():
            try:
                act = self._orders.get(timeout=self._rng.expovariate(rate * self._pace))
            except queue.Empty:
                act = self._message if self._rng.random() * rate > UPDATES_PER_S else self._update
            act()

    def _pick_group(self, at_least):
        client = self.node.client
        groups = (client and client.get("/v1/groups")) or []
        self.withdraw_questions(groups)
        groups = [g for g in groups if g["standing"] != "out" and len(g["members"]) >= at_least]
        return self._rng.choice(groups) if groups else None

    def _message(self):
        if group := self._pick_group(at_least=1):
            self.send(group["id"])
        client = self.node.client
        if client and self._sent and self._rng.random() < 0.1:
            life, group, body = self._rng.choice(self._sent)
            if life == client.life:
                self.call("resend", group, "POST", "/messages", body, client)

    def _update(self):
        # Pairs are left as they are, to show that nothing in them is ever called saved.
        group, rng = self._pick_group(at_least=3), self._rng
        if not group:
            return
        at, me = group["id"], self.node.person
        members = [member["id"] for member in group["members"]]
        strangers = [node for node in self._everyone if node.person not in members]
        other = rng.choice([person for person in members if person != me])
        [op] = rng.choices(list(UPDATE_MIX), list(UPDATE_MIX.values()))
        if op == "join" and strangers:
            self.add(at, rng.sample(strangers, min(len(strangers), rng.choice([1, 1, 2]))))
        elif op == "remove" and len(members) > 4:
            self.call(op, at, "DELETE", f"/members/{other}", people=[other])
            # The likeliest message to leak is the very next one.
            self.send(at)
        elif op == "leave" and len(members) > 4:
            self.call(op, at, "POST", "/leave", people=[me])
        elif op == "lost":
            self.call(op, None, "POST", f"/v1/people/{other}/lost", people=[other])
        elif op == "rename":
            self.call(op, at, "PUT", "/name", {"name": f"{MARK} {rng.randrange(10**6)}"})
        else:
            self.call("refresh", at, "POST", "/refresh")
