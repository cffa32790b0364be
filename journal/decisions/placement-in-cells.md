# Placing shards in cells of three

2027-01-04

> Partly superseded by [Who leads a shard](who-leads.md): cells stay, but shards no longer have weights or move for their load.

**The problem.** A packet costs about 75 µs of CPU on the target machines, and a node can batch only
what goes to the same peer. Spreading each node's shards over many peers, as most systems do, gives a
node with 16 copies in a region of 12 up to 11 peers, and so up to 11 packets where two would do.

**The choice.** Nodes form cells of three that hold the same shards. One or two nodes left over join
cells, which take more shards in proportion. With no zones a new region's nodes differ by at most one
copy and one leader, and have at most three peers (four in a region of five), at every size tested
up to 1,000. Cells are cut in the order of the nodes' names, so two new regions of one size have the
same layout and a node mirrors to one far node. Nothing restores that likeness once their histories differ.

**The price** is rebuilding. A lost node's two partners join another cell, and its copies go from
those two to that cell's three nodes, not to the whole region. Then shards leave the crowded cell
with all three copies, which is more copying than the loss required. Repairs go first, so that does
not lengthen the time spent with two copies.

## Turned down, on paper

- *A layout that is a function of the members alone.* The regions would always match, but adding a cell
  shifts every boundary. Here growth copies exactly what the new nodes end up holding, which a test
  checks for 3 to 4, 3 to 6, 6 to 12, 12 to 15 and 99 to 102 nodes.
- *One greedy move at a time, with a bonus for shared peers.* From three nodes to six it can reach
  even counts with every node talking to all five others, and no single move improves on that.
- *Storing the cells.* They can be read from the placement, so a new leader of the directory needs
  nothing more. That asks that arranging an arrangement change nothing, or each election would move
  data. A property test checks it, with the zones, over random histories (3,000 in one run).

`Arrange` runs only when members or weights change. For 1,000 nodes and 4,096 shards it takes 39 ms
when new and 12 ms after a loss.

## Load

Load enters as a whole-number weight for each shard, kept in the directory. Half of a weight stands
for data and half for requests. It changes only after five busy minutes in a row have all been off
by a factor of 1.5, and quiet minutes change nothing. So the hysteresis is in one place, and
`Arrange` stays pure. The heavy shard tends to stay where it is while lighter ones leave its cell,
and its leader leads little else. This is tested in the simulator with made-up counts; what it gains
under real skew is not measured. Leaders were later [gathered on one node of a cell](one-leader-a-cell.md),
and the weights were [replaced](following-the-load.md).
