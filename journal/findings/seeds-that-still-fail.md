# Seeds that still fail

On `61ca6bd4`, 3 of 600 fresh seeds failed. The ranges began at 153673000000 and 160673000000. None has a marked test.

| Seed | Complaint |
|---|---|
| 160673000272 | A deleted tenant's document is shown, after rival takeovers |
| 153673000190 | The regions' tables of namesakes stay different, after rival takeovers |
| 160673000208 | The cluster does not settle, after lost disks and a wrong calendar |

151671100041 [has been traced](seeds-that-asked-too-much.md), and still fails.
