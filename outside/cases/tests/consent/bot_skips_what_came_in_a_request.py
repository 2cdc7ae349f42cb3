"""I1012. A ping reaches the manual's bot while its group is a request, as each is for a moment after a lost disk.
The bot must answer it once the group is a request no more.

Control: the group is accepted before the ping.
"""

import subprocess
import sys
import time

from harness.case import CONTROL, need, unless, verdict
from harness.teams import people, settle

ana, bot = people("Ana", "Bot")
base, g = ana.found("Base"), ana.found("River")
for group in (base, g):
    ana.post(f"/v1/groups/{group}/members", {"cards": [bot.card()]})
    settle(group, ana, bot)
if CONTROL:
    bot.post(f"/v1/groups/{g}/accept")
with subprocess.Popen([sys.executable, "examples/ping_bot.py", bot.data]) as program:
    try:
        ping = ana.send(g, "!ping one")
        need(lambda: bot.has(ping))
        time.sleep(3)
        was_silent = CONTROL or bot.view(g)["is_request"]
        bot.post(f"/v1/groups/{base}/accept")  # Ana is a colleague now.
        has_answered = ana.comes_to_read("pong one", 60)
    finally:
        program.terminate()
verdict(unless(was_silent, "the bot has accepted a request") + unless(has_answered, "the bot never answers"))
