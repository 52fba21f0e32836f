# A billion objects

## The questions

One host has no room for a billion objects beside three copies of their log, and its one disk would serve every worker. Sixteen machines must answer these:

1. What do they sell at that size, with the state cached, and with a quarter of it in memory?
2. How long do a lost disk, a restart, a backup and a restore take?
3. Do layers and the store's blind writes pass the audit there?
