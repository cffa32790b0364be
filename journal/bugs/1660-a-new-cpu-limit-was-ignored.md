# 1660. A new CPU limit was ignored

**How it showed.** A node whose container was given more processors went on with the threads that it began with. One that was given fewer kept them all, and was throttled.

**Cause.** Go follows the cgroup's quota and the affinity only until a program sets `GOMAXPROCS`, which package `threads` does twenty times a second. The gate, the pace of compactions and `Machine.Cores` had each read the number once.

**Fix.** `threads.Govern` asks Go for its default every two seconds. They all use `threads.Limit`, and the gate is resized.

**Test.** `TestTheLimitIsFollowedDownAndUp` in `internal/system/threads`.

**Cost.** Go tells its default only by adopting it, which stops the world twice. So a process that needs only one thread does not ask. To read the cgroup's files ourselves would have been a second copy of Go's rules.
