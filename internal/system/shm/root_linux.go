package shm

const root = "/dev/shm"
