package shm

// macOS shows no file system in memory, but empties this folder when it boots.
const root = "/private/tmp"
