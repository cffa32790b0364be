# 1334. A backup to a mounted bucket was written whole, and then deleted

**How it showed.** In a folder with the rules of Mountpoint for Amazon S3, `homeport backup FILE` uploaded everything and then
failed with "function not implemented". With a tenant of over 8 MiB it failed at that tenant, and left a stray file.

**Cause.** A backup was written under another name and renamed. A large tenant waited beside it in a file that was deleted while
open. A bucket can do neither.

**Fix.** In a folder that FUSE serves, a new file is written once under its own name, and large tenants wait in `$TMPDIR`. To
replace a file there, an empty one is renamed first, so that a refusal comes before the cluster is read.

**Not chosen.** Writing in place everywhere would leave half a backup under its name after a kill, on disks that can do better.
Trying a rename every time would leave a stray file in a bucket that allows no deletes, which is Mountpoint's default. `statfs`
was tried for telling the folder's kind, and a file system need not answer it, so the list of mounts is read.

**Test.** `TestABackupGoesToAMountedBucket`, on a stand-in for the bucket. No real bucket was tried.
