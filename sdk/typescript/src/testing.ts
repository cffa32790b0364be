/**
 * A real cluster for an application's tests. It needs the program `homeport`, on PATH or in HOMEPORT_BIN.
 *
 * @module
 */

import { type ChildProcessWithoutNullStreams, execFile, spawn } from "node:child_process";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import { Client } from "./client.js";
import type { Region } from "./options.js";
import type { FileSettings } from "./settings.js";

export interface ClusterOptions {
  /** More flags for `homeport local up`, such as "--nodes=3". */
  flags?: readonly string[];
  /** Is given the function that closes the cluster. So the context of a test of node:test will do as these options. */
  after?: (close: () => Promise<void>) => void;
}

/** Starts both regions and the witness, on free ports. They end with this process, however that ends. */
export async function startCluster(options: ClusterOptions = {}): Promise<LocalCluster> {
  const program = process.env.HOMEPORT_BIN || "homeport";
  const dir = await mkdtemp(join(tmpdir(), "homeport-"));
  const up = spawn(program, ["local", "up", `--dir=${dir}`, "--tiny", "--until-eof", ...(options.flags ?? [])]);
  const cluster = new LocalCluster(program, dir, up);
  try {
    await serving(up, program);
  } catch (error) {
    await cluster.close();
    throw error;
  }
  options.after?.(() => cluster.close());
  return cluster;
}

function serving(up: ChildProcessWithoutNullStreams, program: string): Promise<void> {
  return new Promise((resolve, reject) => {
    let said = "";
    const listen = (chunk: Buffer) => {
      said += chunk;
      if (said.includes("\nCtrl-C")) resolve();
    };
    up.stdout.on("data", listen);
    up.stderr.on("data", listen);
    up.on("close", () => reject(new Error(`the cluster did not start: ${said}`)));
    up.on("error", (cause) => {
      reject(new Error(`${program} cannot be run: put homeport on PATH, or its path in HOMEPORT_BIN`, { cause }));
    });
  });
}

/** Each region has one node, unless the flags say otherwise. A target is a region, "witness", or a node: "east-0". */
class LocalCluster {
  /** The cluster's addresses and its admin's token. */
  readonly file: string;
  readonly #clients: Client[] = [];
  readonly #ended: Promise<unknown>;

  constructor(
    private readonly program: string,
    readonly dir: string,
    private readonly up: ChildProcessWithoutNullStreams,
  ) {
    this.file = join(dir, "cluster.json");
    this.#ended = new Promise((resolve) => up.on("close", resolve));
  }

  /** Returns a new client with the admin's token, which is closed with the cluster. */
  client(settings: FileSettings = {}): Client {
    const client = Client.fromClusterFile(this.file, settings);
    this.#clients.push(client);
    return client;
  }

  /** Drops all traffic between the regions. Clients still reach both. */
  cut(): Promise<void> {
    return this.#run("cut");
  }

  /** Cuts a region from the other and from the witness, so that it is taken over while it runs. */
  isolate(region: Region): Promise<void> {
    return this.#run("isolate", region);
  }

  /** Ends every cut and isolation. */
  heal(): Promise<void> {
    return this.#run("heal");
  }

  /** Kills the target's processes, and keeps their disks. */
  kill(target: string): Promise<void> {
    return this.#run("kill", target);
  }

  /** Launches what was killed. */
  start(target: string): Promise<void> {
    return this.#run("start", target);
  }

  /** Freezes the target's processes. */
  pause(target: string): Promise<void> {
    return this.#run("pause", target);
  }

  /** Ends a pause. */
  resume(target: string): Promise<void> {
    return this.#run("resume", target);
  }

  /** Returns once both regions serve, as after a heal or a start. */
  wait(): Promise<void> {
    return this.#run("wait");
  }

  /** Stops the cluster, and deletes its data. */
  async close(): Promise<void> {
    await Promise.all(this.#clients.map((client) => client.close()));
    this.up.stdin.destroy();
    await this.#ended;
    await rm(this.dir, { recursive: true, force: true });
  }

  async #run(verb: string, ...targets: string[]): Promise<void> {
    await promisify(execFile)(this.program, ["local", verb, `--dir=${this.dir}`, "--", ...targets]);
  }
}

export type { LocalCluster };
