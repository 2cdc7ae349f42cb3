# A roster's groups go by ID

## The problem

`provision`, the desk and `group admit` could each found a roster's group, and the others then had to find it by its name, its founder, a mark in its nonce, who had been in it, and the age of the store.
Each fix refined that guess. Six bugs were left: I520 and I521, which seat another team's people, and O2, I82, I443 and I492.

## The options

All three take founding from the desk, and give it a list with IDs. They differ for a new group in which nobody gets a new folder, which is the commonest change to a roster.

| option | for the operator | |
|---|---|---|
| Made by hand, and its ID given to `provision` | One command and one copied ID for each group. The guide's two commands stop working | Kept only as the way out |
| A throwaway key founds it, and leaves | Nothing, if something delivered its invitations. Nothing does, and each group would list a member who never was | Not built |
| **Planned** | The same two commands as before | Chosen |

A group's ID is the hash of its founding update, without the signature, and that has only a name, a nonce and the founder's signed profile. The register has the profile, in the card.
So `provision` draws the nonce and knows the ID. The founder's node signs that very update when it runs `group admit`, and a second run finds the group there.

## Founding twice

A restored founder would make the same ID again, with a ledger that lacks its own removals, and could write to someone whom it had removed. To found it in doubt might serve, but gives one group two first epochs, which no swarm draws.
So it is refused. The test needs no clock: an empty disk or a copy draws a new card tag, and the plan's card has the old one.

The price is that a founder who was replaced or restored at any time since their card was registered can't found, though they never did. Before, a replacement could. The command then says to create the group by hand.
An image that is put back unnoticed keeps its tag, and founds the same ID again. That was not tried.

## The desk and a raw roster

To refuse every raw roster would break `desk enrol NAME --roster people.xlsx` on the first day. To take any that has a known name is the old guess.
So a folder that may be a desk has the IDs of its kit's groups of phones, sealed under a hash of the roster's names and groups. Only that roster opens them, however it is saved again.

At first any other roster was refused whole, as was a list with one row that lacked an ID. That also refused those for whom no name has to be trusted: someone with no group, and a replacement, whom members confirm into the lost device's groups.
So the refusal is now for one person. To look a name up among the desk's own kit's groups would serve more of them, and is I520 again.

A group of phones needs a founder with a folder, who then reads it. To pick the first row would give a seat that nobody asked for, so `provision` takes `--desk`, unless there is only one officer.

## An ID that comes late

The user learns that an ID is missing from a kit that is made already. A further kit with `--group-id` at first added nobody, since the register had those people in the group, so the advice left them with no seat.
That kit now lists everyone in the group again, which is safe because `group admit` adds nobody who has had a seat. To refuse the first kit would hold up all its folders for one group whose members may be out of reach.

## Admins

The founder adds everyone and then chooses the admins, so it need not be one, and stays the first person listed. `group admit` gives the office only with a new seat, or a file that is run again would undo a later choice.
A phone has no key when the kit is made, so `phones.csv` has its mark, and whoever gives it its seat, the desk or `group admit`, chooses it too. A group in which only phones are marked has its officers as admins as well. A group with no officer and no mark gets none: to make its founder one would stop all joins whenever that one volunteer is away.
