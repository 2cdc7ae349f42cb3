"""A thief reports Ben lost. The thief is revoked, and Ana brings Ben back in one of his two groups. `direct` must then
take him. Control: the thief reports nobody."""

from harness.case import CONTROL, need, show, unless, verdict
from harness.office import organisation

base, ana, ben, tom = organisation([("Base", 1, "All"), *((it, 0, "All;Old") for it in ("Ana", "Ben", "Tom"))])
if not CONTROL:
    tom.do("lost", "Ben")
    need(lambda: not ana.lists("All", ben) and not ana.lists("Old", ben))
base.do("lost", "Tom", "--since", "1h")
if not CONTROL:
    need(lambda: ana.view("All")["wronged"])
    ana.do("group", "bring-back", "All")
need(lambda: ana.lists("All", ben))
verdict(unless(show(ana.cli("direct", "Ben")).returncode == 0, "direct refuses him"))
