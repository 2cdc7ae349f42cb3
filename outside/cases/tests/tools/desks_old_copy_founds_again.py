"""O2. Boats has only phones, so the desk founds it. The desk's folder is put back from before that, while Pia's phone
sleeps, and it then enrols Quim. It must not found Boats again. Control: it only restarts."""

from harness.case import CONTROL, need, unless, until, verdict
from harness.office import enrol, open_desk, organisation

desk, ana = organisation([("Desk", True, "All"), ("Ana", False, "All")], more="Pia,,,Boats,yes\nQuim,,,Boats,yes\n")
desk.stop(), desk.back_up(), desk.start()
open_desk(desk)
pia = enrol(desk, "Pia", "--roster", "kit.csv")
need(lambda: pia.is_in("Boats"))
boats = pia.view("Boats")["id"]
pia.stop(), desk.stop()
if not CONTROL:
    desk.restore()
desk.start()
need(lambda: not desk.view("All")["is_in_doubt"])
open_desk(desk)
quim = enrol(desk, "Quim", "--roster", "kit.csv")
until(quim.groups, 10)
verdict(unless(all(it["id"] == boats for it in quim.groups()), "Quim is in a second Boats"))
