"""I58. Boats has only phones, so the desk founds it. The desk is restored from its identity while Pia's phone sleeps,
and then enrols Quim. It must not found Boats again. Control: it only restarts."""

from harness.case import CONTROL, need, say, unless, until, verdict
from harness.office import enrol, open_desk, organisation

desk, ana = organisation([("Desk", True, "All"), ("Ana", False, "All")], more="Pia,,,All;Boats,yes\nQuim,,,Boats,yes\n")
open_desk(desk)
pia = enrol(desk, "Pia", "--roster", "kit.csv")
need(lambda: pia.is_in("Boats") and pia.is_in("All"))
boats = pia.view("Boats")["id"]
until(lambda: False, 8)
pia.stop(), desk.stop()
if not CONTROL:
    desk.wipe()
desk.start()
need(lambda: desk.is_in("All"))
say("the desk is in doubt:", desk.view("All")["is_in_doubt"])
open_desk(desk)
quim = enrol(desk, "Quim", "--roster", "kit/phones.csv")
pia.start()
until(lambda: quim.is_in(boats), 20)
verdict(unless(all(it["id"] == boats for it in quim.groups()), "Quim is in a second Boats"))
