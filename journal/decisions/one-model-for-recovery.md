# One model for the five rules of recovery

**The problem.** For three rounds the count of open bugs stayed between 10 and 16. Each fix improved a guess, and came with a small model
of that guess alone (`foundings`, `replaced`, `copies`, `seats`, `dates`, `successors`, `blackout`). Each of those models held, and
testers still broke most fixes, because the holes lay between them. [The five rules](../../docs/development/ownership.md#the-five-rules-of-recovery) replace the guesses. They had
been written down, but not checked.

**What we did.** `model/recovery.pml` has directories, shards, the witness and a truthful operator in one state space. It has 5.4 million
states with two faults, and takes about 25 s with its 17 mutants on six cores.

## The rules as first written were wrong in four places

The first three turned up while the guards were being written, and each is now a mutant whose run `model/check recovery RULE` prints. The
search found the fourth.

| Mutant | The rule said | The run that breaks it | It now says |
|---|---|---|---|
| `witness_first` | A directory whose leases came from others can be waited out | West waits, and confirms a copy of East. The first East then gets the witness's vote, and grants its own lease. West and the copy grant each other | The wait begins once the witness has retired the predecessor, and holds no vote for it |
| `granted_first` | Nothing about the order of a grant and a confirmation | A copy of a shard is confirmed. The original, whose grant still runs, makes a `both` write. The copy is granted, and serves without it | A history is granted first, and confirmed after that |
| `inbox_granted` | Proposing, acknowledging, a confirmed read and a surrender need the grant | West counts a write as `both` because retired machines of East have it. Their successors take over, and strand it | What a retired history says of its inbox does not count either |
| `word_granted` | An operator's word confirms whatever waits | As for `granted_first`, with a word in the peer's place | A word too confirms only the present history |

We also made "remembers" stricter. It meant confirmed and with continuous uptime, but a retired directory that was only cut off has both.
It must hold a lease. In the model that makes no difference by itself, since its witness never loses its file and so refuses a retired
directory anyway.

## Wrong guesses

- We expected each rule to have an obvious mutant. Five of the first 18 survived. `dated` and `paced` need two losses of the same numbers,
  which two single faults cannot make; a fault that takes both regions at once mended that. `granted_first` was hidden by the rule that a
  shard meets its peer again after its directory's restart, which we had applied to a first grant too.
- `peer_remembers` survived twice more. The model made shards that had never stopped wait for an operator whenever both directories
  restarted, which is safe, but is more than the rule says. Once those could meet each other, the mutant was caught.

## Not built: a proof by hosts

Between two sites, a region's power loss needs an operator, since nothing shows that its former machines are off. All three recorded hosts
could answer a nonce with a new boot, in place of that word. Whether that is safe depends wholly on a host's ID not being copied with a
virtual machine, which the model would have to assume. So we kept the word.
