# Feature levels and rolling upgrades

2027-01-05

## The problem

Two nodes talked only if their protocol versions were equal, and a node opened only a data folder of its own format. A node of a slightly older commit sat at 503 with
"speaks protocol version 2" in its log, and nothing in the status said why. Older data was refused with no way forward. Tenant deletion and bulk replay are next, and both add
commands to a shard's log. A replica that meets a command which it does not know stops, so they could not have been rolled out a node at a time.

## What others do

- **etcd** works at the lowest version among its members, and takes the cluster for upgraded once the last member is. Its guides for 2.3 and 3.0 give a backup as the way back after that
  ([upgrading to 3.0](https://etcd.io/docs/v3.1/upgrades/upgrade_3_0/)).
- **CockroachDB** has a cluster version that is also kept in each store, and a release reads the previous release's format. It began with an operator's command
  ([the RFC](https://github.com/cockroachdb/cockroach/blob/master/docs/RFCS/20170815_version_migration.md)), and now finalizes by itself unless told not to. Oxide, which ships it,
  switches that off to keep a way back ([RFD 469](https://rfd.shared.oxide.computer/rfd/0469)).

## The choices

These were settled by argument. None has a speed to measure, so we built only the winners.

| Question | Options | Chosen, and why |
|---|---|---|
| Who raises the level | By itself, when the last node is upgraded; or an operator | **An operator.** Otherwise the way back closes at the moment when the new release first carries all the load, which is when its faults show. The price is a step that can be forgotten, so the status and every refused request name it |
| How many numbers | A wire version, a disk version and a level; or one | **One.** The two formats follow from the level. So a binary from before levels refuses an upgraded folder or peer through the checks that it already had |
| How many steps | Use the level once every member reports a new binary; or once every member has recorded it on its disk | **Two steps.** A report describes a process, and the node can be started again on the old binary a second later. A record in its folder stops that binary from starting |
| Where it is kept | The lease record; or the cluster map | **The cluster map.** It already reaches every node of both regions, has the members that are down, and is recalled from the nodes when a directory loses its disks. The level only rises, so the regions merge it as they do credentials |
| Where a new cluster starts | At its own region's binaries; or the lower of both regions' | **The lower.** A region that lost all its disks is founded again. On a new binary in the middle of an upgrade, it would have locked out the other region |
| The witness | Counted like a node; or left out | **Left out.** It applies no log, and to refuse it would cost automatic failover for nothing |

## What we got wrong

At first a node that heard of a level above its own stopped at once. The test that mangles messages between nodes then stopped one with level 4,294,967,295, and the same number would have been
merged into the other region. Now such a node only says so, since its peers refuse it anyway, and a directory takes in no level that its own binary does not know.

## How we know

`go test ./test/upgrade` makes 21 restarts under twelve callers, who use the Go client and both gateways. It upgrades part of the cluster, goes back, upgrades all of it, and finishes.
No request failed in any run, each of 6,000 to 9,000 writes and as many reads. With the build of the previous release, a run took 44 to 70 s on a busy machine, and 70 s on two of its cores.

No real feature needed a new level yet. So we also ran it with a tree whose level was raised to 2 and which put quotas behind that level: three times from 0.1.0, and a shorter
story once from 2ce888c, which knows nothing of levels. The quota was refused until the upgrade was finished, and afterwards both older binaries refused the folder and were refused on an empty one.

## What is left

- Up to 0.4.0, a node or a gateway ignores a field of a gRPC request that it does not know. So programs must wait for the gateways too before they use a new field, and the cluster cannot check that, since gateways are not members. From 0.5.0 such a request is refused (`TestUnknownFieldsGoNoFurtherThanTheDoor`).
- A new cluster skips the two steps. For the moment until its nodes have recorded the level, an older binary would open their folders.
- [The level in a shard](a-level-in-the-shards-state.md) came later, with the first upgrade that rolled.
